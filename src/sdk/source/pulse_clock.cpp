#include "sdk/source/pulse_clock.hpp"

#include <algorithm>
#include <cmath>

namespace halvard::source {
namespace {

/// The pace of ticks is judged over spans of at least this.
constexpr Duration kSteadySpan = 500ms;
/// Ticks whose least lateness falls by more than this are working off a backlog.
constexpr Duration kLeastGain = 15ms;
/// Ticks that come in bunches are no backlog once they have gained nothing for so many spans.
constexpr size_t kBunchedSpans = 4;
/// The same for ticks that timing's times and this host's clock agree to be late.
constexpr size_t kAgreedSpans = 10;
/// And for such ticks that come ever later.
constexpr size_t kMostLosingSpans = 120;
/// Timing that has gained ever since it was first heard, for so many spans, simply runs fast.
constexpr size_t kMostDoubtedSpans = 20;
/// By how much the delay of ticks may vary without being a silence or a burst.
constexpr Duration kTickJitter = 150ms;
/// So many silences in a row are the pace of a timing system that is slower than described.
constexpr size_t kUsualSilences = 3;
/// How far the true rate of pulses may be from the described one.
constexpr double kRateError = 0.02;
/// Two clocks that nobody sets drift apart by less than one part in so many.
constexpr int kDriftParts = 1000;
/// Keeps sums of durations from overflowing after a leap of IDs or a wild time.
constexpr Duration kLongestSpan = std::chrono::years(50);

Duration time_between(int64_t earlier_ns, int64_t later_ns) {
  Duration::rep between = 0;
  if (__builtin_sub_overflow(later_ns, earlier_ns, &between)) return kLongestSpan;
  return std::clamp(Duration(between), -kLongestSpan, kLongestSpan);
}

}  // namespace

bool PulseClock::hear(const Tick& tick, Instant now, int64_t wall_ns) {
  const Instant came_at = now - Duration(tick.age_ns);
  Mark mark{tick.closed, came_at - Duration(tick.delay_ns), tick.time_ns, tick.next <= tick.closed};
  if (tick.period_ns <= 0 || tick.closed < latest_.closed) return false;
  if (!marks_.empty() && tick.closed == latest_.closed && mark.idle == marks_.back().idle) {
    return false;
  }
  const Instant heard_at = mark.at;
  const Duration expected_gap = length_of(latest_.next - latest_.closed);
  const Duration old = time_between(tick.time_ns, wall_ns - (now - heard_at).count());
  const auto is_small = [this](Duration error) {
    return std::chrono::abs(error) <= period() + kTickJitter;
  };
  latest_ = tick;
  if (!trusted_) remember(tick);
  const bool begins = marks_.empty() || (idle() && !follows_late_idleness(came_at));
  came_at_ = came_at;
  if (begins) {
    pace_ = {came_at};
    run_ = {};
  } else {
    note_gain(date_after(marks_.back(), mark));
    keep_pace(mark, heard_at, expected_gap, is_small(old - (heard_at - mark.at)));
  }
  heard_at_ = heard_at;
  missed_ticks_ = false;
  if (!trusted_) {
    marks_.clear();
    const Duration age(tick.age_ns);
    const bool in_long_window = age >= kSteadySpan && age < length_of(tick.next - tick.closed);
    trusted_ = mark.idle || is_small(old) || in_long_window;
  }
  marks_.push_back(mark);
  return true;
}

bool PulseClock::follows_late_idleness(Instant came_at) const {
  return idle() && marks_.back().time_ns != 0 &&
         came_at_ - marks_.back().at > period() + kTickJitter && came_at - came_at_ <= kTickJitter;
}

void PulseClock::remember(const Tick& tick) {
  if (tick.time_ns <= 0 || tick.closed == Pulse{}) return;
  const PulseTime last{tick.closed - 1, tick.time_ns};
  if (!history_.empty() && last.pulse <= history_.back().pulse) return;
  if (!history_.empty() && last.time_ns < history_.back().time_ns) return history_.clear();
  history_.push_back(last);
}

Duration PulseClock::length_of(uint64_t pulses) const {
  if (latest_.period_ns <= 0) return {};
  return period() * static_cast<int64_t>(std::min<uint64_t>(pulses, kLongestSpan / period()));
}

Duration PulseClock::date_after(const Mark& last, Mark& mark) const {
  Duration step = length_of(mark.pulse - last.pulse);
  if (last.time_ns != 0 && mark.time_ns == 0) {
    if (__builtin_add_overflow(last.time_ns, step.count(), &mark.time_ns)) mark.time_ns = 0;
  } else if (last.time_ns != 0 && time_between(last.time_ns, mark.time_ns) >= period() / 2) {
    const Duration told = time_between(last.time_ns, mark.time_ns);
    // The pulses took just the time that has passed here, so timing's clock was set back.
    const Duration short_by = step - told;
    const bool set_back =
        (missed_ticks_ || short_by <= 2 * kTickJitter) &&
        std::chrono::abs(last.at + step - mark.at) <= std::min(short_by / 2, kTickJitter);
    if (!set_back) step = told;
  }
  mark.at = std::min(mark.at, last.at + step);
  // A date that is not trusted may be too late, and its mark is not kept.
  if (trusted_ || !mark.idle) mark.at = std::max(mark.at, last.at);
  return last.at + step - mark.at;
}

void PulseClock::note_gain(Duration gain) {
  for (Duration* lateness :
       {&pace_.first_lateness, &pace_.least_lateness, &run_.first_lateness, &run_.least_lateness}) {
    *lateness = std::min(*lateness + gain, kLongestSpan);
  }
}

void PulseClock::keep_pace(Mark& mark, Instant heard_at, Duration expected_gap, bool times_agree) {
  const Duration lateness = heard_at - mark.at;
  silences_ = heard_at - heard_at_ > expected_gap + kTickJitter ? silences_ + 1 : 0;
  pace_.broken = pace_.broken || (silences_ > 0 && silences_ < kUsualSilences);
  pace_.least_lateness = std::min(pace_.least_lateness, lateness);
  if (came_at_ - pace_.since < kSteadySpan) return;

  const std::optional<Duration> error = end_span(times_agree);
  if (error || (!trusted_ && ++doubted_spans_ >= kMostDoubtedSpans)) {
    mark.at += std::max(error.value_or(Duration{}), Duration{});
    run_ = {};
    if (!trusted_) marks_.clear();
    trusted_ = true;
  }
  pace_ = {came_at_, heard_at - mark.at, heard_at - mark.at};
}

std::optional<Duration> PulseClock::end_span(bool times_agree) {
  const Duration least = pace_.least_lateness;
  const bool is_backlog = times_agree && least > kLeastGain;
  // A wrong clock is off by a steady amount. Timing that never stops losing simply runs slow.
  backlog_spans_ = is_backlog ? backlog_spans_ + 1 : 0;
  const bool loses =
      is_backlog && backlog_spans_ < kMostLosingSpans && least > run_.first_lateness + kLeastGain;
  if (run_.spans == 0 || loses || least < run_.first_lateness - kLeastGain)
    run_ = {0, least, least};
  ++run_.spans;
  run_.least_lateness = std::min(run_.least_lateness, least);
  if (!is_backlog && !pace_.broken && least >= pace_.first_lateness - kLeastGain) return least;
  if (run_.spans < (is_backlog ? kAgreedSpans : kBunchedSpans)) return std::nullopt;
  return run_.least_lateness;
}

void PulseClock::doubt() {
  trusted_ = false;
  doubted_spans_ = 0;
}

void PulseClock::forget_before(Pulse pulse) {
  while (marks_.size() > 1 && marks_[1].pulse < pulse) marks_.pop_front();
}

std::optional<Instant> PulseClock::window_end() const {
  if (marks_.empty() || marks_.back().idle) return std::nullopt;
  return marks_.back().at + length_of(latest_.next - latest_.closed);
}

bool PulseClock::covers(Instant moment) const {
  return trusted_ && !marks_.empty() && moment < window_end().value_or(Instant::max());
}

int64_t PulseClock::time_before(const Tick& later, Pulse closed) const {
  // An idle tick may have no time of its own.
  const int64_t last_ns = idle() ? marks_.back().time_ns : latest_.time_ns;
  if (last_ns <= 0 || later.time_ns <= last_ns) return 0;
  // A time that has not moved would be taken for a wrong one, though a jump takes none.
  const Duration step = time_between(last_ns, later.time_ns);
  const Duration least = std::min(step, period() / 2);
  return last_ns + std::max(step - length_of(later.closed - closed), least).count();
}

std::optional<Pulse> PulseClock::recalled(Instant moment, const Mark* last,
                                          const Mark& next) const {
  if (history_.empty() || next.time_ns <= 0) return std::nullopt;
  if (last != nullptr && last->time_ns != 0 && !last->idle) {
    // Timing's clock was set forward meanwhile, which would look like a stop.
    const Duration span = next.at - last->at;
    if (time_between(last->time_ns, next.time_ns) > span + span / kDriftParts + kTickJitter) {
      return std::nullopt;
    }
  }
  // A mark's time is that of the pulse before its own.
  const int64_t time_ns = next.time_ns - (next.at - moment).count();
  const auto after = std::ranges::upper_bound(history_, time_ns, {}, [this](const PulseTime& one) {
    return one.time_ns - period().count();
  });
  if (after == history_.end()) {
    if (history_.back().pulse + 1 < next.pulse) return std::nullopt;
    return next.pulse - 1;
  }
  if (after == history_.begin()) {
    const uint64_t earlier = (time_between(time_ns, after->time_ns) - Duration(1)) / period();
    return after->pulse - std::min(earlier, after->pulse.value);
  }
  const PulseTime& from = *std::prev(after);
  const uint64_t pulses = (time_between(from.time_ns, time_ns) + period()) / period();
  // During a stop, timing stands at the pulse that is to come.
  return std::min(from.pulse + pulses, after->pulse);
}

Pulse PulseClock::pulse_at(Instant moment) const {
  if (marks_.empty()) return {};
  const auto next = std::ranges::upper_bound(marks_, moment, {}, &Mark::at);
  if (next != marks_.end()) {
    const Mark* const last = next == marks_.begin() ? nullptr : &*std::prev(next);
    if (const std::optional<Pulse> pulse = recalled(moment, last, *next)) return *pulse;
  }
  if (next == marks_.begin()) {
    const uint64_t earlier = (next->at - moment + period() - Duration(1)) / period();
    return next->pulse - std::min(earlier, next->pulse.value);
  }
  const Mark& mark = *std::prev(next);
  if (mark.idle) return mark.pulse;
  double pulses = to_seconds(moment - mark.at) / to_seconds(period());
  if (next == marks_.end()) {
    return std::min(mark.pulse + static_cast<uint64_t>(pulses), latest_.next - 1);
  }
  if (next->pulse == mark.pulse) return mark.pulse;
  // Ticks are missed while the source has no ingest, and a slightly wrong rate would add up.
  const double rate =
      to_seconds(length_of(next->pulse - mark.pulse)) / to_seconds(next->at - mark.at);
  if (std::abs(rate - 1) < kRateError) pulses *= rate;
  return std::min(mark.pulse + static_cast<uint64_t>(pulses), next->pulse - 1);
}

}  // namespace halvard::source
