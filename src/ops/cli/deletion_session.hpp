#pragma once

#include "ops/cli/archive_delete.hpp"
#include "ops/cli/known_runs.hpp"
#include "pipeline/deletion/rules.hpp"

namespace halvard::cli {

/// What the parts of one `halvard archive delete` share.
struct DeletionSession {
  /// A run that has just been stopped is usually audited within this time.
  static constexpr Duration kAuditPatience = 5s;
  static constexpr Duration kFailurePatience = 20s;
  static constexpr Duration kPoll = 200ms;

  DeletionSession(const cluster::Cluster& given_cluster, const DeleteOptions& given_options)
      : cluster(given_cluster), options(given_options) {}

  /// The parts of `pulses` that have been counted, less a `margin` at their ends.
  deletion::Stretches spare_within(PulseRange pulses, uint64_t margin) const {
    return deletion::counted_within(instrument, runs.frame_state(), pulses, margin);
  }

  const cluster::Cluster& cluster;
  const DeleteOptions& options;
  const Instrument& instrument = cluster.facility.instrument(options.instrument);
  shell::RealEnv env{"archive-delete", cluster.network()};
  KnownRuns runs{env, cluster, instrument};
};

}  // namespace halvard::cli
