#include <fmt/chrono.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/error.hpp"
#include "cluster/healing/decision.hpp"
#include "ops/cli/cluster_option.hpp"
#include "ops/cli/command.hpp"
#include "platform/real_env.hpp"

namespace halvard::cli {
namespace {

std::vector<cluster::Decision> read_decisions(const cluster::Cluster& cluster) {
  if (!cluster.credentials.member())
    throw Error("a token cannot list the hosts; use the client.toml of a data directory");
  shell::RealEnv env("hosts", cluster.network());
  std::optional<MetaValue> value;
  const Pending call =
      env.meta().get(cluster::kDecisionsKey, [&](auto found) { value = std::move(found); });
  env.run_until([&] { return !call.waiting(); });
  if (!value) throw Error("etcd does not answer");
  if (value->revision == 0) return {};
  auto decisions = decode<std::vector<cluster::Decision>>(value->value);
  if (!decisions) throw Error("{} in etcd is damaged", cluster::kDecisionsKey);
  return std::move(*decisions);
}

const char* standing_of(const cluster::Facility& facility, const std::string& host) {
  if (facility.is_replaced(host)) return "replaced";
  return std::ranges::count(facility.drained, host) > 0 ? "drained" : "working";
}

void list_hosts(const cluster::Cluster& cluster, bool json) {
  const cluster::Facility& facility = cluster.facility;
  const std::vector<cluster::Decision> decisions = read_decisions(cluster);
  std::map<std::string, std::map<std::string, size_t>> roles;
  for (const cluster::Process& process : facility.processes()) ++roles[process.host][process.role];
  nlohmann::ordered_json all{{"hosts", {}}, {"decisions", nlohmann::json::array()}};
  std::string text;
  for (const auto& [host, counts] : roles) {
    const char* const standing = standing_of(facility, host);
    all["hosts"].push_back({{"host", host},
                            {"rack", facility.rack_of(host)},
                            {"standing", standing},
                            {"roles", counts}});
    text += fmt::format("{}  {:8} ", host, standing);
    for (const auto& [role, count] : counts)
      text += count == 1 ? " " + role : fmt::format(" {}*{}", role, count);
    text += '\n';
  }
  if (!decisions.empty()) text += '\n';
  for (const cluster::Decision& one : decisions) {
    all["decisions"].push_back({{"time_ns", one.time_ns},
                                {"by", one.by},
                                {"witnesses", one.witnesses},
                                {"replaced", one.replaced},
                                {"taken_back", one.taken_back}});
    text +=
        fmt::format("{:%F %T} UTC  {} {}, on the word of {} hosts\n",
                    fmt::gmtime(one.time_ns / 1'000'000'000), one.by, describe(one), one.witnesses);
  }
  fmt::print("{}", json ? all.dump() + "\n" : text);
}

Action define_hosts(CLI::App& command) {
  auto json = std::make_shared<bool>(false);
  command.add_flag("--json", *json, "Print JSON");
  return [json, load = cluster_option(command)] {
    list_hosts(load(), *json);
    return 0;
  };
}

const Subcommand kHosts("hosts", "List the hosts, and when any was replaced or taken back",
                        define_hosts);

}  // namespace
}  // namespace halvard::cli
