#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster/facility/facility.hpp"
#include "platform/network.hpp"

namespace halvard::cluster {

/// A running cluster, as a `client.toml` tells of it: the facility file and a `[client]` table.
struct Cluster {
  /// The `client.toml` itself.
  std::filesystem::path file;
  std::filesystem::file_time_type written;
  Facility facility;
  shell::Credentials credentials;
  /// The data directory of the `halvard up` that wrote the file, and that `up`'s host.
  /// Both are empty in a token holder's file.
  std::filesystem::path data;
  std::string host;
  /// The ports that were picked, if the facility file fixes none.
  std::map<Address, uint16_t> ports;
  /// The same on all of a cluster's hosts, for good. 0 if it is not known.
  uint64_t identity = 0;
  /// For each instrument, a digest of what decides its bins. Empty away from a data directory.
  std::map<std::string, uint64_t> descriptions;
  /// By instrument, how the facility file's sensors and band differ from the first description's,
  /// and where it puts added banks and monitors.
  std::map<std::string, Parts> filed_sensors;

  /// For a source: the newest makeup, with `filed_sensors`.
  Instrument instrument_to_send(const std::string& name) const;

  /// For `shell::RealEnv`. Its routes follow later changes to the file.
  shell::Network network() const;
  /// The facility's, with what only a process on this host knows. It follows the file too.
  log::Roster roster() const;
  std::optional<shell::Route> route(const Address& address) const;
  shell::LinkIdentity identify(const Address& from, const Address& to) const;

  /// Whether gateways use HTTPS and need a token for watching: whenever a host is not loopback.
  bool exposed() const;
  /// The host and port of a gateway's HTTP server.
  shell::Route web_route(const Process& gateway) const;
  /// Such as `http://127.0.0.1:7041`, one for each gateway.
  std::vector<std::string> gateway_urls() const;

  /// Where a log node, archiver or etcd member of this host keeps its data.
  std::filesystem::path data_of(const Address& address) const {
    return data / directory_of(facility.archive_notes, address);
  }
  /// The id of a process of this host, if it is alive. It asks the kernel, and not the process.
  std::optional<int> pid_of(const Address& address) const;

  /// Holds this host's sockets and locks.
  std::filesystem::path run_directory() const { return data / "run"; }
  /// Holds each host's last known address.
  std::filesystem::path address_directory() const { return data / "addresses"; }
};

/// The address of a host's `halvard up`.
inline Address supervisor_address(std::string_view host) {
  return "up-" + std::string(host);
}

/// Reads `file`, or if that is empty the file that `HALVARD_CLUSTER` names. Throws `Error`.
/// A facility file that names its credentials serves too, for whoever holds the operator's key.
Cluster load_cluster(const std::filesystem::path& file = {});

}  // namespace halvard::cluster
