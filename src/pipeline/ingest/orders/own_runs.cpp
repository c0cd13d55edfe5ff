#include "pipeline/ingest/orders/own_runs.hpp"

#include "formats/proposals.hpp"
#include "pipeline/ingest/orders/planning.hpp"
#include "pipeline/ingest/orders/run_planning.hpp"

namespace halvard::ingest {
namespace {

/// No other visitor can start a run while one is planned.
constexpr double kFarthestStartS = 60;

}  // namespace

std::optional<std::string> keep_to_own_runs(Command& command, double pulse_hz, Pulse closed,
                                            const TimingState& state) {
  using enum Command::Kind;
  const auto is_others = [&command](const RunPlan& run) {
    return !share_a_proposal(proposals_in(run.fields), command.proposals);
  };
  if (command.proposals.empty()) return std::nullopt;
  const Pulse farthest =
      next_possible(closed, state) + static_cast<uint64_t>(kFarthestStartS * pulse_hz);
  if (command.kind == kStartRun && command.at > farthest) {
    return fmt::format(
        "a token with proposals can plan a run at most {} s ahead, which is pulse {}",
        kFarthestStartS, farthest);
  }
  if (std::ranges::none_of(state.runs, is_others)) return std::nullopt;
  const Pulse from = std::min(next_possible(closed, state), command.at.value_or(Pulse::max()));
  const bool holds =
      command.kind == kStopRun || command.kind == kPauseRun || command.kind == kResumeRun;
  // A run that is queued behind another's would count that one's sample, and settings hold for all
  // runs to come.
  const bool meets_all =
      command.kind == kStartRun || command.stops_all || changes_settings(command);
  for (const RunPlan& run : state.runs) {
    const bool is_ahead = run.end.value_or(Pulse::max()) > from;
    if (command.run == kNoRun || meets_all ? !is_ahead : run.id != command.run) continue;
    if (is_others(run)) return fmt::format("run {} {}", run.id, kNotOfYourProposals);
    if (meets_all) continue;
    if (holds) command.run = run.id;
    return std::nullopt;
  }
  if (holds && !meets_all && command.run == kNoRun) return "no run is going on";
  return std::nullopt;
}

}  // namespace halvard::ingest
