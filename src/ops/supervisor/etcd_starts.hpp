#pragma once

// etcd's own election takes the highest term, which may be that of a history that a restore has
// undone. So before a member runs, it adds a random number to the list of its starts, and the disks
// of its history get a copy. Those can be compared while no member runs.

#include "cluster/access/host_record.hpp"

namespace halvard::cluster {

/// The random number that the member left on its disk at its last start, or nothing.
std::string last_start_of(const Cluster& cluster, const Process& member);
std::filesystem::path last_start_file(const Cluster& cluster, const Process& member);

/// All that the member's disk knows. Empty if it has none yet.
EtcdPast saved_past(const Cluster& cluster, const Process& member);
void forget_past(const Cluster& cluster, const Process& member);

/// Whether no start contradicts the other's.
bool are_one_history(const EtcdPast& one, const EtcdPast& other);

/// `own` with what those of `others` know that are of its history, and then this start.
EtcdPast with_start(EtcdPast own, const std::vector<EtcdPast>& others, uint32_t member,
                    const std::string& number);

/// Saves it on the disk of each of this host's members that is of the same history. It blocks, and
/// only logs a failure.
void save_start(const Cluster& cluster, const EtcdStart& start);

}  // namespace halvard::cluster
