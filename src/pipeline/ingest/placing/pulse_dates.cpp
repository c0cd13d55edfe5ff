#include "pipeline/ingest/placing/pulse_dates.hpp"

#include <algorithm>
#include <cmath>

#include "base/find_pulse.hpp"

namespace halvard::ingest {
namespace {

/// How much faster than their nominal rate pulses may come.
constexpr double kRateMargin = 1.01;

}  // namespace

void PulseDates::follow(const Record& record) {
  const auto add = [this](const PulseDate& date) {
    if (dates_.empty() || dates_.back().pulse < date.pulse) dates_.push_back(date);
  };
  if (era_of(record.closed) == era_) horizon_ = {id_of(record.closed)};
  has_ended_ = era_of(record.closed) > era_;
  if (record.windows.empty() || era_of(record.windows.front().begin) != era_) return;
  for (const PulseDate& date : record.dates) add(date);
  if (record.date_before_era) before_era_ = record.date_before_era;
  for (const ClockMeeting& meeting : record.meetings) add_meeting(meetings_, meeting);
  if (earlier_meetings_.empty() || earlier_meetings_.rbegin()->second != meetings_)
    earlier_meetings_[{id_of(record.windows.front().begin)}] = meetings_;
  for (const Window& window : record.windows) {
    const Pulse begin{id_of(window.begin)};
    is_whole_ = is_whole_ || begin == Pulse{};
    cuts_.push_back(begin);
    if (has_ended_) horizon_ = begin;
    // Releases up to 14da856 recorded no dates.
    for (const PulseInfo& info : window.pulses) add({{id_of(info.pulse)}, info.time_ns});
  }
}

void PulseDates::keep_last(size_t count) {
  while (dates_.size() > count && dates_[count].pulse < horizon_) {
    dates_.pop_front();
    is_whole_ = false;
    while (cuts_.size() > 1 && cuts_[1] <= dates_.front().pulse) cuts_.pop_front();
  }
  while (earlier_meetings_.size() > 1 && std::next(earlier_meetings_.begin())->first <= origin())
    earlier_meetings_.erase(earlier_meetings_.begin());
}

ClockMeetings PulseDates::meetings_for(Pulse near) const {
  ClockMeetings both = meetings_;
  const auto later = earlier_meetings_.upper_bound(near);
  if (later == earlier_meetings_.end()) return both;
  both.insert(both.end(), later->second.begin(), later->second.end());
  return both;
}

Pulse PulseDates::origin() const {
  const Pulse cut = cuts_.empty() ? horizon_ : cuts_.front();
  return dates_.empty() ? cut : std::min(cut, dates_.front().pulse);
}

Position PulseDates::at(Pulse pulse, bool is_sure) const {
  if (pulse >= horizon_) return {Position::kLater, horizon_, horizon_, is_sure};
  const auto after = std::ranges::upper_bound(cuts_, pulse);
  return {Position::kKnown, pulse, after == cuts_.begin() ? pulse : *std::prev(after), is_sure};
}

Position PulseDates::find(const ReadingTime& time, Bound bound) const {
  if (dates_.empty()) return at(horizon_, false);
  const auto [last, next, periods] = find_pulse(
      dates_, [&](const PulseDate& date) { return time.since(date, bound).ns; }, period_ns_);
  const auto is_sure = [&](const PulseDate* date) {
    return date == nullptr || time.since(*date, bound).is_sure;
  };
  // IDs may have jumped at either end of a stretch that was not declared. It is one window, unless
  // a command or a bare watermark has cut it.
  const auto among_skipped = [&, following = next](Pulse counted, bool sure) {
    Position position = at(counted, sure);
    if (following == nullptr || following->pulse <= counted) return position;
    const double ahead = std::max(
        std::ceil(-static_cast<double>(time.since(*following, bound).ns) / period_ns_), 1.0);
    if (bound == Bound::kLatest && ahead + 1 < static_cast<double>(following->pulse - counted)) {
      const Position beyond = at(following->pulse - static_cast<uint64_t>(ahead), sure);
      if (beyond.window != position.window) position = beyond;
    }
    position.last_skipped = following->pulse - 1;
    return position;
  };
  const auto dated = [&, &nearest = next != nullptr ? *next : *last](Position position) {
    if (bound == Bound::kEarliest && nearest.time_ns != 0)
      position.time_ns = time_after(nearest.time_ns, time.since(nearest, bound).ns);
    return position;
  };
  if (last == nullptr) {
    if (!is_whole_) return dated({Position::kEarlier, next->pulse, next->pulse, is_sure(next)});
    if (bound != Bound::kEarliest) return among_skipped({}, is_sure(next));
    if (!before_era_) return dated(at({}, true));
    const ReadingTime::Since since = time.since(*before_era_, bound);
    return dated(at({}, since.is_sure && static_cast<double>(since.ns) >= period_ns_));
  }
  Pulse pulse = last->pulse + (periods > 0 ? 1 : 0);
  if (next != nullptr) pulse = std::max(pulse, std::min(last->pulse + periods, next->pulse - 1));
  const bool sure = is_sure(last) && (bound == Bound::kEarliest || is_sure(next));
  Position position = dated(periods > 0 ? among_skipped(pulse, sure) : at(pulse, sure));
  if (bound == Bound::kLatest && next == nullptr) {
    position.counted_on =
        last->pulse + static_cast<uint64_t>(static_cast<double>(periods) * kRateMargin);
  }
  return position;
}

Pulse PulseDates::count_back(const ReadingTime& time, Bound bound) const {
  const double since_ns =
      dates_.empty() ? 0 : static_cast<double>(time.since(dates_.front(), bound).ns);
  const double pulses = 1 + std::max(-since_ns / period_ns_ * kRateMargin, 0.0);
  return origin() - static_cast<uint64_t>(std::min(pulses, static_cast<double>(origin().value)));
}

Duration PulseDates::shortfall(const ReadingTime& time) const {
  if (horizon_ == Pulse{}) return {};
  const auto date = std::ranges::lower_bound(dates_, horizon_ - 1, {}, &PulseDate::pulse);
  if (date == dates_.end()) return {};
  const int64_t needed_ns = date->pulse < horizon_ ? static_cast<int64_t>(period_ns_) + 1 : 0;
  return std::max(Duration(time_between(time.since(*date, Bound::kClosing).ns, needed_ns)), {});
}

bool PulseDates::keeps_pace() const {
  constexpr size_t kDates = 64;
  constexpr double kMostError = 0.25;
  if (dates_.size() < 2) return false;
  const PulseDate& first = dates_[dates_.size() - std::min(dates_.size(), kDates)];
  const PulseDate& last = dates_.back();
  const double due_ns = static_cast<double>(last.pulse - first.pulse) * period_ns_;
  const auto took_ns = static_cast<double>(time_between(first.earliest_ns, last.earliest_ns));
  return first.clock == last.clock && std::abs(took_ns - due_ns) <= kMostError * due_ns;
}

bool PulseDates::can_date(const ReadingTime& time) const {
  return dates_.empty() || time.is_related_to(dates_.back()) ||
         time.since(dates_.back(), Bound::kLatest).is_sure;
}

}  // namespace halvard::ingest
