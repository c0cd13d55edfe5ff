#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "model/instrument/instrument.hpp"
#include "model/instrument/retention_rule.hpp"
#include "storage/log/client.hpp"

namespace halvard::cluster {

/// The roles in the order of starting. The first `kSharedRoles` serve all instruments.
inline constexpr std::array<std::string_view, 10> kRoles{
    "etcd", "log", "archiver", "gateway", "ingest", "root", "merger", "node", "worker", "exporter"};
inline constexpr size_t kSharedRoles = 4;

/// One process of the cluster.
struct Process {
  std::string role;
  /// Empty for a shared role.
  std::string instrument;
  uint32_t index = 0;
  std::string host;

  /// Such as `worker-041`.
  std::string name() const;
  /// Such as `powder/worker-041`.
  Address address() const;
  bool operator==(const Process&) const = default;
};

/// The shared roles have the first block of ports, and each instrument one of the next.
inline constexpr uint32_t kPortsPerBlock = 400;

/// The one host of a facility file that names none.
inline constexpr std::string_view kLocalHost = "127.0.0.1";

/// By `role` or `instrument/role`, the host of each process, in order of their numbers.
using Places = std::map<std::string, std::vector<std::string>>;

/// A key of `Places`, if any archiver's directory has another's name: `archiver-5 archiver-0`.
inline constexpr const char* kDirectories = "directories";
/// Another, with no hosts, for `Facility::has_two_copies`.
inline constexpr const char* kTwoCopies = "two_copies";
/// The name of a process's directory on its host.
std::string directory_of(const Places& places, const Address& address);

/// As `log::Roster::keepers`.
using StreamKeepers = std::map<std::string, std::vector<Address>>;
/// By name, each with the keepers that its streams had when it left the file, where those are
/// known.
using FormerInstruments = std::map<std::string, StreamKeepers>;

/// The facility's OpenID Connect provider; docs/reference/sign-on.md explains each key.
struct SignOnSettings {
  std::string issuer;
  std::string client_id;
  std::string scope;
  std::string name_claim;
  std::string proposals_claim;
  std::string steer_claim;

  /// Equal only for equal settings.
  std::vector<std::string> values() const {
    return {issuer, client_id, scope, name_claim, proposals_claim, steer_claim};
  }
};

/// A checked facility file: the instruments, and what runs where.
struct Facility {
  std::vector<Instrument> instruments;
  /// By instrument.
  std::map<std::string, RetentionRule> retention;
  /// By instrument, if it has one: the command that is run after each of its files.
  std::map<std::string, std::vector<std::string>> after_export;
  /// For those that state one.
  std::map<std::string, uint32_t, std::less<>> numbers;
  /// Those that have left the file, as far as a host's data directory knows. They have no
  /// processes.
  FormerInstruments former;
  uint32_t etcds = 3;
  uint32_t logs = 3;
  uint32_t archivers = 3;
  /// The file's own number. So many are dealt over its hosts for archivers, if it names any, and
  /// the others run beside the log nodes.
  uint32_t archivers_asked = 1;
  uint32_t gateways = 2;
  /// How much disk each log node may use.
  uint64_t log_limit_bytes = 16'000'000'000;
  /// The same for each archiver. With 0, what its disk has free.
  uint64_t archive_limit_bytes = 0;
  /// At 60 Hz that is 73 minutes, and 3.3 GB of a stripe at full rate. Shorter terms even disks out
  /// more finely, and lengthen the lists of ranges that archivers send each other.
  uint32_t archive_term_entries = 1U << 18;
  /// How many copies of each piece the file asks for.
  uint32_t piece_copies = 2;
  /// Whether the places are those for two copies. They become so only at level 4.
  bool has_two_copies = true;

  /// The hosts over which a role's processes are dealt, by `role` or by `instrument/role`.
  std::map<std::string, std::vector<std::string>> hosts;
  /// With a table by role, where each archiver has come to be. Empty before the first start.
  std::vector<std::string> archiver_hosts;
  /// The keys of the places that say which host holds which archiver's directory.
  Places archive_notes;
  /// The file's hosts, sorted, if it gives them as one list. Then `hosts` has every process's own.
  std::vector<std::string> pool;
  /// Those of `pool` that are given no work.
  std::vector<std::string> drained;
  /// Those of `drained` that are so only because they were silent.
  std::vector<std::string> replaced;
  /// How long a host may be silent before it is replaced. With 0, none ever is.
  Duration replace_after = 600s;
  /// The nodes that are to take no work, on whatever host they run.
  std::vector<Address> drained_nodes;
  /// The log nodes that take new data, in the order of their ring. If empty, all do.
  std::vector<Address> ring;
  /// By host.
  std::map<std::string, std::string> racks;
  /// Each process has a fixed port from here up. It is 0 if no hosts are named: then processes use
  /// Unix sockets, and free ports are picked for the gateways and ingests.
  uint16_t first_port = 0;
  /// The directory that `halvard init` made. If empty, `halvard up` makes its own.
  std::filesystem::path credentials;
  /// Other addresses that lead to the gateways, such as `https://live.example.org`.
  std::vector<std::string> gateway_aliases;
  /// What gateways show to callers who ask for an alias. Both may be empty.
  std::filesystem::path gateway_certificate;
  std::filesystem::path gateway_key;
  std::optional<SignOnSettings> sign_on;

  /// Throws an `Error` that lists the names if there is no such instrument.
  const Instrument& instrument(std::string_view name) const;
  /// It decides the instrument's ports and places. Unless stated, it is one more than that of the
  /// instrument before, and 0 for the first.
  uint32_t number_of(std::string_view instrument) const;
  /// One more than the last instrument's.
  uint32_t numbers_used() const { return number_of(instruments.back().name) + 1; }
  /// Every process: the shared ones, and then each instrument's.
  std::vector<Process> processes() const;
  /// Those of one role: of the named instrument, or the shared ones.
  std::vector<Process> processes(std::string_view role, std::string_view instrument = {}) const;
  std::vector<Address> addresses(std::string_view role, std::string_view instrument = {}) const;
  log::Roster roster() const;
  /// Each host once.
  std::vector<std::string> host_names() const;

  /// If the file names no racks, each host is one.
  const std::string& rack_of(const std::string& host) const {
    return racks.empty() ? host : racks.at(host);
  }

  bool is_replaced(const std::string& host) const;

  /// Nothing if no process has this address.
  std::optional<Process> find(std::string_view address) const;
  /// The port for links, where ports are fixed. Appending instruments or processes moves none.
  uint16_t port_of(const Process& process) const;
  /// A gateway's port for HTTP, or the one on which an etcd member hears the others.
  uint16_t second_port_of(const Process& process) const;

 private:
  uint32_t count_of(std::string_view role, std::string_view instrument) const;
  Process place(std::string_view role, std::string_view instrument, uint32_t index) const;
};

/// The host names of `Facility::gateway_aliases`.
std::vector<std::string> alias_names(const Facility& facility);

/// How many ports a role has. Log nodes and archivers past that many use the same ports again.
uint32_t ports_of(std::string_view role);
/// The most processes of a role.
uint32_t most_of(std::string_view role);
/// Throws `Error` if two processes of one host would have the same port.
void check_ports(const Facility& facility);

/// Throws an `Error` with the file, the line and the cause.
Facility load_facility(const std::filesystem::path& file);

}  // namespace halvard::cluster
