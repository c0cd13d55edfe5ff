#include "ops/supervisor/first_descriptions.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "cluster/access/descriptions.hpp"
#include "cluster/access/facility_file.hpp"
#include "cluster/access/former_instruments.hpp"
#include "cluster/placement/places.hpp"
#include "model/instrument/spelling.hpp"
#include "model/instrument/strict_table.hpp"
#include "ops/supervisor/supervisor_order.hpp"

namespace halvard::cluster {
namespace {

struct FirstDescriptionRequest {
  static constexpr MessageType kType = 0x0621;
  std::string instrument;
  MSGPACK_DEFINE(instrument)
};

struct FirstDescriptionReply {
  static constexpr MessageType kType = 0x0622;
  std::optional<DescriptionFiles> files;
  MSGPACK_DEFINE(files)
};

DescriptionFiles ask_for_files(const Cluster& cluster, const std::string& instrument,
                               const std::vector<std::string>& hosts) {
  std::string failure;
  for (const std::string& host : hosts) {
    try {
      shell::RealEnv env("host", cluster.network());
      const auto reply = ask<FirstDescriptionReply>(env, supervisor_address(host),
                                                    FirstDescriptionRequest{instrument});
      if (!reply.files) throw Error("{} cannot read it", host);
      return *reply.files;
    } catch (const Error& error) {
      failure = error.what();
    }
  }
  throw Error("no host gave the first description of '{}': {}", instrument, failure);
}

}  // namespace

void offer_first_descriptions(shell::RealEnv& env, const std::filesystem::path& data) {
  env.answer(FirstDescriptionRequest::kType, [data](const Message& message) {
    const auto request = decode<FirstDescriptionRequest>(message.body);
    FirstDescriptionReply reply;
    try {
      if (request && !check_name(request->instrument))
        reply.files = read_description_files(data, request->instrument);
    } catch (const Error&) {
      reply.files.reset();
    }
    return Packet::of(reply);
  });
}

void fetch_first_description(Cluster cluster, const toml::table& instrument,
                             const HostRecords& records) {
  const std::string name = instrument["name"].value_or("");
  const std::optional<HostRecord> basis = prevailing(records, cluster.facility);
  std::map<uint64_t, std::vector<std::string>> keepers;
  for (const auto& [host, record] : records) {
    if (basis && record.cluster == basis->cluster && record.descriptions.contains(name))
      keepers[record.descriptions.at(name)].push_back(host);
  }
  const auto most =
      std::ranges::max_element(keepers, {}, [](const auto& one) { return one.second.size(); });
  if (most == keepers.end() || most->first == description_digest(instrument)) return;

  cluster.file.clear();
  cluster.host.clear();
  write_description_files(cluster.data, name, ask_for_files(cluster, name, most->second));
  try {
    compare_description(instrument, cluster.data);
  } catch (const Error&) {
    // It is another instrument. The hosts then tell of their disagreement.
    forget_description(cluster.data, name);
  }
}

Cluster with_hosts_makeups(Cluster cluster, std::optional<shell::Scratch>& folder) {
  toml::table description = parse_toml_file(cluster.file);
  if (description.contains("client")) return cluster;
  const HostRecords records = ask_other_hosts(cluster);
  const std::optional<HostRecord> basis = prevailing(records, cluster.facility);
  if (!basis) return cluster;
  for (toml::node& node : *description["instrument"].as_array()) {
    toml::table& instrument = *node.as_table();
    const std::string name = instrument["name"].value_or("");
    std::map<uint32_t, std::vector<std::string>> by_makeup;
    for (const auto& [host, record] : records) {
      if (record.cluster == basis->cluster && record.makeups.contains(name))
        by_makeup[record.makeups.at(name)].push_back(host);
    }
    if (by_makeup.empty()) continue;
    if (!folder) folder.emplace(std::filesystem::temp_directory_path());
    write_description_files(folder->path(), name,
                            ask_for_files(cluster, name, by_makeup.rbegin()->second));
    instrument = description_for_processes(instrument, folder->path());
  }
  if (!folder) return cluster;
  cluster.facility = load_facility(description);
  keep_places(cluster.facility, basis->places);
  return cluster;
}

void learn_former_instruments(Cluster cluster, const std::string& host, const HostRecord& record) {
  cluster.file.clear();
  cluster.host.clear();
  cluster.facility.former = read_former_instruments(cluster.data, cluster.facility);
  for (const auto& [name, keepers] : news_of_former(cluster.facility, record.former)) {
    if (!keeps_description(cluster.data, name))
      write_description_files(cluster.data, name, ask_for_files(cluster, name, {host}));
    write_former_keepers(cluster.data, name, keepers);
  }
}

}  // namespace halvard::cluster
