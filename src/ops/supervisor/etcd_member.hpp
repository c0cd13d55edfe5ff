#pragma once

#include <string>
#include <vector>

#include "cluster/access/host_record.hpp"
#include "platform/real_env.hpp"

namespace halvard::cluster {

/// Waits until an etcd member can start safely, and returns its command line.
///
/// A member cannot tell an old copy of its disk from the real one, and with either that or an empty
/// disk it would break promises that it made. So whenever the others work without it, it leaves,
/// wipes its disk and joins as a new member. It starts from its disk only when they do not, and
/// then only if its host knows that disk as the one that it last ran with, and another member's
/// disk has the same history.
std::vector<std::string> prepare_etcd_member(shell::RealEnv& env, const Cluster& cluster,
                                             const Process& member);

/// `halvard up` makes this file once etcd has had a leader, and reports it as the metric below.
/// From then on, no member with an empty disk founds a new cluster, unless all three are empty.
inline std::filesystem::path founded_marker(const Cluster& cluster) {
  return cluster.data / "etcd-founded";
}
inline constexpr const char* kFoundedMetric = "etcd_founded";

/// Whether this host's members have their own disks, and nothing on them. `halvard up` reports it.
bool etcd_disks_are_empty(const Cluster& cluster);
inline constexpr const char* kEmptyEtcdMetric = "etcd_disks_empty";

/// For this host's `HostRecord`.
std::map<uint32_t, EtcdPast> etcd_disks_with_data(const Cluster& cluster);

/// How many of this host's members have an empty disk, or another than they last ran with.
size_t doubted_etcd_disks(const Cluster& cluster);
inline constexpr const char* kDoubtedEtcdMetric = "etcd_disks_doubted";

}  // namespace halvard::cluster
