#include "formats/result.hpp"

#include <algorithm>

namespace halvard {
namespace {

/// A result of a run that goes on may lack the greater of these.
constexpr double kLiveLagSeconds = 5;
constexpr double kLiveLagPart = 0.1;

double seconds_between(Pulse begin, Pulse end, double pulse_hz) {
  return begin < end ? static_cast<double>(end - begin) / pulse_hz : 0;
}

}  // namespace

RunReach::RunReach(const RunSummary& run, Pulse published)
    : is_finished(run.totals_at.has_value()) {
  const Pulse planned_end = run.plan.end.value_or(Pulse::max());
  if (run.exposure.pulses > 0)
    pulses = {run.plan.begin, is_finished ? planned_end : std::min(planned_end, published)};
  for (const auto& [source, late] : run.late) late_events += late.events;
}

double seconds_behind(const Result& result, const RunReach& run, double pulse_hz) {
  return seconds_between(std::max(result.pulses.end, run.pulses.begin), run.pulses.end, pulse_hz);
}

std::string why_out_of_date(const RunResults& results, const std::string& name, const RunReach& run,
                            double pulse_hz) {
  const Result& result = results.by_name.at(name);
  for (const auto& [id, use] : result.used) {
    if (use.is_partial) return fmt::format("it lacks the last counts of run {}, which it used", id);
  }
  if (results.overtaken.contains(name)) return results.overtaken.at(name);
  const double behind = seconds_behind(result, run, pulse_hz);
  const double whole = seconds_between(run.pulses.begin, run.pulses.end, pulse_hz);
  if (behind > (run.is_finished ? 0 : std::max(kLiveLagSeconds, kLiveLagPart * whole)))
    return fmt::format("it lacks the last {:.{}f} s of the run", behind, behind < 1 ? 2 : 1);
  if (!run.is_finished) return {};
  if (result.is_partial) return "it was made before the run's counts were final";
  return run.late_events > result.late_events ? "late events have come since" : "";
}

}  // namespace halvard
