#include "ops/supervisor/stray_watch.hpp"

#include <algorithm>

#include "cluster/placement/placement.hpp"

namespace halvard::cluster {
namespace {

/// One may only have a stale file.
constexpr size_t kWitnesses = 2;

bool gives_a_place(const HostRecord& record, const std::string& host) {
  return std::ranges::any_of(
      record.places, [&](const auto& role) { return std::ranges::count(role.second, host) > 0; });
}

bool is_drained(const HostRecord& record, const std::string& host) {
  return record.places.contains(kDrained) &&
         std::ranges::count(record.places.at(kDrained), host) > 0;
}

}  // namespace

bool keeps_disk_in_place(const HostRecord& other, const Process& process) {
  const auto hosts = other.places.find(process.role);
  return (process.role == "log" || process.role == "archiver") && hosts != other.places.end() &&
         process.index < hosts->second.size() && hosts->second[process.index] == process.host;
}

bool counts_on(const HostRecord& other, const Cluster& cluster) {
  return other.cluster == cluster.identity &&
         (std::ranges::count(other.hosts, cluster.host) > 0 ||
          (other.agreed && gives_a_place({.places = other.agreed->places}, cluster.host)));
}

bool is_left_out(const Cluster& cluster, const HostRecords& others) {
  bool heard = false;
  for (const auto& [host, record] : others) {
    if (counts_on(record, cluster)) return false;
    heard = heard || record.cluster == cluster.identity;
  }
  return heard;
}

void StrayWatch::note_reload() {
  returned_ = false;
  if (!std::exchange(dropped_by_, {}).empty()) named_by_.clear();
}

bool StrayWatch::is_replaced(const Cluster& cluster, const HostRecord& own, const std::string& host,
                             const HostRecord& other) {
  if (other.cluster != own.cluster) return false;
  const bool on_return = met_.insert(host).second && returned_;
  if (gives_a_place(own, cluster.host)) {
    // At work, it yields neither to a change that few have made, nor while its own is going round.
    const bool outvoted = !other.agreed && !own.agreed;
    const bool has_moved = !gives_a_place(other, cluster.host) ||
                           (is_drained(other, cluster.host) && !is_drained(own, cluster.host));
    return (on_return || outvoted) && other.changes > own.changes && has_moved &&
           !places_fit(cluster.facility, other.places);
  }
  // The places of a table by role have only the hosts with disks.
  if (std::ranges::count(other.hosts, cluster.host) > 0) {
    named_by_.insert(host);
    dropped_by_.erase(host);
    return false;
  }
  if (on_return || named_by_.contains(host)) dropped_by_.insert(host);
  return dropped_by_.size() >= std::min(kWitnesses, own.hosts.size() - 1);
}

}  // namespace halvard::cluster
