#include "cluster/access/source_routes.hpp"

#include <algorithm>

#include "cluster/access/cluster_file.hpp"
#include "cluster/access/host_record.hpp"

namespace halvard::cluster {
namespace {

/// For a caller that asks only once.
constexpr Duration kOnlyRouteAnswerLimit = 3 * kHostAnswerLimit;

bool is_for_clients(const Address& address) {
  return address.starts_with("gateway-") || address.starts_with("log-") ||
         address.find("/ingest-") != Address::npos;
}

std::optional<shell::Route> route_by(const Routes& routes, const Cluster& cluster,
                                     const Address& address) {
  const auto found = routes.hosts_and_ports.find(address);
  if (found == routes.hosts_and_ports.end()) return cluster.route(address);
  return shell::Route{.host = found->second.first, .port = found->second.second};
}

/// Asks one process of each role, since a firewall may let only one role through. Those may all be
/// on lost hosts, so half of `limit` is kept for asking all the others.
std::optional<Routes> ask_for_routes(const Cluster& cluster, const Routes& known, Duration limit) {
  shell::RealEnv env("routes",
                     {.route = [&](const Address& to) { return route_by(known, cluster, to); },
                      .credentials = cluster.credentials});
  std::map<std::string, std::vector<Address>> by_role;
  for (const Process& process : cluster.facility.processes()) {
    if (answers_routes(process)) by_role[process.role].push_back(process.address());
  }
  std::optional<Routes> answer;
  std::vector<std::unique_ptr<Link>> links;
  size_t closed = 0;
  const auto ask = [&](const Address& address) {
    Link& link = *links.emplace_back(env.dial(address));
    link.on_message = [&answer](const Message& message) {
      (void)dispatch(message, [&answer](Routes routes) { answer = std::move(routes); });
    };
    link.on_close = [&closed](const std::string& /*reason*/) { ++closed; };
    link.send(RoutesRequest{});
  };
  const auto settled = [&] { return answer || closed == links.size(); };
  std::vector<Address> others;
  for (auto& [role, addresses] : by_role) {
    std::swap(addresses.front(), addresses[env.random() % addresses.size()]);
    ask(addresses.front());
    others.insert(others.end(), addresses.begin() + 1, addresses.end());
  }
  env.run_until(settled, limit / 2);
  if (!answer) std::ranges::for_each(others, ask);
  env.run_until(settled, limit / 2);
  return answer;
}

}  // namespace

bool answers_routes(const Process& process) {
  return is_for_clients(process.address());
}

void answer_routes(shell::RealEnv& env, const Cluster& cluster) {
  const auto file = std::make_shared<ClusterFile>(cluster);
  env.answer(RoutesRequest::kType, [file](const Message& /*request*/) {
    const std::shared_ptr<const Cluster> now = file->current();
    Routes routes;
    const auto add = [&](const std::vector<Process>& processes) {
      for (const Process& process : processes) {
        routes.hosts_and_ports[process.address()] = {process.host, now->facility.port_of(process)};
      }
    };
    add(now->facility.processes("log"));
    add(now->facility.processes("gateway"));
    for (const Instrument& instrument : now->facility.instruments) {
      add(now->facility.processes("ingest", instrument.name));
    }
    return Packet::of(routes);
  });
}

std::optional<shell::Route> ask_for_route(const Cluster& cluster, const Address& address) {
  std::optional<Routes> routes;
  if (cluster.facility.first_port != 0) routes = ask_for_routes(cluster, {}, kOnlyRouteAnswerLimit);
  return route_by(routes.value_or(Routes()), cluster, address);
}

std::optional<shell::Route> SourceRoutes::route(const Cluster& cluster, const Address& address) {
  if (!is_for_clients(address)) return cluster.route(address);
  if (asking_.valid() && asking_.wait_for(0s) == std::future_status::ready) {
    heard_ = asking_.get().value_or(heard_);
  }
  std::optional<shell::Route> route = route_by(heard_, cluster, address);
  const bool doubtful = !dialled_.insert(address).second || !route;
  const auto now = std::chrono::steady_clock::now();
  if (doubtful && !asking_.valid() && now >= asked_ + kHostAnswerLimit) {
    asked_ = now;
    asking_ = std::async(std::launch::async, ask_for_routes, cluster, heard_, kHostAnswerLimit);
  }
  return route;
}

}  // namespace halvard::cluster
