#include "compute/fold/unwrapper.hpp"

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
  const auto none = hn::Set(tag, Unwrapped::kOutOfBand);
  const auto frame = hn::Set(tag, rule.frame_ns);
  auto least = none;
  auto most = hn::Zero(tag);
  for (size_t at = 0; at < count; at += hn::Lanes(tag)) {
    const auto tof = hn::PromoteTo(tag, hn::Load(whole, tofs_ns + at));
    const auto path = hn::Load(tag, &events.paths_m[at]);
    const auto early = hn::Sub(hn::Mul(hn::Set(tag, rule.least_slowness), path),
                               hn::Add(tof, hn::Set(tag, rule.least_lag * rule.period_ns)));
    const auto frames = hn::Max(hn::Ceil(hn::Div(early, frame)), hn::Zero(tag));
    const auto lag =
        hn::Add(hn::Set(tag, rule.least_lag), hn::Mul(hn::Set(tag, rule.stride), frames));
    const auto flight = hn::Add(tof, hn::Mul(lag, hn::Set(tag, rule.period_ns)));
    const auto end = hn::Mul(hn::Set(tag, rule.end_slowness), path);
    const auto out = hn::Or(hn::Ge(flight, end), hn::Lt(hn::Add(flight, frame), end));
    const auto result = hn::IfThenElse(out, none, hn::Min(lag, none));
    least = hn::Min(least, result);
    most = hn::Max(most, result);
    hn::Store(flight, tag, &events.flights_ns[at]);
    hn::Store(hn::DemoteTo(single, flight), single, &events.rounded_ns[at]);
    hn::Store(hn::DemoteTo(whole, result), whole, &events.lags[at]);
  }
  return {static_cast<uint32_t>(hn::GetLane(hn::MinOfLanes(tag, least))),
          static_cast<uint32_t>(hn::GetLane(hn::MaxOfLanes(tag, most)))};
}

}  // namespace
}  // namespace halvard::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halvard {
namespace {

HWY_EXPORT(unwrap_all);

}  // namespace

Hits Unwrapper::unwrap(Hits hits, Pulse stamp, const RecentPulses& recent, Tallies& tallies) {
  const double* const paths_m = paths_m_.of(
      layout_, hits, [this](uint32_t slot) { return layout_.pixel_at(slot).flight_path_m; });
  double* path_m = events_.paths_m.data();
#pragma GCC unroll 8
  for (const uint32_t slot : hits.slots) *path_m++ = paths_m[slot];
  const UnwrapRule rule(band_, layout_.instrument.pulse_hz, stamp);
  const auto [least, most] =
      HWY_DYNAMIC_DISPATCH(unwrap_all)(rule, hits.tofs_ns, hits.slots.size(), events_);
  hits.tofs_ns = nullptr;
  hits.flights_ns = events_.flights_ns.data();
  hits.rounded_ns = events_.rounded_ns.data();
  hits.lags = events_.lags.data();
  const uint64_t bad = recent.vetoed | ~recent.declared;
  if (most == Unwrapped::kOutOfBand ||
      ((bad >> least) << (RecentPulses::kLags - 1 - (most - least))) != 0)
    sift(hits, recent, tallies);
  return hits;
}

void Unwrapper::sift(Hits& hits, const RecentPulses& recent, Tallies& tallies) {
  const uint64_t good = recent.declared & ~recent.vetoed;
  size_t kept = 0;
  size_t in_band = 0;
  size_t vetoed = 0;
  // Without branches, since good and bad events are mixed.
  for (size_t at = 0; at < hits.slots.size(); ++at) {
    const auto lag = static_cast<uint32_t>(events_.lags[at]);
    events_.slots[kept] = hits.slots[at];
    events_.flights_ns[kept] = events_.flights_ns[at];
    events_.rounded_ns[kept] = events_.rounded_ns[at];
    events_.lags[kept] = events_.lags[at];
    const uint64_t counts = lag < Unwrapped::kOutOfBand ? 1 : 0;
    in_band += counts;
    kept += counts & (good >> (lag % RecentPulses::kLags));
    vetoed += counts & (recent.vetoed >> (lag % RecentPulses::kLags));
  }
  tallies.out_of_band += hits.slots.size() - in_band;
  tallies.vetoed += vetoed;
  tallies.undeclared += in_band - vetoed - kept;
  if (kept == hits.slots.size()) return;
  for (size_t at = kept; at % kEventLanes != 0; ++at) events_.slots[at] = hits.reach.first;
  hits.slots = std::span(events_.slots).first(kept);
  hits.stair = {};
}

}  // namespace halvard
#endif
