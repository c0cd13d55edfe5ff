#include "ops/supervisor/guessing.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <random>
#include <ranges>
#include <set>

#include "cluster/access/client_file.hpp"
#include "cluster/access/descriptions.hpp"
#include "cluster/access/label.hpp"
#include "ops/supervisor/dropped_hosts.hpp"
#include "platform/files.hpp"

namespace halvard::cluster {
namespace {

namespace fs = std::filesystem;

constexpr Duration kGuessingPause = 100ms;
/// Every host asks the founder, whose load must not grow with their number.
constexpr Duration kGuessingPauseForEachHost = 5ms;

fs::path guess_marker(const Cluster& cluster) {
  return cluster.data / "guessing";
}

fs::path adoption_marker(const fs::path& data) {
  return data / "adopting";
}

std::vector<Process> own_disks(const Cluster& cluster) {
  std::vector<Process> processes = cluster.facility.processes();
  std::erase_if(processes, [&](const Process& process) {
    return process.host != cluster.host || std::ranges::count(kRolesWithDisks, process.role) == 0;
  });
  return processes;
}

std::set<std::string> hosts_of_role(const Cluster& cluster, const std::string& role) {
  std::set<std::string> hosts;
  for (const Process& process : cluster.facility.processes(role)) hosts.insert(process.host);
  return hosts;
}

std::string founder_of(const Cluster& cluster) {
  return cluster.facility.processes("etcd").front().host;
}

/// Those of the other hosts of etcd and the log that have not named the same founder.
std::vector<std::string> absent_from_founding(const Cluster& cluster, const HostRecords& records) {
  std::set<std::string> hosts = hosts_of_role(cluster, "etcd");
  hosts.merge(hosts_of_role(cluster, "log"));
  hosts.erase(cluster.host);
  for (const auto& [host, record] : records) {
    const auto members = record.places.find("etcd");
    if (members != record.places.end() && !members->second.empty() &&
        members->second.front() == founder_of(cluster)) {
      hosts.erase(host);
    }
  }
  return {hosts.begin(), hosts.end()};
}

std::vector<std::string> awaited_hosts(const Cluster& cluster, const HostRecords& heard) {
  const std::string founder = founder_of(cluster);
  return founder == cluster.host ? absent_from_founding(cluster, heard) : std::vector{founder};
}

/// The identity that most of these have, or `kNoIdentity` if there are none.
uint64_t commonest(const std::map<std::string, uint64_t>& by_owner) {
  const auto identities = by_owner | std::views::values;
  if (by_owner.empty()) return kNoIdentity;
  return std::ranges::max(identities, {},
                          [&](uint64_t one) { return std::ranges::count(identities, one); });
}

uint64_t identity_of_own_disks(const Cluster& cluster) {
  std::map<std::string, uint64_t> labelled;
  for (const Process& process : own_disks(cluster)) {
    if (const std::optional<Label> label = read_label(cluster.data_of(process.address())))
      labelled[process.name()] = label->cluster;
  }
  return commonest(labelled);
}

/// By host, the cluster whose disks it has. All of `records` are guesses.
std::map<std::string, uint64_t> old_disks(const Cluster& cluster, const HostRecords& records) {
  std::map<std::string, uint64_t> found{{cluster.host, identity_of_own_disks(cluster)}};
  for (const auto& [host, record] : records) found.emplace(host, record.cluster);
  std::erase_if(found, [](const auto& item) { return item.second == kNoIdentity; });
  return found;
}

/// Disks on most of etcd's hosts are their cluster. Fewer may be its remains, or strays.
bool old_disks_are_doubtful(const Cluster& cluster, const HostRecords& records) {
  const std::map<std::string, uint64_t> found = old_disks(cluster, records);
  if (found.empty() || fs::exists(adoption_marker(cluster.data))) return false;
  const std::set<std::string> members = hosts_of_role(cluster, "etcd");
  const uint64_t identity = commonest(found);
  const auto agrees = [&](const auto& item) {
    return item.second == identity && members.contains(item.first);
  };
  return 2 * std::ranges::count_if(found, agrees) <= std::ssize(members);
}

}  // namespace

uint64_t guess_identity(const Cluster& cluster, bool resumed) {
  if (const std::optional<Label> own = read_label(cluster.data); own && !is_guessing(cluster))
    return own->cluster != kNoIdentity ? own->cluster : founding_identity(cluster, {});
  const uint64_t of_disks = identity_of_own_disks(cluster);
  // c06fc0c labelled nothing.
  return of_disks == kNoIdentity && resumed && has_disks(cluster)
             ? first_identity(cluster.credentials)
             : of_disks;
}

uint64_t founding_identity(const Cluster& cluster, const HostRecords& records) {
  if (const uint64_t old = commonest(old_disks(cluster, records)); old != kNoIdentity) return old;
  std::random_device entropy;
  return std::uniform_int_distribution<uint64_t>(kNoIdentity + 1)(entropy);
}

void allow_adoption(const fs::path& data, bool allowed) {
  if (allowed) return shell::write_private_file(adoption_marker(data), "");
  std::error_code absent;
  fs::remove(adoption_marker(data), absent);
}

bool has_disks(const Cluster& cluster) {
  return !own_disks(cluster).empty();
}

void begin_guessing(const Cluster& cluster) {
  std::string names;
  for (const Instrument& instrument : cluster.facility.instruments) {
    if (!keeps_description(cluster.data, instrument.name)) names += instrument.name + "\n";
  }
  shell::write_private_file(guess_marker(cluster), names);
}

bool is_guessing(const Cluster& cluster) {
  return fs::exists(guess_marker(cluster));
}

void forget_guessed_descriptions(const Cluster& cluster) {
  std::ifstream names(guess_marker(cluster));
  for (std::string name; std::getline(names, name);) forget_description(cluster.data, name);
}

void end_guessing(const Cluster& cluster) {
  fs::remove(guess_marker(cluster));
  allow_adoption(cluster.data, false);
}

HostRecords without_guesses(HostRecords records) {
  std::erase_if(records, [](const auto& item) { return item.second.guessed; });
  return records;
}

std::vector<std::string> hosts_to_ask(const Cluster& cluster, const HostRecords& heard) {
  std::set<std::string> hosts;
  std::ranges::move(few_other_hosts(cluster), std::inserter(hosts, hosts.end()));
  std::ranges::move(awaited_hosts(cluster, heard), std::inserter(hosts, hosts.end()));
  if (founder_of(cluster) == cluster.host) {
    for (const std::string& host : other_hosts(cluster)) {
      if (!heard.contains(host)) hosts.insert(host);
    }
  }
  return {hosts.begin(), hosts.end()};
}

bool settles_guess(const Cluster& cluster, const HostRecords& records) {
  // Only a host of the cluster may make a change, since it can refuse it. Before that, this one's
  // processes would be empty doubles of those that work.
  const HostRecords knowing = without_guesses(records);
  if (const auto known = prevailing(knowing, cluster.facility)) {
    // A host without disks changes no places, so the best record may be from before the change.
    const auto names_it = [&](const auto& other) {
      return other.second.cluster == known->cluster &&
             std::ranges::count(other.second.hosts, cluster.host) > 0;
    };
    return std::ranges::any_of(knowing, names_it) &&
           count_dropped_hosts(known->places, cluster.facility) < log::kArchiveCopies;
  }
  return founder_of(cluster) == cluster.host && absent_from_founding(cluster, records).empty() &&
         !old_disks_are_doubtful(cluster, records);
}

Guessing::Guessing(shell::RealEnv& env, const Cluster& cluster,
                   std::function<void(const HostRecords&)> settle)
    : env_(env), cluster_(cluster), settle_(std::move(settle)) {
  ask();
}

void Guessing::ask() {
  const std::vector<std::string> hosts = hosts_to_ask(cluster_, heard_);
  const Duration pause =
      kGuessingPause + std::ssize(other_hosts(cluster_)) * kGuessingPauseForEachHost;
  asking_ = start_asking_hosts(env_, hosts, kHostAnswerLimit, [this, pause](HostRecords records) {
    records.merge(heard_);
    heard_ = std::move(records);
    step_ = env_.after(pause, [this] { ask(); });
    if (!settles_guess(cluster_, heard_)) return;
    settling_ = env_.after({}, [settle = settle_, heard = heard_] { settle(heard); });
  });
}

std::string Guessing::problem() const {
  if (!without_guesses(heard_).empty()) return kAwaitsReload;
  if (awaited_hosts(cluster_, heard_).empty() && old_disks_are_doubtful(cluster_, heard_)) {
    const std::map<std::string, uint64_t> found = old_disks(cluster_, heard_);
    return fmt::format(
        "No host knows the cluster, but an earlier one's disks are on {}. To carry that cluster "
        "on, "
        "start this host with `halvard up --adopt-disks`. To found a new one, move those disks' "
        "directories away, and start their hosts again.",
        fmt::join(found | std::views::keys, ", "));
  }
  return fmt::format(
      "Its data directory is new, so its processes wait for `halvard up` on a host that knows the "
      "cluster. A new cluster begins once all hosts of etcd and the log have started with the "
      "same facility file; this one waits for {}.",
      fmt::join(awaited_hosts(cluster_, heard_), ", "));
}

}  // namespace halvard::cluster
