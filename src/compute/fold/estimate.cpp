#include "compute/fold/estimate.hpp"

#include <bit>
#include <cmath>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "compute/fold/estimate.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>
// This must follow highway.h.
#include <hwy/contrib/math/math-inl.h>

#include "compute/fold/masks-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace halvard::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

using Floats = hn::CappedTag<float, kEventLanes>;
using Signed = hn::RebindToSigned<Floats>;
using Unsigned = hn::RebindToUnsigned<Floats>;

/// The relative error of one rounding to single precision.
constexpr float kRounding = 0x1p-24F;

struct Place {
  hn::Vec<Floats> bins;
  hn::Vec<Floats> error;
};

/// The time, the scale and their product are rounded once each, and so are the shift and the sum,
/// unless there is no shift.
HWY_INLINE Place linear_place(hn::Vec<Floats> u, float shift) {
  const Floats tag;
  return {hn::Sub(u, hn::Set(tag, shift)),
          hn::MulAdd(hn::Abs(u), hn::Set(tag, (shift == 0 ? 3.25F : 4.5F) * kRounding),
                     hn::Set(tag, (std::abs(shift) * 3 + 4) * kRounding))};
}

/// `u` is off by three roundings, and the edges by less than one. `Log` is good to 4 ULP, which is
/// eight roundings, and the factor and the product add two.
HWY_INLINE Place logarithmic_place(hn::Vec<Floats> u, float bins_per_e) {
  const Floats tag;
  // Both limits are off every axis, and the first also catches NaN.
  const auto least = hn::Set(tag, 0.5F);
  const auto safe = hn::Min(hn::IfThenElse(hn::Gt(u, least), u, least), hn::Set(tag, 1e30F));
  const auto bins = hn::Mul(hn::Log(tag, safe), hn::Set(tag, bins_per_e));
  return {bins, hn::MulAdd(hn::Abs(bins), hn::Set(tag, 12 * kRounding),
                           hn::Set(tag, (bins_per_e * 5 + 4) * kRounding))};
}

/// Adding this to a whole number below it leaves that number in the low bits. No bin beyond it is
/// ever sure.
constexpr float kUnitsPlace = 0x1p23F;

/// Plain loads, since the gather instruction is slower on most CPUs.
HWY_INLINE hn::Vec<Floats> look_up(const float* table, const uint32_t* slots) {
#if HWY_TARGET == HWY_AVX2 || HWY_TARGET == HWY_AVX3
  // Loading into every lane and blending needs neither a store nor a shuffle.
  const auto eight = [table](const uint32_t* at) HWY_ATTR __attribute__((always_inline)) {
    const auto two = [&](size_t first) HWY_ATTR __attribute__((always_inline)) {
      return _mm256_blend_ps(_mm256_set1_ps(table[at[first]]), _mm256_set1_ps(table[at[first + 1]]),
                             0xaa);
    };
    return hn::Vec256<float>{_mm256_blend_ps(_mm256_blend_ps(two(0), two(2), 0xcc),
                                             _mm256_blend_ps(two(4), two(6), 0xcc), 0xf0)};
  };
#endif
#if HWY_TARGET == HWY_AVX2
  return eight(slots);
#elif HWY_TARGET == HWY_AVX3
  return hn::Combine(Floats(), eight(slots + 8), eight(slots));
#else
  return hn::GatherIndex(Floats(), table, hn::BitCast(Signed(), hn::Load(Unsigned(), slots)));
#endif
}

/// What makes a result of the bits of `bin + kUnitsPlace`.
uint32_t start_of(const AxisModel& model, uint32_t group) {
  return model.origin + group * model.bins - std::bit_cast<uint32_t>(kUnitsPlace);
}

void find_starts(const AxisModel& model, const Hits& hits, uint32_t* starts) {
  const Floats tag;
  for (size_t at = 0; at < hits.slots.size(); at += hn::Lanes(tag)) {
    const auto slot = hn::BitCast(Signed(), hn::Load(Unsigned(), hits.slots.data() + at));
    const auto place = hn::Add(hn::Mul(hn::ConvertTo(tag, slot), hn::Set(tag, model.group_slope)),
                               hn::Set(tag, model.group_start));
    const auto group = model.groups.empty()
                           ? hn::BitCast(Unsigned(), hn::ConvertTo(Signed(), place))
                           : hn::GatherIndex(Unsigned(), model.groups.data(), slot);
    hn::Store(hn::Add(hn::Mul(group, hn::Set(Unsigned(), model.bins)),
                      hn::Set(Unsigned(), start_of(model, 0))),
              Unsigned(), starts + at);
  }
}

template <bool kLogarithmic, bool kDivides, bool kUnwrapped>
void estimate_on(const AxisModel& model, const Hits& hits, Estimates& estimates) {
  const Floats tag;
  const size_t events = hits.slots.size();

  // Groups never fall, so a sorted block is mostly of one.
  HWY_ALIGN std::array<uint32_t, events::kBlockEvents> starts;
  const uint32_t group = model.group_at(hits.reach.first);
  const bool one_group = group == model.group_at(hits.reach.last);
  if (!one_group) find_starts(model, hits, starts.data());

  const auto end = hn::Set(tag, static_cast<float>(model.bins));
  const float constant = kLogarithmic ? model.bins_per_e : model.shift;
  const float* const scales = model.scales.get();
  const uint32_t* const slots = hits.slots.data();
  const int32_t* const tofs_ns = hits.tofs_ns;
  const float* const rounded_ns = hits.rounded_ns;
  uint32_t* results = estimates.results.data();
  uint32_t* doubts = estimates.doubts.data();
  const auto step = [&](size_t at, hn::Vec<Floats> scale, hn::Vec<Unsigned> start) HWY_ATTR
      __attribute__((always_inline)) {
    const auto time = kUnwrapped ? hn::Load(tag, rounded_ns + at)
                                 : hn::ConvertTo(tag, hn::Load(Signed(), tofs_ns + at));
    const auto u = kDivides ? hn::Div(scale, time) : hn::Mul(scale, time);
    const Place place = kLogarithmic ? logarithmic_place(u, constant) : linear_place(u, constant);
    // Rounding these cannot carry them across a whole number that they did not reach.
    const auto least = hn::Sub(place.bins, place.error);
    const auto most = hn::Add(place.bins, place.error);
    const auto bin = hn::Max(hn::Floor(most), hn::Zero(tag));
    const auto sure = hn::And(hn::Gt(least, bin), hn::Lt(bin, end));
    const auto result =
        hn::Add(hn::BitCast(Unsigned(), hn::Add(bin, hn::Set(tag, kUnitsPlace))), start);
    if (HWY_LIKELY(hn::AllTrue(tag, sure))) {
      hn::StoreU(result, Unsigned(), results);
      results += hn::Lanes(tag);
      return;
    }
    results += append(Unsigned(), result, hn::RebindMask(Unsigned(), sure), results);
    const auto off_axis = hn::Or(hn::Lt(most, hn::Zero(tag)), hn::Gt(least, end));
    const auto has_value = hn::And(hn::Eq(scale, scale), hn::Eq(time, time));
    const auto doubtful = hn::AndNot(hn::Or(sure, off_axis), has_value);
    doubts +=
        append(Unsigned(), hn::Iota(Unsigned(), at), hn::RebindMask(Unsigned(), doubtful), doubts);
  };
  const auto start = hn::Set(Unsigned(), start_of(model, group));
  size_t at = 0;
  for (; one_group && at + hn::Lanes(tag) <= events; at += hn::Lanes(tag))
    step(at, look_up(scales, slots + at), start);
  for (; at < events; at += hn::Lanes(tag)) {
    const auto present = hn::FirstN(tag, std::min(events - at, hn::Lanes(tag)));
    step(at, hn::IfThenElse(present, look_up(scales, slots + at), hn::NaN(tag)),
         one_group ? start : hn::Load(Unsigned(), &starts[at]));
  }
  estimates.binned = results - estimates.results.data();
  estimates.doubtful = doubts - estimates.doubts.data();
}

template <bool kUnwrapped>
void estimate_times(const AxisModel& model, const Hits& hits, Estimates& estimates) {
  const auto linear =
      model.divides ? estimate_on<false, true, kUnwrapped> : estimate_on<false, false, kUnwrapped>;
  const auto logarithmic =
      model.divides ? estimate_on<true, true, kUnwrapped> : estimate_on<true, false, kUnwrapped>;
  (model.logarithmic ? logarithmic : linear)(model, hits, estimates);
}

void estimate_any(const AxisModel& model, const Hits& hits, Estimates& estimates) {
  hits.rounded_ns != nullptr ? estimate_times<true>(model, hits, estimates)
                             : estimate_times<false>(model, hits, estimates);
}

const char* target_name() {
  return hwy::TargetName(HWY_TARGET);
}

}  // namespace
}  // namespace halvard::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halvard {
namespace {

HWY_EXPORT(estimate_any);
HWY_EXPORT(target_name);

}  // namespace

const char* vector_target() {
  return HWY_DYNAMIC_DISPATCH(target_name)();
}

void estimate(const AxisModel& model, const Hits& hits, Estimates& estimates) {
  HWY_DYNAMIC_DISPATCH(estimate_any)(model, hits, estimates);
}

}  // namespace halvard
#endif
