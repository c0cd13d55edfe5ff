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

/// Scalar loads beat the gather instructions of AMD's cores, and of Intel's with current microcode.
template <class T>
HWY_INLINE void look_up(const std::vector<T>& table, const Hits& hits, EventArray<T>& out) {
  const T* entries = table.data();
  const size_t events = hits.events;
#pragma GCC unroll 8
  for (size_t at = 0; at < events; ++at) out[at] = entries[hits.slots[at]];
  hn::StoreU(hn::Zero(hn::Rebind<T, Floats>()), hn::Rebind<T, Floats>(), &out[events]);
}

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

HWY_INLINE size_t append(hn::Vec<Unsigned> values, hn::Mask<Floats> wanted, uint32_t* out) {
  hn::StoreU(hn::Compress(values, hn::RebindMask(Unsigned(), wanted)), Unsigned(), out);
  return hn::CountTrue(Floats(), wanted);
}

template <bool kLogarithmic>
void estimate_on(const AxisModel& model, const Hits& hits, Estimates& estimates) {
  const Floats tag;
  alignas(64) EventArray<float> scales;     // NOLINT(*-member-init)
  alignas(64) EventArray<uint32_t> groups;  // NOLINT(*-member-init)
  const bool groups_listed = !model.groups.empty();
  look_up(model.scales, hits, scales);
  if (groups_listed) look_up(model.groups, hits, groups);
  const auto end = hn::Set(tag, static_cast<float>(model.bins));
  const auto bins = hn::Set(Unsigned(), model.bins);
  const auto origin = hn::Set(Unsigned(), model.origin);
  const auto group_slope = hn::Set(tag, model.group_slope);
  const auto group_start = hn::Set(tag, model.group_start);
  const float constant = kLogarithmic ? model.bins_per_e : model.shift;
  const bool divides = model.divides;
  const size_t events = hits.events;
  size_t binned = 0;
  size_t doubtful = 0;
  for (size_t at = 0; at < events; at += hn::Lanes(tag)) {
    const auto scale = hn::Load(tag, &scales[at]);
    const auto time = hn::ConvertTo(tag, hn::Load(Signed(), &hits.tofs_ns[at]));
    const auto u = divides ? hn::Div(scale, time) : hn::Mul(scale, time);
    const Place place = kLogarithmic ? logarithmic_place(u, constant) : linear_place(u, constant);
    // Rounding these cannot carry them across a whole number that they did not reach.
    const auto least = hn::Sub(place.bins, place.error);
    const auto most = hn::Add(place.bins, place.error);
    const auto off_axis = hn::Or(hn::Lt(most, hn::Zero(tag)), hn::Gt(least, end));
    const auto covered = hn::And(hn::Eq(scale, scale), hn::FirstN(tag, events - at));
    const auto candidate = hn::AndNot(off_axis, covered);
    const auto bin = hn::Floor(most);
    const auto sure = hn::And(candidate, hn::Gt(least, bin));

    const auto slot =
        hn::ConvertTo(tag, hn::BitCast(Signed(), hn::Load(Unsigned(), &hits.slots[at])));
    const auto group =
        groups_listed
            ? hn::Load(Unsigned(), &groups[at])
            : hn::BitCast(Unsigned(), hn::ConvertTo(Signed(), hn::Add(hn::Mul(slot, group_slope),
                                                                      group_start)));
    const auto within =
        hn::BitCast(Unsigned(), hn::ConvertTo(Signed(), hn::IfThenElseZero(sure, bin)));
    binned += append(hn::Add(hn::Add(hn::Mul(group, bins), origin), within), sure,
                     &estimates.results[binned]);
    doubtful +=
        append(hn::Iota(Unsigned(), at), hn::AndNot(sure, candidate), &estimates.doubts[doubtful]);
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
