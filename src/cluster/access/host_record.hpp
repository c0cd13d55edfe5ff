#pragma once

// Hosts tell each other which cluster they belong to, where its disks are, and under which
// descriptions they count. That needs no etcd, whose own members' places are among the answers.

#include <functional>
#include <map>
#include <memory>

#include "cluster/access/cluster.hpp"
#include "cluster/access/level_record.hpp"
#include "cluster/access/shared_keys.hpp"
#include "cluster/placement/agreed_places.hpp"
#include "platform/real_env.hpp"

namespace halvard::cluster {

/// For each member of etcd by its index, the random numbers of its last starts, by their count.
using EtcdPast = std::map<uint32_t, std::map<uint64_t, std::string>>;

/// A member of etcd is about to run.
struct EtcdStart {
  uint64_t cluster = 0;
  uint32_t member = 0;
  /// With this start.
  EtcdPast past;
  MSGPACK_DEFINE(cluster, member, past)
};

struct HostRecord {
  static constexpr MessageType kType = 0x0606;
  uint64_t cluster = 0;
  Places places;
  /// How often `places` has changed.
  uint64_t changes = 0;
  /// Whether it began empty, and has only its facility file to go by.
  bool guessed = false;
  std::map<std::string, uint64_t> descriptions;
  /// If a file has changed `places`, and too few hosts are known to have done the same.
  std::optional<AgreedPlaces> agreed;
  /// By index, for each of its members of etcd whose disk has data. Only in an answer.
  std::map<uint32_t, EtcdPast> etcd_disks;
  FormerInstruments former;
  /// Those that its facility file names.
  std::vector<std::string> hosts;
  /// By instrument, the newest makeup that it knows, if that is not the first.
  std::map<std::string, uint32_t> makeups;
  LevelRecord level;
  SharedKeys keys;
  /// As in `pending_edits.hpp`. Only in an answer.
  std::vector<std::string> pending_edits;
  /// As in `token_suspension.hpp`.
  bool suspends_tokens = false;
  MSGPACK_DEFINE(cluster, places, changes, descriptions, guessed, agreed, etcd_disks, former, hosts,
                 makeups, level, keys, pending_edits, suspends_tokens)
};

inline constexpr Duration kHostAnswerLimit = 1s;
/// Were every host to ask every other, handshakes would grow with the square of the cluster.
inline constexpr size_t kHostsAskedAtOnce = 8;

/// By host.
using HostRecords = std::map<std::string, HostRecord>;

/// To a host's `halvard up`.
struct HostRecordRequest {
  static constexpr MessageType kType = 0x0605;
  /// Records that it takes in before it answers with its own.
  HostRecords news;
  /// For the disks of its own members.
  std::optional<EtcdStart> etcd_start;
  MSGPACK_DEFINE(news, etcd_start)
};

/// That of the host whose `client.toml` this is.
HostRecord record_of(const Cluster& cluster);

/// Sets the `agreed` of this host's record. Throws `Error`.
void note_agreed_places(const Cluster& cluster, const std::optional<AgreedPlaces>& agreed);

/// Whether `record` is the better one to place a facility's processes by: it fits the file and the
/// other does not, or else it has seen more changes.
bool supersedes(const HostRecord& record, const HostRecord& other, const Facility& facility);

/// What a host that has no record of its own takes: the best of the cluster that most belong to.
/// A guess counts only if all are.
std::optional<HostRecord> prevailing(const HostRecords& records, const Facility& facility);

/// Calls back with the answers that came within `limit`. Dropping the result cancels it.
[[nodiscard]] std::shared_ptr<void> start_asking_hosts(shell::RealEnv& env,
                                                       const std::vector<std::string>& hosts,
                                                       Duration limit,
                                                       std::function<void(HostRecords)> done,
                                                       const HostRecordRequest& request = {});

/// The same, waiting for the answers. It goes through the network even to the cluster's own host.
HostRecords ask_hosts(Cluster cluster, const std::vector<std::string>& hosts,
                      Duration limit = kHostAnswerLimit, const HostRecordRequest& request = {});

/// The facility's other hosts, in random order.
std::vector<std::string> other_hosts(const Cluster& cluster);

/// The first `kHostsAskedAtOnce` of such a list.
std::vector<std::string> few_other_hosts(const Cluster& cluster);

/// Asks a few of them, and then all if too few of those answer.
HostRecords ask_other_hosts(const Cluster& cluster);

}  // namespace halvard::cluster
