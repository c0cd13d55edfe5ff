#pragma once

#include "pipeline/frames/follower.hpp"

namespace halvard {

/// Follows the heads of the frames for as long as the result is kept. That gives the plan of a run
/// in the frame state whose first pulse is published, and so cannot change any more.
inline std::function<std::optional<RunPlan>(RunId)> follow_begun_runs(
    Env& env, log::Client& log, const log::Roster& roster, const Instrument& instrument) {
  struct Following {
    Following(Env& env, log::Client& log, const log::Roster& roster, const Instrument& instrument)
        : blobs(blobs::make_client(env, roster)),
          follower(env, log, *blobs, instrument, {}, /*with_bins=*/false) {}
    std::unique_ptr<blobs::Client> blobs;
    Follower follower;
  };
  return [following = std::make_shared<Following>(env, log, roster, instrument)](
             RunId run) -> std::optional<RunPlan> {
    const FrameState& state = following->follower.frame_state();
    const auto found = state.runs.find(run);
    if (found == state.runs.end()) return std::nullopt;
    const RunPlan& plan = found->second.plan;
    return !plan.cancelled && plan.begin < state.published ? std::optional(plan) : std::nullopt;
  };
}

}  // namespace halvard
