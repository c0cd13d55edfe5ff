#pragma once

// A host with an empty disk may have only an edited facility file. It gets the first description,
// under which the oldest pulses are still counted, from the hosts that keep it.

#include <toml++/toml.h>

#include "cluster/access/host_record.hpp"

namespace halvard::cluster {

/// Has a `halvard up` give them to other hosts.
void offer_first_descriptions(shell::RealEnv& env, const std::filesystem::path& data);

/// Puts the one that most of `records` have into the cluster's data directory, if `instrument` is
/// an edit of it. Throws `Error` if none of those hosts gives it.
void fetch_first_description(Cluster cluster, const toml::table& instrument,
                             const HostRecords& records);

/// Notes in the cluster's data directory what that host knows of former instruments, and fetches
/// the descriptions that it lacks. Throws `Error`.
void learn_former_instruments(Cluster cluster, const std::string& host, const HostRecord& record);

}  // namespace halvard::cluster
