#include "pipeline/ingest/placing/reading_time.hpp"

#include <algorithm>
#include <cstdlib>

#include "base/find_pulse.hpp"
#include "pipeline/ingest/timeline/timing_view.hpp"

namespace halvard::ingest {

ReadingTime::ReadingTime(const Moment& moment, bool shares_clock, const ClockMeetings& meetings)
    : shares_clock_(shares_clock) {
  const int64_t leeway_ns = std::max<int64_t>(moment.leeway_ns, 0);
  wall_ = {0, time_after(moment.wall_ns, -leeway_ns), moment.wall_ns};
  if (moment.clock == 0) return;
  spans_ = {{moment.clock, time_after(moment.steady_ns, -leeway_ns), moment.steady_ns}};
  bool has_narrowed = true;
  for (size_t round = 0; has_narrowed && round < meetings.size(); ++round) {
    has_narrowed = false;
    for (const ClockMeeting& meeting : meetings) {
      has_met_ = has_met_ || meeting.source == moment.clock || meeting.ingest == moment.clock;
      const Span source{meeting.source, meeting.asked_ns, meeting.answered_ns};
      const Span ingest{meeting.ingest, meeting.told_ns, meeting.told_ns};
      if (carry(source, ingest) || carry(ingest, source)) has_narrowed = true;
    }
  }
}

const ReadingTime::Span* ReadingTime::find(ClockName clock) const {
  const auto found = std::ranges::find(spans_, clock, &Span::clock);
  return found == spans_.end() ? nullptr : &*found;
}

std::optional<int64_t> ReadingTime::latest_on(ClockName clock) const {
  const Span* const span = find(clock);
  return span == nullptr ? std::nullopt : std::optional(span->last_ns);
}

bool ReadingTime::carry(const Span& here, const Span& there) {
  const Span* const from = find(here.clock);
  if (from == nullptr || there.clock == 0 || there.clock == here.clock) return false;
  const int64_t least_ns = time_between(here.last_ns, from->first_ns);
  const int64_t most_ns = time_between(here.first_ns, from->last_ns);
  const int64_t lead_ns = from->lead_ns.value_or(0);
  const int64_t drift_ns = std::max(std::abs(time_between(lead_ns, least_ns)),
                                    std::abs(time_between(lead_ns, most_ns))) /
                           kDriftParts;
  const Span span{there.clock, time_after(time_after(there.first_ns, least_ns), -drift_ns),
                  time_after(time_after(there.last_ns, most_ns), drift_ns),
                  from->lead_ns.value_or(most_ns)};
  const auto old = std::ranges::find(spans_, there.clock, &Span::clock);
  if (old == spans_.end()) {
    spans_.push_back(span);
    return true;
  }
  if (time_between(span.first_ns, span.last_ns) >= time_between(old->first_ns, old->last_ns)) {
    return false;
  }
  *old = span;
  return true;
}

ReadingTime::Since ReadingTime::since(const PulseDate& date, Bound bound) const {
  const auto end_of = [bound](const Span& span) {
    return bound == Bound::kLatest ? span.last_ns : span.first_ns;
  };
  const int64_t by_wall_ns = time_between(date.time_ns, end_of(wall_));
  const bool shares = shares_clock_ && date.time_ns != 0;
  const Span* const span = find(date.clock);
  if (span == nullptr) {
    // Windows must not wait for a clock that nobody vouches for.
    return {shares || bound != Bound::kClosing ? by_wall_ns : INT64_MAX, shares};
  }
  const int64_t least_ns =
      time_between(time_after(date.earliest_ns, date.spread_ns), span->first_ns);
  const int64_t most_ns = time_between(date.earliest_ns, span->last_ns);
  // A shared clock that has gone far wrong would hold every window up for as long.
  const bool is_belied =
      time_between(by_wall_ns, least_ns) > kTimingSilence.count() ||
      (date.is_bounded && time_between(most_ns, by_wall_ns) > kTimingSilence.count());
  if (shares && !is_belied) return {by_wall_ns, true};
  if (bound != Bound::kLatest) return {least_ns, true};
  return {most_ns, date.is_bounded && !shares};
}

}  // namespace halvard::ingest
