#include "compute/fold/axis_kernel.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstddef>
#include <numbers>
#include <utility>

#include "model/instrument/geometry.hpp"
#include "model/instrument/histogram.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "compute/fold/axis_kernel.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>
// This must follow highway.h.
#include <hwy/contrib/math/math-inl.h>

#include "compute/fold/masks-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace halvard::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

using Doubles = hn::CappedTag<double, 8>;
using V = hn::Vec<Doubles>;
using hn::Add, hn::Div, hn::Mul, hn::Sqrt, hn::Sub;

constexpr double kTwoPi = 2 * std::numbers::pi;
/// Energy in meV = this * the wave number squared.
constexpr double kWaveFactor = 2.0721249;
/// Half of g, in metres and microseconds.
constexpr double kFallFactor = 4.903325e-12;

HWY_INLINE V all(double value) {
  return hn::Set(Doubles(), value);
}

HWY_INLINE V if_positive(V time_us, V value) {
  return hn::IfThenElse(hn::Gt(time_us, all(0)), value, all(NAN));
}

HWY_INLINE V square(V value) {
  return Mul(value, value);
}

HWY_INLINE V length(V x, V y, V z) {
  return Sqrt(Add(Add(square(x), square(y)), square(z)));
}

/// These two are of half the angle.
HWY_INLINE V half_sine(V cosine) {
  return Sqrt(Mul(Sub(all(1), cosine), all(0.5)));
}

HWY_INLINE V half_cosine(V cosine) {
  return Sqrt(Mul(Add(all(1), cosine), all(0.5)));
}

/// By halving the angle and Taylor's series, because `atan` differs between libraries.
HWY_INLINE V degrees_of(V cosine) {
  V tangent = Div(half_sine(cosine), Add(all(1), half_cosine(cosine)));
  for (int halving = 0; halving < 2; ++halving)
    tangent = Div(tangent, Add(all(1), Sqrt(Add(all(1), square(tangent)))));
  V series = all(0);
#pragma GCC unroll 12
  for (int n = 23; n > 0; n -= 2) series = Sub(all(1.0 / n), Mul(series, square(tangent)));
  return Div(Mul(Mul(all(16), tangent), series), all(std::numbers::pi / 180));
}

HWY_INLINE V energy_of(V metres, V time_us) {
  return if_positive(time_us, Mul(all(kEnergyFactor), square(Div(metres, time_us))));
}

/// One vector of a block's events.
struct Neutrons {
  HWY_INLINE V load(const EventColumns::Column& column) const {
    return hn::Load(Doubles(), &column[at]);
  }
  HWY_INLINE V since_pulse() const { return Div(load(events.flight_ns), all(1000)); }
  HWY_INLINE V wavelength(V time_us) const {
    return Div(Mul(all(kWavelengthFactor), time_us), load(events.path_m));
  }

  HWY_INLINE V d_spacing(V time_us) const {
    // A TZERO has the emission delay in it.
    const V tzero = load(events.tzero);
    if (kernel.emission_delay_ns != 0)
      time_us = hn::IfThenElse(hn::Eq(tzero, all(0)), time_us, since_pulse());
    const V plain = Div(Sub(time_us, tzero), load(events.difc));
    const auto is_plain = hn::Eq(load(events.difa), all(0));
    if (hn::AllTrue(Doubles(), is_plain)) return plain;
    const V root =
        Sqrt(Add(all(1), Div(Mul(Mul(all(4), load(events.difa)), plain), load(events.difc))));
    return hn::IfThenElse(is_plain, plain, Div(Mul(all(2), plain), Add(all(1), root)));
  }

  HWY_INLINE V time_after_sample(V time_us) const {
    if (kernel.fixed.incident > 0) return Sub(time_us, all(kernel.l1_m * kernel.fixed_pace));
    if (kernel.fixed.final > 0) return Mul(load(events.l2_m), all(kernel.fixed_pace));
    return Div(Mul(time_us, load(events.l2_m)), load(events.path_m));
  }

  /// The one that a spectrometer does not fix.
  HWY_INLINE V free_energy(V time_us) const {
    const V after_us = time_after_sample(time_us);
    if (kernel.fixed.incident > 0) return energy_of(load(events.l2_m), after_us);
    return kernel.fixed ? energy_of(all(kernel.l1_m), Sub(time_us, after_us)) : all(NAN);
  }

  HWY_INLINE V by_direction(Quantity quantity, V time_us) const {
    const V x = load(events.x);
    V y = load(events.y);
    const V z = load(events.z);
    V r = load(events.l2_m);
    if (kernel.axis.gravity) {
      y = Add(y, Mul(all(kFallFactor), square(time_after_sample(time_us))));
      r = length(x, y, z);
    }
    if (quantity == Quantity::kTwoTheta) return degrees_of(Div(z, r));
    const V k = kernel.fixed ? Sqrt(Div(free_energy(time_us), all(kWaveFactor)))
                             : if_positive(time_us, Div(all(kTwoPi), wavelength(time_us)));
    const V ki = kernel.fixed.incident > 0 ? all(fixed_k) : k;
    const V kf = kernel.fixed.final > 0 ? all(fixed_k) : k;
    if (quantity == Quantity::kQz)
      return Mul(Mul(all(2), kf), half_sine(Div(z, Sqrt(Add(square(y), square(z))))));
    const V scale = Div(kf, r);
    if (quantity == Quantity::kQx || quantity == Quantity::kQy)
      return Div(Mul(scale, quantity == Quantity::kQx ? x : y), half_cosine(Div(z, r)));
    const V qx = hn::Neg(Mul(scale, x));
    const V qy = hn::Neg(Mul(scale, y));
    const V qz = Sub(ki, Mul(scale, z));
    if (quantity == Quantity::kQ) return length(qx, qy, qz);
    hn::Store(qx, Doubles(), &events.q[0][at]);
    hn::Store(qy, Doubles(), &events.q[1][at]);
    hn::Store(qz, Doubles(), &events.q[2][at]);
    return projected(qx, qy, qz);
  }

  HWY_INLINE V projected(V qx, V qy, V qz) const {
    return Add(Add(Mul(all(kernel.row[0]), qx), Mul(all(kernel.row[1]), qy)),
               Mul(all(kernel.row[2]), qz));
  }

  HWY_INLINE V value(Quantity quantity) const {
    if (quantity == Quantity::kTimeOfFlight) return since_pulse();
    const V time_us = Div(Sub(load(events.flight_ns), all(kernel.emission_delay_ns)), all(1000));
    switch (quantity) {
      case Quantity::kWavelength:
        return wavelength(time_us);
      case Quantity::kDSpacing:
        return d_spacing(time_us);
      case Quantity::kEnergy:
        return energy_of(load(events.path_m), time_us);
      case Quantity::kEnergyTransfer:
        if (kernel.fixed.incident > 0) return Sub(all(kernel.fixed.incident), free_energy(time_us));
        return Sub(free_energy(time_us), all(kernel.fixed.final));
      case Quantity::kQ:
        if (!kernel.axis.gravity && !kernel.fixed) return Div(all(kTwoPi), d_spacing(time_us));
        [[fallthrough]];
      default:
        return by_direction(quantity, time_us);
    }
  }

  const AxisKernel& kernel;
  EventColumns& events;
  double fixed_k = 0;
  size_t at = 0;
};

/// Copies four numbers of a pixel at once, and then deals them out to their columns.
void places_on(const PixelGeometry* pixels, const uint32_t* slots, EventColumns& events) {
  static_assert(offsetof(PixelGeometry, flight_path_m) == sizeof(Position));
  constexpr size_t kFields = 4;
  const Doubles tag;
  const size_t count = (events.count + hn::Lanes(tag) - 1) / hn::Lanes(tag) * hn::Lanes(tag);
  HWY_ALIGN std::array<double, kFields * events::kBlockEvents> rows;
#pragma GCC unroll 8
  for (size_t at = 0; at < count; ++at) {
    const PixelGeometry& pixel = pixels[slots[at]];
    const hn::CappedTag<double, kFields> row;
    for (size_t field = 0; field < kFields; field += hn::Lanes(row))
      hn::Store(hn::LoadU(row, reinterpret_cast<const double*>(&pixel) + field), row,
                &rows[kFields * at + field]);
    events.l2_m[at] = pixel.l2_m;
  }
  for (size_t at = 0; at < count; at += hn::Lanes(tag)) {
    std::array<V, kFields> its;
    hn::LoadInterleaved4(tag, &rows[kFields * at], its[0], its[1], its[2], its[3]);
    hn::Store(its[0], tag, &events.x[at]);
    hn::Store(its[1], tag, &events.y[at]);
    hn::Store(its[2], tag, &events.z[at]);
    hn::Store(its[3], tag, &events.path_m[at]);
  }
}

void values_on(const AxisKernel& kernel, EventColumns& events) {
  const double fixed_k =
      std::sqrt(std::max(kernel.fixed.incident, kernel.fixed.final) / kWaveFactor);
  const Quantity quantity = kernel.axis.quantity;
  if (quantity >= Quantity::kQLabX &&
      std::exchange(events.q_has_gravity, kernel.axis.gravity) == kernel.axis.gravity) {
    for (Neutrons some{kernel, events}; some.at < events.count; some.at += hn::Lanes(Doubles())) {
      const V value =
          some.projected(some.load(events.q[0]), some.load(events.q[1]), some.load(events.q[2]));
      hn::Store(value, Doubles(), &events.values[some.at]);
    }
    return;
  }
  for (size_t at = 0, count = events.count; at < count; at += hn::Lanes(Doubles()))
    hn::Store(Neutrons{kernel, events, fixed_k, at}.value(quantity), Doubles(), &events.values[at]);
}

/// A value's place on the axis gives its bin, unless it is so near an edge that the edges must
/// decide.
template <bool kLogarithmic>
void bins_by(const AxisKernel& kernel, EventColumns& events) {
  const Doubles tag;
  const Axis& axis = kernel.axis;
  const V low = all(axis.low);
  const V high = all(axis.high);
  const V density = all(kernel.density);
  const V stride = all(kernel.stride);
  // No bin is narrower than 1e-8 of its value, and a logarithmic edge has the errors of all before
  // it.
  const V margin = all(1e-6 + (kLogarithmic ? 1e-13 * axis.bins * kernel.density : 0));
  std::array<size_t, events::kBlockEvents> doubts;
  size_t* doubt = doubts.data();
  for (size_t at = 0, count = events.count; at < count; at += hn::Lanes(tag)) {
    const V value = hn::Load(tag, &events.values[at]);
    const auto inside = hn::And(hn::Ge(value, low), hn::Lt(value, high));
    const V place = Mul(
        kLogarithmic ? hn::Log(tag, Div(hn::IfThenElse(inside, value, low), low)) : Sub(value, low),
        density);
    const V bin = hn::Floor(Add(place, margin));
    if (HWY_LIKELY(hn::AllFalse(tag, hn::And(inside, hn::Le(Sub(place, margin), bin))))) {
      const V step = hn::IfThenElse(inside, Mul(bin, stride), all(NAN));
      hn::Store(Add(hn::Load(tag, &events.bins[at]), step), tag, &events.bins[at]);
      continue;
    }
    *doubt++ = at;
  }
  // A call within that loop would keep its constants out of the registers.
  for (const size_t at : std::span(doubts.data(), doubt)) {
    for (size_t one = at; one < at + hn::Lanes(tag); ++one)
      events.bins[one] += kernel.step_of(events.values[one]);
  }
}

void bins_on(const AxisKernel& kernel, EventColumns& events) {
  kernel.axis.logarithmic ? bins_by<true>(kernel, events) : bins_by<false>(kernel, events);
}

void cut_on(const Axis& cut, EventColumns& events) {
  const Doubles tag;
  for (size_t at = 0, count = events.count; at < count; at += hn::Lanes(tag)) {
    const V value = hn::Load(tag, &events.values[at]);
    const auto inside = hn::And(hn::Ge(value, all(cut.low)), hn::Lt(value, all(cut.high)));
    hn::Store(hn::IfThenElse(inside, hn::Load(tag, &events.bins[at]), all(NAN)), tag,
              &events.bins[at]);
  }
}

size_t list_on(const EventColumns& events, uint32_t origin, uint32_t* offsets, PixelRange& reach) {
  const hn::Rebind<int32_t, Doubles> narrow;
  HWY_ALIGN std::array<int32_t, events::kBlockEvents> numbers{};
  for (size_t at = 0; at < events.count; at += hn::Lanes(Doubles())) {
    const V bin = hn::Load(Doubles(), &events.bins[at]);
    hn::Store(
        hn::DemoteTo(narrow, hn::IfThenElse(hn::Eq(bin, bin), Sub(bin, all(origin)), all(-1))),
        narrow, &numbers[at]);
  }
  const hn::CappedTag<int32_t, 16> tag;
  const hn::RebindToUnsigned<decltype(tag)> plain;
  auto least = hn::Set(tag, INT32_MAX);
  auto most = hn::Zero(tag);
  size_t count = 0;
  for (size_t at = 0; at < events.count; at += hn::Lanes(tag)) {
    const auto number = hn::Load(tag, &numbers[at]);
    const auto binned = hn::And(hn::FirstN(tag, std::min(events.count - at, hn::Lanes(tag))),
                                hn::Gt(number, hn::Set(tag, -1)));
    least = hn::IfThenElse(binned, hn::Min(least, number), least);
    most = hn::IfThenElse(binned, hn::Max(most, number), most);
    count +=
        append(plain, hn::BitCast(plain, number), hn::RebindMask(plain, binned), offsets + count);
  }
  reach = {static_cast<uint32_t>(hn::GetLane(hn::MinOfLanes(tag, least))),
           static_cast<uint32_t>(hn::GetLane(hn::MaxOfLanes(tag, most)))};
  return count;
}

double one_angle(double cosine) {
  return hn::GetLane(degrees_of(all(cosine)));
}

}  // namespace
}  // namespace halvard::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halvard {
namespace {

HWY_EXPORT(places_on);
HWY_EXPORT(values_on);
HWY_EXPORT(bins_on);
HWY_EXPORT(cut_on);
HWY_EXPORT(list_on);
HWY_EXPORT(one_angle);

Position row_for(const Instrument& instrument, const Axis& axis) {
  if (!axis.vector.empty()) return row_along(instrument, axis);
  const auto after = [quantity = axis.quantity](Quantity first) {
    return static_cast<size_t>(quantity) - static_cast<size_t>(first);
  };
  if (after(Quantity::kH) < 3 && !instrument.ub.empty())
    return hkl_row(instrument, after(Quantity::kH));
  if (after(Quantity::kQLabX) >= 3) return {NAN, NAN, NAN};
  Position row{};
  row[after(Quantity::kQLabX)] = 1;
  return row;
}

}  // namespace

AxisKernel::AxisKernel(const Instrument& instrument, const SourceSpec& source, const Axis& its_axis,
                       uint32_t its_stride, LastingTables& tables)
    : axis(its_axis),
      stride(its_stride),
      edges(tables.edges_of(axis)),
      density(axis.bins /
              (axis.logarithmic ? std::log(axis.high / axis.low) : axis.high - axis.low)),
      fixed(source.kind == SourceKind::kMonitor ? FixedEnergy() : instrument.energy),
      fixed_pace(fixed ? std::sqrt(kEnergyFactor / std::max(fixed.incident, fixed.final)) : NAN),
      l1_m(instrument.moderator_distance_m),
      emission_delay_ns(instrument.emission_delay_ns()),
      period_ns(1e9 / instrument.pulse_hz),
      period_distance_m(instrument.band.value_or(Band()).period_distance_m.value_or(NAN)),
      row(row_for(instrument, axis)) {}

void AxisKernel::find_values(EventColumns& events) const {
  HWY_DYNAMIC_DISPATCH(values_on)(*this, events);
}

void AxisKernel::add_to_bins(EventColumns& events) const {
  HWY_DYNAMIC_DISPATCH(bins_on)(*this, events);
}

void AxisKernel::drop_others(EventColumns& events) const {
  HWY_DYNAMIC_DISPATCH(cut_on)(axis, events);
}

void AxisKernel::find_periods(EventColumns& events, const int32_t* lags,
                              const RecentPulses& recent) const {
  for (size_t at = 0; at < events.count; ++at) {
    const double flight_ns = events.flight_ns[at] - emission_delay_ns;
    const double metres = std::min(period_distance_m, events.path_m[at]);
    double passed_ns = flight_ns * (metres / events.path_m[at]);
    if (fixed) {
      const double after_ns = 1000 * (fixed.incident > 0 ? flight_ns / 1000 - l1_m * fixed_pace
                                                         : events.l2_m[at] * fixed_pace);
      passed_ns = metres <= l1_m
                      ? (flight_ns - after_ns) * (metres / l1_m)
                      : flight_ns - after_ns * ((events.path_m[at] - metres) / events.l2_m[at]);
    }
    const double since = (passed_ns + emission_delay_ns) / period_ns;
    events.values[at] = NAN;
    if (!(since >= 0 && since < lags[at] + 1)) continue;
    const uint32_t under_way = lags[at] - static_cast<uint32_t>(since);
    events.values[at] = recent.period(under_way + std::countr_zero(recent.declared >> under_way));
  }
}

double AxisKernel::rough_place_of(double value) const {
  return density * (axis.logarithmic ? std::log(value / axis.low) : value - axis.low);
}

uint32_t AxisKernel::bin_of(double value, double near) const {
  uint32_t bin = std::min(static_cast<uint32_t>(near), axis.bins - 1);
  while (value < (*edges)[bin]) --bin;
  while (value >= (*edges)[bin + 1]) ++bin;
  return bin;
}

double AxisKernel::step_of(double value) const {
  if (!holds(value)) return NAN;
  return bin_of(value, rough_place_of(value)) * stride;
}

double AxisKernel::place_of(double value) const {
  // Far more than the rounding of any place, and far less than matters within a bin.
  constexpr double kMargin = 1e-8;
  const double place = rough_place_of(value);
  if (std::isnan(value)) return NAN;
  // A logarithmic axis has no place for a value of 0 or less.
  if (value < axis.low) return std::isfinite(place) ? std::min(place, -kMargin) : -1e3 * density;
  if (value >= axis.high) return std::max<double>(place, axis.bins);
  const double bin = bin_of(value, place);
  return std::clamp(place, bin, bin + 1 - kMargin);
}

bool is_of_pixel(const Axis& axis) {
  return axis.quantity == Quantity::kGroup || is_of_picture(axis.quantity) ||
         (axis.quantity == Quantity::kTwoTheta && !axis.gravity);
}

double value_of_pixel(Quantity quantity, const PixelGeometry& pixel, PixelGrid::Cell cell) {
  if (is_of_picture(quantity)) return quantity == Quantity::kColumn ? cell.column : cell.row;
  return quantity == Quantity::kGroup ? pixel.group : two_theta_of(pixel.position[2] / pixel.l2_m);
}

void gather_places(const PixelGeometry* pixels, const uint32_t* slots, EventColumns& events) {
  HWY_DYNAMIC_DISPATCH(places_on)(pixels, slots, events);
}

std::span<const uint32_t> list_bins(const EventColumns& events, uint32_t origin, uint32_t* offsets,
                                    PixelRange& reach) {
  return {offsets, HWY_DYNAMIC_DISPATCH(list_on)(events, origin, offsets, reach)};
}

double two_theta_of(double cosine) {
  return HWY_DYNAMIC_DISPATCH(one_angle)(cosine);
}

}  // namespace halvard
#endif
