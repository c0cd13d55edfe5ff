#include "ops/cli/known_runs.hpp"

#include "base/error.hpp"

namespace halvard::cli {
namespace {

constexpr Duration kFramesPatience = 30s;

}  // namespace

KnownRuns::KnownRuns(shell::RealEnv& env, const cluster::Cluster& cluster,
                     const Instrument& instrument)
    : instrument_(instrument),
      log_(log::make_client(env, cluster.facility.roster())),
      blobs_(blobs::make_client(env, cluster.facility.addresses("log"))),
      follower_(env, *log_, *blobs_, instrument, {}),
      catalogue_(env, cluster.facility.roster(), instrument) {
  Offset end = Offset::max();
  const std::shared_ptr<void> survey =
      log_->survey(instrument.frame_stream(), [&end](Offset bound) { end = bound; });
  if (!env.run_until([&] { return frame_state().next >= end; }, kFramesPatience)) {
    throw Error("the log does not give the frames of {}; this needs a running cluster",
                instrument.name);
  }
}

RunPlan KnownRuns::plan_of(RunId run) {
  // A run leaves the frame state only once the catalogue has it.
  if (frame_state().runs.contains(run)) return frame_state().runs.at(run).plan;
  const std::optional<RunSummary> summary = catalogue_.find(run).summary;
  if (!summary) throw Error("{} has no finished run {}", instrument_.name, run);
  return summary->plan;
}

RunId KnownRuns::newest() {
  return std::max(frame_state().runs.empty() ? kNoRun : frame_state().runs.rbegin()->first,
                  catalogue_.newest());
}

std::vector<RunPlan> KnownRuns::plans() {
  std::vector<RunPlan> plans;
  for (RunId run = 1, last = newest(); run <= last; ++run) {
    if (RunPlan plan = plan_of(run); plan.end != plan.begin) plans.push_back(std::move(plan));
  }
  return plans;
}

}  // namespace halvard::cli
