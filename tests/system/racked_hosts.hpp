#pragma once

#include <set>

#include "cluster/facility/facility.hpp"
#include "system/cluster.hpp"

namespace halvard::system {

/// Five to nine hosts in three racks, on which the product's own rules place a simulated cluster.
/// Its sources and viewers are outside the racks.
class RackedHosts {
 public:
  using Hosts = std::set<std::string>;

  RackedHosts(uint64_t seed, uint32_t copies);

  /// For the cluster's constructor.
  Cluster::Adjust adjust();
  /// With `changing`, its rosters follow `facility` after each `note_change`.
  Cluster::Plan plan(bool changing = false) const;
  cluster::Facility& facility() { return facility_; }
  void note_change() { ++changes_; }

  const std::vector<Hosts>& racks() const { return racks_; }
  Hosts all() const { return {facility_.pool.begin(), facility_.pool.end()}; }
  std::vector<Address> processes_on(const Hosts& hosts) const;
  /// Whether each of the instrument's roles has a process on some other host.
  bool can_do_without(const Hosts& hosts) const;

  /// How many blocks of acknowledged events are on the log disks and archives of fewer than
  /// `wanted` racks, without the hosts that are `lost`. It counts only those of `pulses`.
  size_t blocks_in_too_few_racks(Cluster& cluster, size_t wanted, const Hosts& lost,
                                 const PulseRanges& pulses = {{{}, Pulse::max()}}) const;

 private:
  std::set<uint64_t> blocks_on(Cluster& cluster, const std::string& host) const;

  log::Roster roster(bool changing) const;

  cluster::Facility facility_;
  uint64_t changes_ = 0;
  std::vector<Hosts> racks_;
};

}  // namespace halvard::system
