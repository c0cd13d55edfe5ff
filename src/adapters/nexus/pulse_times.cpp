#include "adapters/nexus/pulse_times.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <span>

#include "adapters/nexus/times.hpp"

namespace halvard::nexus {
namespace {

/// With fewer pulses than this, none can be called wild.
constexpr size_t kFewestPulses = 10;
/// A rate that is rounded to three digits is off by up to 0.5%.
constexpr double kRateTolerance = 0.006;

std::vector<double> steps_of(const std::vector<int64_t>& pulses) {
  std::vector<double> steps;
  for (size_t next = 1; next < pulses.size(); ++next)
    steps.push_back(static_cast<double>(pulses[next] - pulses[next - 1]));
  return steps;
}

/// The mean of the steps that are near `typical`, so that gaps and jitter both drop out.
double mean_step(std::vector<double> steps, double typical) {
  std::erase_if(steps, [&](double step) { return std::abs(step - typical) > typical / 4; });
  return std::reduce(steps.begin(), steps.end()) / static_cast<double>(steps.size());
}

/// The pulses without the wild ones, which are at most one and a hundredth at each end.
std::span<const int64_t> without_wild_ends(std::span<const int64_t> pulses) {
  size_t first = 1 + pulses.size() / 100;
  size_t last = pulses.size() - 1 - first;
  const int64_t length = pulses[last] - pulses[first];
  while (first > 0 && pulses[first] - pulses[first - 1] <= length) --first;
  while (last + 1 < pulses.size() && pulses[last + 1] - pulses[last] <= length) ++last;
  return pulses.subspan(first, last - first + 1);
}

/// Whether a list has this time just where the two beside it leave room for one other pulse.
bool is_out_of_place(const std::vector<std::vector<int64_t>*>& lists, int64_t time,
                     int64_t period) {
  return std::ranges::any_of(lists, [&](const std::vector<int64_t>* list) {
    const auto at = std::ranges::find(*list, time);
    return at != list->begin() && list->end() - at > 1 && (time < at[-1] || time > at[1]) &&
           std::abs(at[1] - at[-1] - 2 * period) < period / 2;
  });
}

}  // namespace

std::vector<int64_t> distinct_pulses(const std::vector<std::vector<int64_t>*>& lists,
                                     int64_t same_ns) {
  std::vector<int64_t> all;
  for (const std::vector<int64_t>* list : lists) {
    if (list == lists[0] || *list != *lists[0]) all.insert(all.end(), list->begin(), list->end());
  }
  std::erase(all, kBadTime);
  std::ranges::sort(all);
  std::vector<int64_t> pulses;
  for (const int64_t time : all) {
    if (pulses.empty() || time - pulses.back() > same_ns) pulses.push_back(time);
  }
  return pulses;
}

double typical_period(const std::vector<int64_t>& pulses) {
  std::vector<double> steps = steps_of(pulses);
  if (steps.empty()) return 0;
  std::ranges::sort(steps);
  // Where most pulses are empty and not listed, the period is among the shortest steps.
  const double median = steps[(steps.size() - 1) / 2];
  for (const double typical : {median, steps[steps.size() / 4], steps[steps.size() / 50]}) {
    const double period = mean_step(steps, typical);
    const auto whole = std::ranges::count_if(steps, [&](double step) {
      return step > period / 2 && std::abs(std::remainder(step, period)) < period / 10;
    });
    if (static_cast<size_t>(whole) * 20 >= steps.size() * 19) return period;
  }
  return mean_step(steps, median);
}

bool are_one_rate(double one, double other) {
  return std::abs(one - other) <= kRateTolerance * other;
}

Beat beat_of(const std::vector<int64_t>& pulses, double period_ns, int64_t grain_ns) {
  std::vector<double> steps = steps_of(pulses);
  const double jitter_ns = period_ns / 4 + static_cast<double>(grain_ns);
  Beat beat{.period_ns = period_ns};
  // How many periods a step is, or 0 if it is no whole number of them.
  const auto periods_in = [&](double step) {
    const double periods = std::round(step / beat.period_ns);
    return periods == 1 || std::abs(step - periods * beat.period_ns) <= jitter_ns ? periods : 0;
  };
  // Short steps measure the period well enough to count the longer ones by.
  double measured = 0;
  for (const double longest : {4, 64, 1024}) {
    double sum_ns = 0;
    measured = 0;
    for (const double step : steps) {
      const double periods = periods_in(step);
      if (periods == 0 || periods > longest) continue;
      sum_ns += step;
      measured += periods;
    }
    if (measured >= longest) beat.period_ns = sum_ns / measured;
    const double drift_ns = std::abs(sum_ns - measured * period_ns);
    if (longest > 64 && drift_ns > kRateTolerance * measured * period_ns + jitter_ns) return beat;
  }
  const auto judge = [&](size_t leniency) {
    size_t odd = 0;
    uint64_t stride = 0;
    for (const double step : steps) {
      const auto periods = static_cast<uint64_t>(periods_in(step));
      odd += periods == 0 ? 1 : 0;
      stride = std::gcd(stride, periods);
    }
    beat.is_kept = odd <= (steps.size() + leniency) / 20;
    if (steps.size() >= kFewestPulses) beat.stride = std::max<uint64_t>(stride, 1);
  };
  judge(kFewestPulses);
  if (beat.is_kept) return beat;
  // A drifting rate takes long steps off any steady beat, so only the short ones can tell.
  std::erase_if(steps, [&](double step) { return step * kRateTolerance > period_ns / 4; });
  if (steps.size() >= kFewestPulses) judge(0);
  return beat;
}

size_t mend_wild_times(const std::vector<std::vector<int64_t>*>& lists) {
  size_t times = 0;
  size_t impossible = 0;
  for (const std::vector<int64_t>* list : lists) {
    times += list->size();
    impossible += std::ranges::count(*list, kBadTime);
  }
  const std::vector<int64_t> pulses = distinct_pulses(lists);
  if (impossible * 2 >= times || pulses.size() < kFewestPulses) return 0;
  std::span<const int64_t> sound = without_wild_ends(pulses);
  const int64_t period = std::llround(typical_period({sound.begin(), sound.end()}));
  const auto is_stray = [&](int64_t end, int64_t nearest) {
    return std::abs(end - nearest) > 2 * period && is_out_of_place(lists, end, period);
  };
  if (is_stray(sound.front(), sound[1])) sound = sound.subspan(1);
  if (is_stray(sound.back(), sound.end()[-2])) sound = sound.first(sound.size() - 1);
  const auto is_sound = [&](int64_t time) {
    return time >= sound.front() && time <= sound.back() + kSamePulseNs;
  };
  size_t mended = 0;
  for (std::vector<int64_t>* list : lists) {
    if (std::ranges::none_of(*list, is_sound)) continue;
    for (auto wild = std::ranges::find_if_not(*list, is_sound); wild != list->end();) {
      const auto next = std::find_if(wild, list->end(), is_sound);
      for (; wild != next; ++wild, ++mended) {
        *wild = wild == list->begin() ? *next - period * (next - wild) : wild[-1] + period;
        if (next != list->end() && *wild > *next - period / 2) *wild = *next;
      }
      wild = std::find_if_not(next, list->end(), is_sound);
    }
  }
  return mended;
}

bool lie_in_periods(const std::vector<int64_t>& times, const std::vector<int64_t>& pulses,
                    int64_t period_ns) {
  return std::ranges::equal(times, pulses, [&](int64_t time, int64_t pulse) {
    return time != kBadTime && pulse != kBadTime && time >= pulse - kSamePulseNs &&
           time < pulse + period_ns - kSamePulseNs;
  });
}

std::optional<int64_t> steady_shift(const std::vector<int64_t>& times,
                                    const std::vector<int64_t>& others, int64_t same_ns) {
  if (times.empty() || times.size() != others.size()) return std::nullopt;
  std::vector<int64_t> shifts;
  for (size_t at = 0; at < times.size(); ++at) {
    if (times[at] == kBadTime || others[at] == kBadTime) return std::nullopt;
    shifts.push_back(times[at] - others[at]);
  }
  const auto [least, most] = std::ranges::minmax(shifts);
  const int64_t shift = least + (most - least) / 2;
  if (most - least > same_ns || std::abs(shift) <= same_ns) return std::nullopt;
  return shift;
}

}  // namespace halvard::nexus
