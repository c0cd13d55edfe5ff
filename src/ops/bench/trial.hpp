#pragma once

#include <filesystem>

#include "cluster/access/cluster.hpp"
#include "ops/bench/presets.hpp"
#include "ops/bench/trial_result.hpp"

namespace halvard::bench {

/// Starts a cluster under `scratch`, measures it, stops it and deletes its data. The records and
/// logs are kept only if `records` names a directory for them. Throws `Error` if a step fails, if
/// the disk runs low, or on SIGINT.
TrialResult run_trial(const Trial& trial, const std::filesystem::path& scratch,
                      const std::filesystem::path& records);

/// The same with every instrument at once: first without faults, and then with the trial's faults
/// on the first instrument. The viewers are divided among them.
FacilityResult run_facility_trial(const Trial& trial, const std::filesystem::path& scratch,
                                  const std::filesystem::path& records);

/// Judges the records in a directory, and has the cluster's run recounted.
TrialResult judge_and_recount(const cluster::Cluster& cluster, const Instrument& instrument,
                              const std::filesystem::path& records, Duration warm_up);

}  // namespace halvard::bench
