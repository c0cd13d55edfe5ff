#include "serve/recount/axis_values.hpp"

#include <algorithm>
#include <cmath>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "serve/recount/axis_values.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace halvard::recount::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

using Reals = hn::CappedTag<double, 8>;
using Vector = hn::Vec<Reals>;

/// The formulas of docs/reference/instrument.md, operation for operation.
HWY_INLINE Vector axis_value(Quantity quantity, Vector tof_ns, Vector divisor) {
  const Reals tag;
  const Vector time_us = hn::Div(tof_ns, hn::Set(tag, 1000.0));
  switch (quantity) {
    case Quantity::kTimeOfFlight:
      return time_us;
    case Quantity::kWavelength:
      return hn::Div(hn::Mul(hn::Set(tag, 3.956034006e-3), time_us), divisor);
    case Quantity::kDSpacing:
      return hn::Div(time_us, divisor);
    case Quantity::kQ:
      return hn::Div(hn::Set(tag, 6.283185307179586), hn::Div(time_us, divisor));
    default:
      return hn::Set(tag, NAN);
  }
}

void place_on_linear_axis(const Axis& axis, double scale, double emission_delay_ns,
                          const Flights& block, const Divisors& divisors, AxisValues& found) {
  const Reals tag;
  const hn::Rebind<int32_t, Reals> whole;
  const Vector low = hn::Set(tag, axis.low);
  const Vector high = hn::Set(tag, axis.high);
  const Vector last_bin = hn::Set(tag, axis.bins - 1);
  const Quantity quantity = axis.quantity;
  const Vector delay_ns = hn::Set(tag, quantity == Quantity::kTimeOfFlight ? 0 : emission_delay_ns);
  for (size_t at = 0, count = block.events; at < count; at += hn::Lanes(tag)) {
    const Vector tof_ns = hn::Sub(hn::LoadU(tag, &block.flights_ns[at]), delay_ns);
    const Vector value = axis_value(quantity, tof_ns, hn::LoadU(tag, &divisors[at]));
    const auto inside = hn::And(hn::Ge(value, low), hn::Lt(value, high));
    const Vector along = hn::Mul(hn::Sub(value, low), hn::Set(tag, scale));
    const Vector bin = hn::IfThenElse(hn::Lt(along, last_bin), along, last_bin);
    const Vector guess = hn::IfThenElse(inside, bin, hn::Set(tag, -1));
    hn::StoreU(value, tag, &found.values[at]);
    hn::StoreU(hn::DemoteTo(whole, guess), whole, &found.guesses[at]);
  }
}

}  // namespace
}  // namespace halvard::recount::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halvard::recount {
namespace {

HWY_EXPORT(place_on_linear_axis);

}  // namespace

void find_axis_values(const Axis& axis, double scale, double emission_delay_ns,
                      const Flights& block, const Divisors& divisors, AxisValues& found) {
  HWY_DYNAMIC_DISPATCH(place_on_linear_axis)
  (axis, scale, emission_delay_ns, block, divisors, found);
  if (!axis.logarithmic) return;
  const double last_bin = axis.bins - 1;
  for (size_t event = 0; event < block.events; ++event) {
    if (found.guesses[event] < 0) continue;
    const double along = scale * std::log(found.values[event] / axis.low);
    found.guesses[event] = static_cast<int32_t>(std::min(last_bin, along));
  }
}

}  // namespace halvard::recount
#endif
