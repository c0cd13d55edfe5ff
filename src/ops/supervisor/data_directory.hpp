#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "cluster/access/descriptions.hpp"
#include "cluster/access/host_record.hpp"

namespace halvard::cluster {

struct PreparedDirectory {
  Cluster cluster;
  /// What is wrong with pixel tables that are in use all the same, or with the descriptions of
  /// former instruments.
  std::vector<std::string> table_problems;
  /// How the file describes each instrument that the directory already kept.
  std::vector<Edit> edits;
};

/// Keeps other clusters from picking a port for as long as this process lives, also while nothing
/// listens on it. Abstract socket names are shared by the same processes as ports are.
bool reserve_port(uint16_t port);

/// Checks a facility file against what the directory already holds, picks ports, and writes
/// `client.toml`, from which every process of this host then starts. With an empty `host` it looks
/// for this machine among the file's. It asks the other hosts if it must, unless `records` are
/// their answers. The host may be left guessing. Throws `Error` if the file cannot be used.
PreparedDirectory prepare_data_directory(const std::filesystem::path& facility_file,
                                         const std::filesystem::path& data, const std::string& host,
                                         std::optional<HostRecords> records = std::nullopt);

/// Writes `client.toml` again, with the places of another host's record.
Cluster adopt_places(const Cluster& cluster, const HostRecord& record);
/// The same, with the makeups that the log has for an instrument.
Cluster adopt_makeups(const Cluster& cluster, const std::string& instrument,
                      const std::vector<std::string>& texts);
/// The same, for a record that may be of another facility file.
Cluster apply_file_to(const Cluster& cluster, const HostRecord& record);

}  // namespace halvard::cluster
