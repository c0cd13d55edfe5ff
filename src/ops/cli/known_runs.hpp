#pragma once

#include "cluster/access/cluster.hpp"
#include "ops/cli/catalogue_operator.hpp"
#include "pipeline/deletion/landmark_search.hpp"
#include "pipeline/frames/follower.hpp"

namespace halvard::cli {

/// An instrument's runs and how far it has counted, read straight from the log. Each call throws
/// `Error` if the cluster does not answer.
class KnownRuns {
 public:
  KnownRuns(shell::RealEnv& env, const cluster::Cluster& cluster, const Instrument& instrument);

  /// It is up to date when this is made, and follows the frames while `env` runs.
  const FrameState& frame_state() const { return follower_.frame_state(); }
  catalogue::Operator& catalogue() { return catalogue_; }
  /// The runs that have any pulses, or may get some, oldest first. One whose record is lost is
  /// given all the pulses between its neighbours, unless `search` finds its own.
  std::vector<RunPlan> plans(bool search = false);
  /// Throws if the run is unknown.
  RunPlan plan_of(RunId run);
  RunId newest();
  /// The entry of the timing stream that closes the pulses before `end`, unless it is out of reach.
  deletion::Anchor anchor_of(Pulse end);

 private:
  /// For a run whose record is lost, and which begins no earlier than `earliest`.
  std::optional<RunPlan> search_plan(RunId run, Pulse earliest);
  std::optional<RunPlan> plan_in_frames(RunId run);
  /// It has only the run's id and pulses.
  std::optional<RunPlan> plan_in_timing(RunId run, Pulse earliest);
  /// Where the last run before it ended, of those with pulses and a record.
  Pulse earliest_begin(RunId run);

  shell::RealEnv& env_;
  const cluster::Cluster& cluster_;
  const Instrument& instrument_;
  std::unique_ptr<log::Client> log_;
  std::unique_ptr<blobs::Client> blobs_;
  Follower follower_;
  catalogue::Operator catalogue_;
};

}  // namespace halvard::cli
