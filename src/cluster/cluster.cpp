#include "cluster/cluster.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstdlib>
#include <memory>
#include <mutex>

#include "base/error.hpp"
#include "cluster/client_file.hpp"
#include "cluster/presence.hpp"
#include "instrument/strict_table.hpp"

namespace halvard::cluster {
namespace {

namespace fs = std::filesystem;

/// Routes by the file as it is now, so that a process finds a peer that has moved to another host.
class Router {
 public:
  explicit Router(Cluster cluster) : cluster_(std::move(cluster)) {}

  std::optional<shell::Route> route(const Address& address) {
    const std::scoped_lock lock(mutex_);
    std::error_code missing;
    const fs::file_time_type written = fs::last_write_time(cluster_.file, missing);
    if (!missing && written != std::exchange(cluster_.written, written)) {
      try {
        cluster_ = load_cluster(cluster_.file);
      } catch (const Error& error) {
        spdlog::warn("keeping the earlier routes: {}", error.what());
      }
    }
    return cluster_.route(address);
  }

 private:
  std::mutex mutex_;
  Cluster cluster_;
};

}  // namespace

shell::Network Cluster::network() const {
  return {.route = [router = std::make_shared<Router>(*this)](
                       const Address& address) { return router->route(address); },
          .etcd = facility.addresses("etcd"),
          .credentials = credentials,
          .token_cache = data.empty() ? fs::path() : data / "tokens"};
}

std::optional<shell::Route> Cluster::route(const Address& address) const {
  const bool fixed = facility.first_port != 0;
  shell::Route route;
  std::string socket = flat_name(address);
  if (const std::optional<Process> process = facility.find(address)) {
    if (process->role == "worker") return std::nullopt;
    route.host = process->host;
    if (fixed) {
      route.port = facility.port_of(*process);
    } else if (process->role == "ingest" && ports.contains(address)) {
      route.port = ports.at(address);
    }
    if (process->role == "etcd") {
      if (fixed) return route;
      // etcd names a Unix socket like a host and a port.
      socket += ":1";
    }
  } else {
    const std::vector<std::string> hosts = facility.host_names();
    const auto named = std::ranges::find(hosts, address, supervisor_address);
    if (named == hosts.end()) return std::nullopt;
    route = {.host = *named, .port = facility.first_port};
    socket = "up";
  }
  if (route.host == host) route.socket = run_directory() / socket;
  if (route.socket.empty() && route.port == 0) return std::nullopt;
  return route;
}

bool Cluster::exposed() const {
  return !std::ranges::all_of(facility.host_names(), shell::is_loopback);
}

shell::Route Cluster::web_route(const Process& gateway) const {
  if (facility.first_port != 0)
    return {.host = gateway.host, .port = facility.second_port_of(gateway)};
  const auto picked = ports.find(gateway.address());
  if (picked == ports.end()) throw Error("{} has no port for {}", file.string(), gateway.name());
  return {.host = gateway.host, .port = picked->second};
}

std::vector<std::string> Cluster::gateway_urls() const {
  std::vector<std::string> urls;
  for (const Process& gateway : facility.processes("gateway")) {
    urls.push_back(fmt::format("{}://{}:{}", exposed() ? "https" : "http", gateway.host,
                               web_route(gateway).port));
  }
  return urls;
}

std::optional<int> Cluster::pid_of(const Address& address) const {
  const auto presence = data.empty() ? std::nullopt : find_presence(run_directory(), address);
  if (!presence) return std::nullopt;
  return presence->pid;
}

Cluster load_cluster(const fs::path& file) {
  const char* variable = std::getenv("HALVARD_CLUSTER");  // NOLINT(concurrency-mt-unsafe)
  const fs::path named = file.empty() && variable != nullptr ? variable : file;
  if (named.empty()) {
    throw Error(
        "which cluster? Give --cluster DIR/client.toml, or set HALVARD_CLUSTER to that "
        "file; `halvard up` writes it");
  }
  const fs::path path = fs::absolute(fs::is_directory(named) ? named / kClientFile : named);
  std::error_code missing;
  const fs::file_time_type written = fs::last_write_time(path, missing);
  Cluster cluster = read_client_file(parse_toml_file(path), path);
  cluster.written = written;
  return cluster;
}

}  // namespace halvard::cluster
