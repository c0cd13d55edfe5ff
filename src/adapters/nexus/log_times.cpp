#include "adapters/nexus/log_times.hpp"

#include <algorithm>
#include <cmath>
#include <limits>
#include <map>
#include <span>

namespace halvard::nexus {
namespace {

/// Two clocks count as one if they differ by no more than this many seconds.
constexpr double kSameClock = 1;

struct Wish {
  /// Its pulse's time on the sensor's clock.
  double expected = 0;
  std::optional<double> time;
};

/// A time that is stated again in a later pulse tells when the value was first read, and not when
/// it came back into force.
std::vector<PointTime> without_restated(std::vector<PointTime> points) {
  const PointTime* last = nullptr;
  for (PointTime& point : points) {
    if (last != nullptr && point.stated == last->stated && point.pulse > last->pulse)
      point.stated.reset();
    if (point.stated) last = &point;
  }
  return points;
}

/// How far the sensor's clock is behind timing's, if most pulses with a stated time agree on that.
double lag_of(const std::vector<PointTime>& points) {
  std::map<Pulse, double> by_pulse;
  for (const PointTime& point : points) {
    if (point.stated) by_pulse[point.pulse] = point.of_pulse - *point.stated;
  }
  std::vector<double> lags;
  lags.reserve(by_pulse.size());
  for (const auto& [pulse, lag] : by_pulse) lags.push_back(lag);
  if (lags.size() < 2) return 0;
  std::ranges::sort(lags);
  const double median = lags[lags.size() / 2];
  const auto agreeing = std::ranges::count_if(
      lags, [median](double lag) { return std::abs(lag - median) <= kSameClock; });
  return std::abs(median) > kSameClock && 2 * agreeing > std::ssize(lags) ? median : 0;
}

/// A pulse's time is only roughly a reading's, so it gives way to stated times that agree with
/// their own pulses'.
void yield_to_stated(const std::vector<PointTime>& points, std::vector<Wish>& wishes) {
  for (const double direction : {1, -1}) {
    std::optional<double> bound;
    for (size_t step = 0; step < wishes.size(); ++step) {
      const size_t at = direction > 0 ? step : wishes.size() - 1 - step;
      auto& [expected, time] = wishes[at];
      if (!time) continue;
      if (points[at].stated) {
        if (std::abs(*time - expected) <= kSameClock) bound = time;
      } else if (bound && direction * (*bound - *time) > 0 &&
                 std::abs(*bound - expected) <= kSameClock) {
        time = bound;
      }
    }
  }
}

std::vector<Wish> wishes_of(const std::vector<PointTime>& points) {
  const double lag = lag_of(points);
  std::vector<Wish> wishes;
  wishes.reserve(points.size());
  for (auto point = points.begin(); point != points.end();) {
    const auto end =
        std::ranges::upper_bound(point, points.end(), point->pulse, {}, &PointTime::pulse);
    // A pulse may have lasted for hours, so its time is no match for a stated one within it.
    const bool any_stated =
        std::any_of(point, end, [](const PointTime& one) { return one.stated.has_value(); });
    for (; point != end; ++point) {
      const double expected = point->of_pulse - lag;
      wishes.push_back({expected, any_stated ? point->stated : expected});
    }
  }
  yield_to_stated(points, wishes);
  return wishes;
}

/// The positions, in order, of the longest series of wishes that never falls. Of several, it is
/// the one that is nearest to the expected times.
std::vector<size_t> longest_series(std::span<const Wish> wishes) {
  struct Series {
    /// Its length, and the negative of its distance.
    std::pair<size_t, double> worth;
    std::optional<size_t> last;
  };
  // By their last time. Each is worth more than all that end earlier.
  std::map<double, Series> best;
  std::vector<std::optional<size_t>> before(wishes.size());
  for (size_t at = 0; at < wishes.size(); ++at) {
    const auto& [expected, time] = wishes[at];
    if (!time) continue;
    auto later = best.upper_bound(*time);
    const Series base = later == best.begin() ? Series{} : std::prev(later)->second;
    const Series longer{{base.worth.first + 1, base.worth.second - std::abs(*time - expected)}, at};
    before[at] = base.last;
    while (later != best.end() && later->second.worth <= longer.worth) later = best.erase(later);
    best[*time] = longer;
  }
  std::vector<size_t> series;
  if (best.empty()) return series;
  for (auto at = best.rbegin()->second.last; at; at = before[*at]) series.push_back(*at);
  std::ranges::reverse(series);
  return series;
}

void add_times(std::span<const Wish> wishes, std::vector<double>& times) {
  constexpr double kNever = std::numeric_limits<double>::infinity();
  double least = -kNever;
  size_t at = 0;
  const auto fill_before = [&](size_t end, double most) {
    for (; at < end; ++at) times.push_back(std::clamp(wishes[at].expected, least, most));
  };
  for (const size_t granted : longest_series(wishes)) {
    const double time = wishes[granted].time.value_or(0);
    fill_before(granted, time);
    times.push_back(least = time);
    ++at;
  }
  fill_before(wishes.size(), kNever);
}

}  // namespace

std::vector<double> log_times(const std::vector<PointTime>& points) {
  const std::vector<Wish> wishes = wishes_of(without_restated(points));
  std::vector<double> times;
  for (auto begin = wishes.begin(); begin != wishes.end();) {
    const auto end = std::ranges::is_sorted_until(begin, wishes.end(), {}, &Wish::expected);
    add_times({begin, end}, times);
    begin = end;
  }
  return times;
}

}  // namespace halvard::nexus
