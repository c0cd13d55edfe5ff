#pragma once

// A client's file says where the gateways, ingests and log nodes were when it was written. Any of
// them tells it where they are now.

#include <chrono>
#include <future>
#include <map>
#include <set>

#include "cluster/access/cluster.hpp"
#include "platform/real_env.hpp"

namespace halvard::cluster {

/// Any token's holder may ask.
struct RoutesRequest {
  static constexpr MessageType kType = 0x03f0;
  MSGPACK_DEFINE()
};

struct Routes {
  static constexpr MessageType kType = 0x03f1;
  /// Of each gateway, ingest and log node.
  std::map<Address, std::pair<std::string, uint16_t>> hosts_and_ports;
  MSGPACK_DEFINE(hosts_and_ports)
};

bool answers_routes(const Process& process);
/// Has `env` answer by the cluster's file as it is at the time.
void answer_routes(shell::RealEnv& env, const Cluster& cluster);

/// Waits for the cluster to say where one of its gateways, ingests or log nodes is now. If it does
/// not, that is where the file says.
std::optional<shell::Route> ask_for_route(const Cluster& cluster, const Address& address);

/// The routes of a process whose file no `halvard up` keeps up to date. It asks for new ones, on a
/// thread, when one of those is unknown or is dialled again.
class SourceRoutes {
 public:
  std::optional<shell::Route> route(const Cluster& cluster, const Address& address);

 private:
  Routes heard_;
  std::set<Address> dialled_;
  std::future<std::optional<Routes>> asking_;
  std::chrono::steady_clock::time_point asked_;
};

}  // namespace halvard::cluster
