#include "pipeline/ingest/timeline/dating.hpp"

#include <algorithm>
#include <cstdlib>

#include "base/find_pulse.hpp"
#include "pipeline/ingest/timeline/timing_view.hpp"

namespace halvard::ingest {
namespace {

/// By how much a prompt program, or a steady beam, may miss its time.
constexpr Duration kGivingSlack = 5ms;

auto first_date_from(std::vector<PulseDate>& dates, Pulse pulse) {
  return std::ranges::lower_bound(dates, pulse, {}, &PulseDate::pulse);
}

class Dater {
 public:
  Dater(DatingState& state, const Moment& given, double pulse_hz)
      : state_(state), given_(given), pulse_hz_(pulse_hz), period_ns_(length_ns(1)) {}

  void date_declared(std::vector<PulseInfo> pulses) {
    std::ranges::sort(pulses, {}, &PulseInfo::pulse);
    // The batch's moment is its last pulse's, and a steady beam carries that back to the others.
    std::vector<int64_t> given_ns(pulses.size(), given_.steady_ns);
    for (size_t at = pulses.size(); at-- > 1;) {
      given_ns[at - 1] = time_after(given_ns[at], -steady_step(pulses[at - 1], pulses[at]));
    }
    for (size_t at = 0; at < pulses.size(); ++at) date(pulses[at], given_ns[at]);
  }

  /// A skipped ID has no time. If IDs have kept pace with the clock, it is counted to.
  void date_skipped(Pulse pulse) {
    const auto known = first_date_from(state_.dates, pulse);
    if (known != state_.dates.end() && known->pulse == pulse) return;
    PulseDate date = guess({pulse}, given_.steady_ns);
    if (const PulseDate& last = state_.last; last.clock == given_.clock && last.pulse < pulse) {
      const int64_t step_ns = length_ns(pulse - last.pulse);
      if (agree(time_after(state_.last_due_ns, step_ns), given_.steady_ns)) {
        date = last;
        date.pulse = pulse;
        if (date.time_ns != 0) date.time_ns = time_after(date.time_ns, step_ns);
        date.earliest_ns = time_after(date.earliest_ns, step_ns);
      }
    }
    state_.dates.insert(known, date);
  }

 private:
  int64_t length_ns(uint64_t pulses) const {
    return static_cast<int64_t>(std::min(1e9 * static_cast<double>(pulses) / pulse_hz_, 1e18));
  }

  bool agree(int64_t one_ns, int64_t other_ns) const {
    return std::abs(time_between(one_ns, other_ns)) <= period_ns_ + kGivingSlack.count();
  }

  /// The time from one pulse to a later one, or 0 unless their IDs bear it out.
  template <class Earlier>
  int64_t steady_step(const Earlier& earlier, const PulseInfo& later) const {
    if (earlier.time_ns == 0 || later.pulse <= earlier.pulse) return 0;
    const int64_t step_ns = time_between(earlier.time_ns, later.time_ns);
    const int64_t error_ns = time_between(length_ns(later.pulse - earlier.pulse), step_ns);
    return std::abs(error_ns) <= kGivingSlack.count() ? std::max<int64_t>(step_ns, 0) : 0;
  }

  /// As if it was given the moment that it ended.
  PulseDate guess(const PulseInfo& info, int64_t due_ns) const {
    return {info.pulse, info.time_ns, given_.clock, time_after(due_ns, -period_ns_), period_ns_};
  }

  /// Pulses without times that come late, and then faster than the beam, are a backlog. So the
  /// guess reaches back to the beam's pace. That moves where readings are listed, and no bound.
  void allow_for_backlog(PulseDate& date, int64_t due_ns) const {
    const PulseDate& last = state_.last;
    const int64_t step_ns = length_ns(date.pulse - last.pulse);
    const int64_t paced_ns = time_after(last.earliest_ns, step_ns);
    const bool was_late = last.spread_ns > period_ns_;
    const bool gains = time_between(state_.last_due_ns, due_ns) < step_ns - step_ns / kDriftParts;
    if (was_late ? !gains : agree(paced_ns, date.earliest_ns)) return;
    date.earliest_ns = std::min(date.earliest_ns, paced_ns);
    date.spread_ns = time_between(date.earliest_ns, due_ns);
  }

  void date(const PulseInfo& info, int64_t given_ns) {
    const int64_t own_ns = time_after(given_.steady_ns, time_between(given_.wall_ns, info.time_ns));
    const auto is_near = [&](int64_t due_ns) {
      return std::abs(time_between(own_ns, due_ns)) <= kClockTolerance.count();
    };
    // The pulse before bounds this one on both sides. So one prompt pulse shows a backlog after it
    // to be late, and a clock that is then set to be wrong.
    const PulseDate& last = state_.last;
    const bool follows = last.clock == given_.clock && last.pulse < info.pulse;
    const int64_t step_ns = follows ? steady_step(last, info) : 0;
    const int64_t drift_ns = step_ns / kDriftParts;
    const int64_t ceiling_ns = time_after(state_.last_due_ns, step_ns + drift_ns);
    const int64_t due_ns =
        step_ns > 0 && is_near(ceiling_ns) ? std::min(given_ns, ceiling_ns) : given_ns;
    const int64_t floor_ns =
        follows && last.is_bounded
            ? std::min(time_after(last.earliest_ns, step_ns > 0 ? step_ns - drift_ns : period_ns_),
                       due_ns)
            : INT64_MIN;

    PulseDate date = guess(info, due_ns);
    const auto bound = [&date](int64_t earliest_ns, int64_t latest_ns) {
      date.earliest_ns = earliest_ns;
      date.spread_ns = time_between(earliest_ns, latest_ns);
      date.is_bounded = true;
    };
    if (info.time_ns != 0 && agree(own_ns, due_ns)) {
      bound(std::min(own_ns, due_ns), std::min(own_ns, due_ns));
    } else if (own_ns < due_ns && is_near(due_ns)) {
      bound(std::max(own_ns, floor_ns), due_ns);
    } else if (agree(floor_ns, due_ns)) {
      bound(floor_ns, due_ns);
    } else if (info.time_ns == 0 && follows) {
      allow_for_backlog(date, due_ns);
    }
    state_.last = date;
    state_.last_due_ns = due_ns;
    state_.dates.insert(first_date_from(state_.dates, info.pulse), date);
  }

  DatingState& state_;
  Moment given_;
  double pulse_hz_;
  int64_t period_ns_;
};

}  // namespace

void date_pulses(DatingState& state, const Batch& batch, Pulse closed, double pulse_hz) {
  Dater dater(state, batch.taken.value_or(Moment{}), pulse_hz);
  dater.date_declared(batch.pulses);
  if (batch.closed > closed) dater.date_skipped(batch.closed - 1);
}

void record_dates(DatingState& state, Pulse closed, Record& record) {
  std::vector<PulseDate>& dates = state.dates;
  record.dates.assign(dates.begin(), first_date_from(dates, closed));
  if (record.windows.front().begin == Pulse{}) record.date_before_era = state.before_era;
  const auto uncut = first_date_from(dates, record.closed);
  if (uncut != dates.begin()) dates.erase(dates.begin(), std::prev(uncut));
}

DatingState dating_after(const DatingState& ended) {
  return {.before_era = ended.dates.empty() ? ended.before_era : ended.dates.back()};
}

}  // namespace halvard::ingest
