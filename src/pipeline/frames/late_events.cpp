#include "pipeline/frames/late_events.hpp"

namespace halvard {
namespace {

/// Past this, the last range grows to cover what lies between.
constexpr size_t kMaxLateRanges = 16;

}  // namespace

bool LateEvents::add_to(RunSummary& run) const {
  uint64_t events = 0;
  const Pulse end = run.plan.end.value_or(Pulse::max());
  for (auto its = by_pulse.lower_bound(run.plan.begin); its != by_pulse.end() && its->first < end;
       ++its) {
    events += its->second;
  }
  if (events == 0) return false;
  LateTally& tally = run.late[source];
  if (!tally.came_in.empty() && tally.came_in.back().end >= window.end) return false;
  tally.events += events;
  const bool full = tally.came_in.size() >= kMaxLateRanges;
  add_range(tally.came_in, {full ? tally.came_in.back().end : window.begin, window.end});
  return true;
}

}  // namespace halvard
