#include "fold/estimate.hpp"

#include <cmath>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "fold/estimate.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>
// This must follow highway.h.
#include <hwy/contrib/math/math-inl.h>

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

/// The time, the scale and their product are rounded once each, and so are the shift and the sum.
HWY_INLINE Place linear_place(hn::Vec<Floats> u, float shift) {
  const Floats tag;
  return {hn::Sub(u, hn::Set(tag, shift)),
          hn::MulAdd(hn::Abs(u), hn::Set(tag, 4.5F * kRounding),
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

HWY_INLINE hn::Vec<Unsigned> truncated(hn::Vec<Floats> values) {
  return hn::BitCast(Unsigned(), hn::ConvertTo(Signed(), values));
}

HWY_INLINE size_t append(hn::Vec<Unsigned> values, hn::Mask<Floats> wanted, uint32_t* out) {
  hn::StoreU(hn::Compress(values, hn::RebindMask(Unsigned(), wanted)), Unsigned(), out);
  return hn::CountTrue(Floats(), wanted);
}

template <bool kLogarithmic>
void estimate_on(const AxisModel& model, const Hits& hits, Estimates& estimates) {
  const Floats tag;
  const float* scales = model.scales.data();
  const uint32_t* groups = model.groups.empty() ? nullptr : model.groups.data();
  const auto end = hn::Set(tag, static_cast<float>(model.bins));
  const auto bins = hn::Set(Unsigned(), model.bins);
  const auto origin = hn::Set(Unsigned(), model.origin);
  const auto group_slope = hn::Set(tag, model.group_slope);
  const auto group_start = hn::Set(tag, model.group_start);
  const float constant = kLogarithmic ? model.bins_per_e : model.shift;
  const bool divides = model.divides;
  const size_t events = hits.events;
  const auto present = hn::Set(Unsigned(), events);
  auto position = hn::Iota(Unsigned(), 0);
  size_t binned = 0;
  size_t doubtful = 0;
  for (size_t at = 0; at < events; at += hn::Lanes(tag)) {
    const auto slot = hn::BitCast(Signed(), hn::Load(Unsigned(), &hits.slots[at]));
    const auto scale = hn::GatherIndex(tag, scales, slot);
    const auto time = hn::ConvertTo(tag, hn::Load(Signed(), &hits.tofs_ns[at]));
    const auto u = divides ? hn::Div(scale, time) : hn::Mul(scale, time);
    const Place place = kLogarithmic ? logarithmic_place(u, constant) : linear_place(u, constant);
    // Rounding these cannot carry them across a whole number that they did not reach.
    const auto least = hn::Sub(place.bins, place.error);
    const auto most = hn::Add(place.bins, place.error);
    const auto off_axis = hn::Or(hn::Lt(most, hn::Zero(tag)), hn::Gt(least, end));
    const auto covered =
        hn::And(hn::Eq(scale, scale), hn::RebindMask(tag, hn::Lt(position, present)));
    const auto scaled = hn::Lt(scale, hn::Set(tag, AxisModel::kNotYet));
    const auto candidate = hn::AndNot(hn::And(off_axis, scaled), covered);
    const auto bin = hn::Floor(most);
    const auto sure = hn::And(hn::And(candidate, scaled), hn::Gt(least, bin));

    const auto group =
        groups != nullptr
            ? hn::GatherIndex(Unsigned(), groups, slot)
            : truncated(hn::Add(hn::Mul(hn::ConvertTo(tag, slot), group_slope), group_start));
    const auto result =
        hn::Add(hn::Add(hn::Mul(group, bins), origin), truncated(hn::IfThenElseZero(sure, bin)));
    binned += append(result, sure, &estimates.results[binned]);
    doubtful += append(position, hn::AndNot(sure, candidate), &estimates.doubts[doubtful]);
    position = hn::Add(position, hn::Set(Unsigned(), hn::Lanes(tag)));
  }
  estimates.binned = binned;
  estimates.doubtful = doubtful;
}

void estimate_any(const AxisModel& model, const Hits& hits, Estimates& estimates) {
  if (model.logarithmic) return estimate_on<true>(model, hits, estimates);
  estimate_on<false>(model, hits, estimates);
}

}  // namespace
}  // namespace halvard::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halvard {
namespace {

HWY_EXPORT(estimate_any);

}  // namespace

void estimate(const AxisModel& model, const Hits& hits, Estimates& estimates) {
  HWY_DYNAMIC_DISPATCH(estimate_any)(model, hits, estimates);
}

}  // namespace halvard
#endif
