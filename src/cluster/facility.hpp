#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "instrument/instrument.hpp"
#include "log/client.hpp"

namespace halvard::cluster {

/// One process of the cluster.
struct Process {
  /// `etcd`, `log`, `archiver`, `gateway`, `ingest`, `root`, `merger`, `node` or `worker`.
  std::string role;
  /// Empty for the first four roles, which all instruments share.
  std::string instrument;
  uint32_t index = 0;
  std::string host;

  /// Such as `worker-041`.
  std::string name() const;
  /// Such as `powder/worker-041`.
  Address address() const;
  bool operator==(const Process&) const = default;
};

/// The one host of a facility file that names none.
inline constexpr std::string_view kLocalHost = "127.0.0.1";

/// A checked facility file: the instruments, and what runs where.
struct Facility {
  std::vector<Instrument> instruments;
  uint32_t etcds = 3;
  uint32_t logs = 3;
  uint32_t archivers = 1;
  uint32_t gateways = 2;
  /// How much disk each log node and each archiver may use. With 0, what its disk has.
  uint64_t log_limit_bytes = 0;
  uint64_t archive_limit_bytes = 0;

  /// The hosts over which a role's processes are dealt, by `role` or by `instrument/role`.
  std::map<std::string, std::vector<std::string>> hosts;
  /// Each process has a fixed port from here up. With 0, on one host, free ports are picked.
  uint16_t first_port = 0;
  /// The directory that `halvard init` made. If empty, `halvard up` makes its own.
  std::filesystem::path credentials;

  /// Throws an `Error` that lists the names if there is no such instrument.
  const Instrument& instrument(std::string_view name) const;
  /// Every process: the shared ones, and then each instrument's.
  std::vector<Process> processes() const;
  /// Those of one role: of the named instrument, or the shared ones.
  std::vector<Process> processes(std::string_view role, std::string_view instrument = {}) const;
  std::vector<Address> addresses(std::string_view role, std::string_view instrument = {}) const;
  log::Roster roster() const { return {addresses("log"), addresses("archiver")}; }
  /// Each host once.
  std::vector<std::string> host_names() const;
};

/// Throws an `Error` with the file, the line and the cause.
Facility load_facility(const std::filesystem::path& file);

}  // namespace halvard::cluster
