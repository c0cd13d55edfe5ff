#pragma once

// A host with an empty disk may have only an edited facility file. It gets the first description,
// under which the oldest pulses are still counted, from the hosts that keep it.

#include <toml++/toml.h>

#include "cluster/access/host_record.hpp"
#include "platform/scratch.hpp"

namespace halvard::cluster {

/// Has a `halvard up` give them to other hosts.
void offer_first_descriptions(shell::RealEnv& env, const std::filesystem::path& data);

/// Puts the one that most of `records` have into the cluster's data directory, if `instrument` is
/// an edit of it. Throws `Error` if none of those hosts gives it.
void fetch_first_description(Cluster cluster, const toml::table& instrument,
                             const HostRecords& records);

/// A facility file does not tell how an instrument's banks and sources have changed, which decides
/// its streams. If `cluster` was read from one, this gives it the hosts' descriptions of those that
/// have. Only then is `folder` made, for their files. It must outlive the result. Throws `Error`.
Cluster with_hosts_makeups(Cluster cluster, std::optional<shell::Scratch>& folder);

/// Notes in the cluster's data directory what that host knows of former instruments, and fetches
/// the descriptions that it lacks. Throws `Error`.
void learn_former_instruments(Cluster cluster, const std::string& host, const HostRecord& record);

}  // namespace halvard::cluster
