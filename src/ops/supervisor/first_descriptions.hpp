#pragma once

// A host with an empty disk may have only an edited facility file. It gets the first description,
// under which the oldest pulses are still counted, from a host that has applied the same file.

#include "cluster/access/host_record.hpp"

namespace halvard::cluster {

/// Has a `halvard up` give them to other hosts.
void offer_first_descriptions(shell::RealEnv& env, const std::filesystem::path& data);

/// Puts one into the cluster's data directory, if one of `records` has this `filed_digest`.
/// Returns whether it did. Throws `Error` if no such host gives it.
bool fetch_first_description(Cluster cluster, const std::string& instrument, uint64_t filed,
                             const HostRecords& records);

}  // namespace halvard::cluster
