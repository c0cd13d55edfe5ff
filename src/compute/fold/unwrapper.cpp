#include "compute/fold/unwrapper.hpp"

#include <algorithm>
#include <cmath>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "compute/fold/unwrapper.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace halvard::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

/// Applies the rule up to the end of the last vector. Returns the least and the greatest lag.
PixelRange unwrap_all(const UnwrapRule& given, const int32_t* tofs_ns, size_t count,
                      UnwrappedEvents& events) {
  const UnwrapRule rule = given;
  const hn::CappedTag<double, kEventLanes> tag;
  const hn::Rebind<int32_t, decltype(tag)> whole;
  const hn::Rebind<float, decltype(tag)> single;
  const auto none = hn::Set(tag, Unwrapped::kTooOld);
  const auto frame = hn::Set(tag, rule.frame_ns);
  const auto delay = hn::Set(tag, rule.delay_ns);
  auto least = none;
  auto most = hn::Zero(tag);
  for (size_t at = 0; at < count; at += hn::Lanes(tag)) {
    const auto tof = hn::PromoteTo(tag, hn::Load(whole, tofs_ns + at));
    const auto path = hn::Load(tag, &events.paths_m[at]);
    const auto early = hn::Sub(hn::Add(hn::Mul(hn::Set(tag, rule.least_slowness), path), delay),
                               hn::Add(tof, hn::Set(tag, rule.least_lag * rule.period_ns)));
    const auto frames = hn::Max(hn::Ceil(hn::Div(early, frame)), hn::Zero(tag));
    const auto lag =
        hn::Add(hn::Set(tag, rule.least_lag), hn::Mul(hn::Set(tag, rule.stride), frames));
    const auto flight = hn::Add(tof, hn::Mul(lag, hn::Set(tag, rule.period_ns)));
    const auto end = hn::Add(hn::Mul(hn::Set(tag, rule.end_slowness), path), delay);
    const auto out = hn::Or(hn::Ge(flight, end), hn::Lt(hn::Add(flight, frame), end));
    const auto result = hn::Min(lag, none);
    const auto known = hn::IfThenElse(out, hn::NaN(tag), flight);
    least = hn::Min(least, result);
    most = hn::Max(most, result);
    hn::Store(known, tag, &events.flights_ns[at]);
    hn::Store(hn::DemoteTo(single, known), single, &events.rounded_ns[at]);
    hn::Store(hn::DemoteTo(whole, result), whole, &events.lags[at]);
  }
  return {static_cast<uint32_t>(hn::GetLane(hn::MinOfLanes(tag, least))),
          static_cast<uint32_t>(hn::GetLane(hn::MaxOfLanes(tag, most)))};
}

size_t count_later(const int32_t* tofs_ns, size_t count, int32_t limit_ns) {
  const hn::CappedTag<int32_t, kEventLanes> tag;
  size_t later = 0;
  for (size_t at = 0; at < count; at += hn::Lanes(tag)) {
    const auto is_later = hn::Gt(hn::Load(tag, tofs_ns + at), hn::Set(tag, limit_ns));
    later += hn::CountTrue(tag, hn::And(is_later, hn::FirstN(tag, count - at)));
  }
  return later;
}

}  // namespace
}  // namespace halvard::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halvard {
namespace {

HWY_EXPORT(unwrap_all);
HWY_EXPORT(count_later);

/// The part of a period by which a pulse may be off its time.
constexpr double kPulseJitter = 1e-3;

}  // namespace

const double* Unwrapper::paths_of(const Hits& hits) {
  return paths_m_.of(layout_, hits,
                     [this](uint32_t slot) { return layout_.pixel_at(slot).flight_path_m; });
}

uint64_t Unwrapper::count_slow(const Hits& hits, const UnwrapRule& rule) {
  const double* const paths_m = paths_of(hits);
  const double until_next_ns = rule.frame_ns - rule.least_lag * rule.period_ns;
  uint64_t slow = 0;
  for (size_t at = 0; at < hits.slots.size(); ++at)
    slow += hits.tofs_ns[at] - until_next_ns >= rule.earliest_ns(paths_m[hits.slots[at]]) ? 1 : 0;
  return slow;
}

LongTimes Unwrapper::note_overruns(const Hits& hits, const PulseBlocks& pulse, Tallies& tallies) {
  if (pulse.spacing == 0) return {};
  Overruns& overruns = tallies.overruns;
  Trail& trail = tallies.trail += {pulse.window_begin};
  const bool is_trailed =
      trail.begin == pulse.window_begin && pulse.pulse - trail.begin < Trail::kMostStamps;
  if (is_trailed) trail.add(trail.stamped, pulse.pulse, hits.slots.size());
  const UnwrapRule rule = rule_at(pulse.pulse);
  const auto later_than = [&](double periods) -> uint64_t {
    const double limit_ns = std::fmin((periods + kPulseJitter) * rule.period_ns, INT32_MAX);
    return HWY_DYNAMIC_DISPATCH(count_later)(hits.tofs_ns, hits.slots.size(),
                                             static_cast<int32_t>(limit_ns));
  };
  overruns.early += hits.slots.size() - later_than(-2 * kPulseJitter);
  const uint64_t long_times = later_than(1);
  const uint64_t all = long_times > 0 ? later_than(pulse.spacing) : 0;
  if (all > 0 && pulse.at_end) overruns.latest = std::max(overruns.latest, pulse.pulse);
  uint64_t left = all;
  for (uint32_t due = 0; left > 0; ++due) {
    const uint64_t later = due < RecentPulses::kLags ? later_than((due + 2.0) * pulse.spacing) : 0;
    overruns.add(pulse.at_end, due, left - later);
    for (uint32_t step = 1; is_trailed && step <= pulse.spacing; ++step)
      trail.add(trail.reached, pulse.pulse + (due * pulse.spacing + step), left);
    left = later;
  }
  overruns.not_latest_used =
      overruns.not_latest_used || rule.least_lag > 0 || (all > 0 && later_than(rule.stride) > 0);
  const uint64_t slow = all > 0 ? count_slow(hits, rule) : 0;
  (pulse.at_end ? overruns.slow_at_ends : overruns.slow_elsewhere) += slow;
  return {long_times, all, slow};
}

Hits Unwrapper::unwrap(Hits hits, const PulseBlocks& pulse, Tallies& tallies) {
  const RecentPulses& recent = pulse.recent;
  const double* const paths_m = paths_of(hits);
  double* path_m = events_.paths_m.data();
#pragma GCC unroll 8
  for (const uint32_t slot : hits.slots) *path_m++ = paths_m[slot];
  const UnwrapRule rule = rule_at(pulse.pulse);
  const auto [least, most] =
      HWY_DYNAMIC_DISPATCH(unwrap_all)(rule, hits.tofs_ns, hits.slots.size(), events_);
  hits.tofs_ns = nullptr;
  hits.flights_ns = events_.flights_ns.data();
  hits.rounded_ns = events_.rounded_ns.data();
  hits.lags = events_.lags.data();
  if (Overruns& overruns = tallies.overruns;
      most > 0 && pulse.spacing > 0 &&
      pulse.pulse < overruns.first_renewed.value_or(Pulse::max()) &&
      std::ranges::any_of(std::span(hits.lags, hits.slots.size()), std::identity())) {
    overruns.not_own = true;
    overruns.first_renewed = pulse.pulse;
  }
  const uint64_t bad = recent.vetoed | ~recent.declared;
  if (!pulse.counts_out_of_band) {
    shut_out(hits, recent, tallies);
  } else if (most == Unwrapped::kTooOld ||
             ((bad >> least) << (RecentPulses::kLags - 1 - (most - least))) != 0)
    sift(hits, recent, tallies);
  if (band_.end) {
    tallies.out_of_band += std::ranges::count_if(std::span(hits.rounded_ns, hits.slots.size()),
                                                 [](float ns) { return std::isnan(ns); });
  }
  return hits;
}

void Unwrapper::shut_out(Hits& hits, const RecentPulses& recent, Tallies& tallies) {
  uint64_t out = 0;
  for (size_t at = 0; at < hits.slots.size(); ++at) {
    if (std::isnan(events_.flights_ns[at])) events_.lags[at] = Unwrapped::kTooOld;
    out += static_cast<uint32_t>(events_.lags[at]) == Unwrapped::kTooOld ? 1 : 0;
  }
  sift(hits, recent, tallies);
  tallies.undeclared -= out;
  tallies.shut_out += out;
}

void Unwrapper::sift(Hits& hits, const RecentPulses& recent, Tallies& tallies) {
  const uint64_t good = recent.declared & ~recent.vetoed;
  size_t kept = 0;
  size_t vetoed = 0;
  // Without branches, since good and bad events are mixed.
  for (size_t at = 0; at < hits.slots.size(); ++at) {
    const auto lag = static_cast<uint32_t>(events_.lags[at]);
    events_.slots[kept] = hits.slots[at];
    events_.flights_ns[kept] = events_.flights_ns[at];
    events_.rounded_ns[kept] = events_.rounded_ns[at];
    events_.lags[kept] = events_.lags[at];
    const uint64_t is_recent = lag < Unwrapped::kTooOld ? 1 : 0;
    kept += is_recent & (good >> (lag % RecentPulses::kLags));
    vetoed += is_recent & (recent.vetoed >> (lag % RecentPulses::kLags));
  }
  tallies.vetoed += vetoed;
  tallies.undeclared += hits.slots.size() - vetoed - kept;
  if (kept == hits.slots.size()) return;
  for (size_t at = kept; at % kEventLanes != 0; ++at) events_.slots[at] = hits.reach.first;
  hits.slots = std::span(events_.slots).first(kept);
  hits.stair = {};
}

}  // namespace halvard
#endif
