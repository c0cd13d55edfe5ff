#include "cluster/access/cluster.hpp"

#include <algorithm>
#include <cstdlib>
#include <memory>
#include <mutex>

#include "base/error.hpp"
#include "cluster/access/client_file.hpp"
#include "cluster/access/cluster_file.hpp"
#include "cluster/access/host_record.hpp"
#include "cluster/access/presence.hpp"
#include "cluster/access/source_routes.hpp"
#include "model/instrument/makeup.hpp"
#include "model/instrument/revision.hpp"
#include "model/instrument/strict_table.hpp"

namespace halvard::cluster {
namespace {

namespace fs = std::filesystem;

/// Routes by the file as it is now, so that a process finds a peer that has moved to another host.
class LatestRoutes {
 public:
  explicit LatestRoutes(const Cluster& cluster) : file_(cluster) {}

  std::optional<shell::Route> route(const Address& address) {
    const std::shared_ptr<const Cluster> cluster = file_.current();
    if (!cluster->host.empty() || cluster->facility.first_port == 0) return cluster->route(address);
    const std::scoped_lock lock(mutex_);
    return source_routes_.route(*cluster, address);
  }

  shell::LinkIdentity identify(const Address& from, const Address& to) {
    return file_.current()->identify(from, to);
  }

  std::shared_ptr<const void> edition() { return file_.current(); }

 private:
  ClusterFile file_;
  std::mutex mutex_;
  SourceRoutes source_routes_;
};

/// It is planned once for each change of the file, however many copies follow it.
class LatestRoster {
 public:
  explicit LatestRoster(const Cluster& cluster) : file_(cluster) {}

  /// Nothing if it is still the one with that number.
  static std::optional<log::Roster> after(const std::shared_ptr<LatestRoster>& self,
                                          uint64_t known) {
    const std::scoped_lock lock(self->mutex_);
    if (const auto cluster = self->file_.current();
        cluster != std::exchange(self->planned_, cluster)) {
      self->roster_ = plan(*cluster);
      ++self->number_;
    }
    if (known == self->number_) return std::nullopt;
    log::Roster roster = self->roster_;
    roster.newer = std::bind_front(&LatestRoster::after, self, self->number_);
    return roster;
  }

 private:
  static log::Roster plan(const Cluster& cluster) {
    log::Roster roster = cluster.facility.roster();
    for (const Process& log : cluster.facility.processes("log")) {
      if (log.host == cluster.host) roster.near.push_back(log.address());
    }
    roster.secret = cluster.credentials.token;
    return roster;
  }

  std::mutex mutex_;
  ClusterFile file_;
  std::shared_ptr<const Cluster> planned_;
  log::Roster roster_;
  uint64_t number_ = 0;
};

/// A facility file alone does not say which cluster runs it, or where the disks have come to be.
void learn_from_hosts(Cluster& cluster) {
  const std::optional<HostRecord> record = prevailing(ask_other_hosts(cluster), cluster.facility);
  if (!record) return;
  cluster.identity = record->cluster;
  keep_places(cluster.facility, record->places);
}

}  // namespace

shell::Network Cluster::network() const {
  const auto router = std::make_shared<LatestRoutes>(*this);
  shell::Credentials own = credentials;
  own.aliases = alias_names(facility);
  own.alias_certificate = facility.gateway_certificate;
  own.alias_key = facility.gateway_key;
  return {.route = std::bind_front(&LatestRoutes::route, router),
          .etcd = facility.addresses("etcd"),
          .credentials = std::move(own),
          .token_cache = data.empty() ? fs::path() : data / "tokens",
          .identify = std::bind_front(&LatestRoutes::identify, router),
          .edition = std::bind_front(&LatestRoutes::edition, router)};
}

shell::LinkIdentity Cluster::identify(const Address& from, const Address& to) const {
  // Anyone with the credentials may ask a host what it is.
  if (to.starts_with(supervisor_address(""))) return {};
  // A source counts nothing, and its library may be that of an earlier release.
  if (from == "source") return {identity};
  const Address& named = to.find('/') != Address::npos ? to : from;
  const size_t slash = named.find('/');
  const auto description = descriptions.find(named.substr(0, slash == Address::npos ? 0 : slash));
  return {identity, description == descriptions.end() ? 0 : description->second};
}

Instrument Cluster::instrument_to_send(const std::string& name) const {
  const Instrument& newest = facility.instrument(name);
  Parts parts = filed_sensors.contains(name) ? filed_sensors.at(name) : Parts();
  // The file may have banks and sources that are not in force.
  std::erase_if(parts,
                [&](const auto& part) { return !has_subject(newest, part.first, part.second); });
  return without_absent_sources(with_parts(newest, parts));
}

log::Roster Cluster::roster() const {
  return LatestRoster::after(std::make_shared<LatestRoster>(*this), 0).value_or(log::Roster());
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
    } else if (process->role != "gateway" && ports.contains(address)) {
      route.port = ports.at(address);
    }
    if (process->role == "etcd") {
      // etcd names a Unix socket like a host and a port.
      socket = fixed ? "" : socket + ":1";
    }
  } else {
    const std::vector<std::string> hosts = facility.host_names();
    const auto named = std::ranges::find(hosts, address, supervisor_address);
    if (named == hosts.end()) return std::nullopt;
    route = {.host = *named, .port = facility.first_port};
    socket = "up";
  }
  if (route.host == host && !socket.empty()) route.socket = run_directory() / socket;
  if (!data.empty()) route.address_file = address_directory() / route.host;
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
  const toml::table table = parse_client_file(path);
  Cluster cluster = read_client_file(table, path);
  cluster.written = written;
  if (!table.contains("client")) learn_from_hosts(cluster);
  return cluster;
}

}  // namespace halvard::cluster
