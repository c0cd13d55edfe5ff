// The scalar fold for several axes, which lost to the vector one. See several-axes.md.
// It is model/instrument/axis_rule.hpp, and then compute/fold/grid_binner.cpp.

#include <cmath>
#include <numbers>

#include "base/recent_pulses.hpp"
#include "model/instrument/geometry.hpp"
#include "model/instrument/histogram.hpp"

namespace halvard {

/// Energy in meV = this * (metres / microseconds) squared.
inline constexpr double kEnergyFactor = 5.2270376e6;

/// The angle from the beam in degrees, from its cosine.
double two_theta_of(double cosine);

/// An event's value on one axis, operation for operation as in docs/instrument.md. It may be
/// infinite or NaN.
class AxisRule {
 public:
  AxisRule(const Instrument& instrument, const SourceSpec& source, const Axis& axis);

  /// Whether all of a pixel's events have one value.
  bool is_of_pixel() const {
    return quantity_ == Quantity::kGroup || (quantity_ == Quantity::kTwoTheta && !gravity_);
  }

  /// For any quantity but the period.
  [[gnu::always_inline]] double value(const PixelGeometry& pixel, double flight_ns) const {
    const double time_us = flight_ns / 1000.0;
    switch (quantity_) {
      case Quantity::kTimeOfFlight:
        return time_us;
      case Quantity::kWavelength:
        return wavelength(pixel, time_us);
      case Quantity::kDSpacing:
        return d_spacing(pixel, time_us);
      case Quantity::kEnergy:
        return energy(pixel.flight_path_m, time_us);
      case Quantity::kEnergyTransfer: {
        const auto [before, after] = energies(pixel, time_us);
        return before - after;
      }
      case Quantity::kGroup:
        return pixel.group;
      case Quantity::kQ:
        if (!gravity_ && !fixed_) return kTwoPi / d_spacing(pixel, time_us);
        [[fallthrough]];
      default:
        return by_direction(pixel, time_us);
    }
  }

  /// `lag` is that of the pulse that made it, which is declared.
  double period(const PixelGeometry& pixel, double flight_ns, uint32_t lag,
                const RecentPulses& recent) const;

 private:
  static constexpr double kTwoPi = 2 * std::numbers::pi;
  /// Energy in meV = this * the wave number squared.
  static constexpr double kWaveFactor = 2.0721249;
  /// Half of g, in metres and microseconds.
  static constexpr double kFallFactor = 4.903325e-12;

  static double wavelength(const PixelGeometry& pixel, double time_us) {
    return kWavelengthFactor * time_us / pixel.flight_path_m;
  }

  static double d_spacing(const PixelGeometry& pixel, double time_us) {
    const double plain = (time_us - pixel.tzero) / pixel.difc;
    if (pixel.difa == 0) return plain;
    return 2 * plain / (1 + std::sqrt(1 + 4 * pixel.difa * plain / pixel.difc));
  }

  static double energy(double metres, double time_us) {
    const double speed = metres / time_us;
    return time_us > 0 ? kEnergyFactor * (speed * speed) : NAN;
  }

  double time_after_sample(const PixelGeometry& pixel, double time_us) const {
    if (!fixed_) return time_us * pixel.l2_m / pixel.flight_path_m;
    return fixed_.incident > 0 ? time_us - l1_m_ * fixed_pace_ : pixel.l2_m * fixed_pace_;
  }

  /// Before and after the sample.
  std::pair<double, double> energies(const PixelGeometry& pixel, double time_us) const {
    if (!fixed_) return {NAN, NAN};
    const double after_us = time_after_sample(pixel, time_us);
    if (fixed_.incident > 0) return {fixed_.incident, energy(pixel.l2_m, after_us)};
    return {energy(l1_m_, time_us - after_us), fixed_.final};
  }

  [[gnu::always_inline]] double by_direction(const PixelGeometry& pixel, double time_us) const {
    auto [x, y, z] = pixel.position;
    double r = pixel.l2_m;
    if (gravity_) {
      const double after_us = time_after_sample(pixel, time_us);
      y += kFallFactor * (after_us * after_us);
      r = std::sqrt(x * x + y * y + z * z);
    }
    if (quantity_ == Quantity::kTwoTheta) return two_theta_of(z / r);
    double ki = NAN;
    double kf = NAN;
    if (fixed_) {
      const auto [before, after] = energies(pixel, time_us);
      ki = std::sqrt(before / kWaveFactor);
      kf = std::sqrt(after / kWaveFactor);
    } else if (time_us > 0) {
      ki = kf = kTwoPi / wavelength(pixel, time_us);
    }
    if (quantity_ == Quantity::kQz)
      return 2 * kf * std::sqrt((1 - z / std::sqrt(y * y + z * z)) / 2);
    const double scale = kf / r;
    if (quantity_ == Quantity::kQx || quantity_ == Quantity::kQy)
      return scale * (quantity_ == Quantity::kQx ? x : y) / std::sqrt((1 + z / r) / 2);
    const Position q{-scale * x, -scale * y, ki - scale * z};
    if (quantity_ == Quantity::kQ) return std::sqrt(q[0] * q[0] + q[1] * q[1] + q[2] * q[2]);
    return row_[0] * q[0] + row_[1] * q[1] + row_[2] * q[2];
  }

  Quantity quantity_;
  bool gravity_;
  FixedEnergy fixed_;
  /// Microseconds for each metre at the fixed energy.
  double fixed_pace_;
  double l1_m_;
  double period_ns_;
  /// Nothing if the source's times are not unwrapped.
  std::optional<double> period_distance_m_;
  /// What ki - kf is projected on.
  Position row_{NAN, NAN, NAN};
};

}  // namespace halvard

#include "compute/fold/grid_binner.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace halvard {
namespace {

constexpr uint32_t kNotCovered = ~uint32_t{0};

}  // namespace

GridBinner::GridBinner(const SourceLayout& layout, HistogramSpec spec,
                       std::span<const PixelRange> region, SlotTable<PixelGeometry>& pixels,
                       LastingTables& tables)
    : layout_(&layout),
      spec_(std::move(spec)),
      region_(normalise({region.begin(), region.end()})),
      pixels_(&pixels),
      groups_(layout.slots) {
  for (const Axis& axis : spec_.axes()) {
    const double length = axis.logarithmic ? std::log(axis.high / axis.low) : axis.high - axis.low;
    dimensions_.push_back({axis,
                           {layout.instrument, layout.source, axis},
                           tables.edges_of(axis),
                           axis.bins / length});
    if (dimensions_.back().rule.is_of_pixel()) dimensions_.back().by_slot.emplace(layout.slots);
  }
  const HistogramShape shape = shape_of(layout.instrument, spec_);
  end_ = shape.size();
  if (spec_.groups_per_bank == 0) return;
  const uint32_t bank_bins = spec_.groups_per_bank * shape.rows_per_group * shape.bins;
  first_ = layout.banks.front().number * bank_bins;
  end_ = (layout.banks.back().number + 1) * bank_bins;
}

void GridBinner::find_groups(const Hits& hits) {
  size_t count = 0;
  for (uint32_t at = 0; at < hits.slots.size(); ++at) {
    const uint32_t slot = hits.slots[at];
    const uint32_t group = groups_.at(slot, [&] {
      const auto range = std::ranges::lower_bound(region_, slot, {}, &PixelRange::last);
      if (!region_.empty() && (range == region_.end() || range->first > slot)) return kNotCovered;
      if (spec_.groups_per_bank == 0) return 0U;
      const SlottedBank& bank = layout_->bank_at(slot);
      return group_of(layout_->instrument, spec_, bank.number, slot - bank.first_slot);
    });
    places_[count] = at;
    bins_[count] = group;
    count += group != kNotCovered ? 1 : 0;
  }
  count_ = count;
}

void GridBinner::find_values(Dimension& dimension, const Hits& hits, const RecentPulses& recent) {
  const AxisRule rule = dimension.rule;
  const auto pixel = [&](uint32_t at) -> const PixelGeometry& {
    return pixels_->at(hits.slots[at], [&] { return layout_->pixel_at(hits.slots[at]); });
  };
  const auto each = [&](auto value) {
    std::ranges::transform(std::span(places_).first(count_), values_.begin(), value);
  };
  if (dimension.by_slot) {
    SlotTable<double>& by_slot = *dimension.by_slot;
    each([&](uint32_t at) {
      return by_slot.at(hits.slots[at],
                        [&] { return rule.value(layout_->pixel_at(hits.slots[at]), 0); });
    });
  } else if (dimension.axis.quantity == Quantity::kPeriod) {
    each([&](uint32_t at) {
      return rule.period(pixel(at), hits.flight_ns(at), hits.lags != nullptr ? hits.lags[at] : 0,
                         recent);
    });
  } else {
    each([&](uint32_t at) { return rule.value(pixel(at), hits.flight_ns(at)); });
  }
}

void GridBinner::find_bins(const Dimension& dimension) {
  const Axis axis = dimension.axis;
  size_t count = 0;
  for (size_t at = 0; at < count_; ++at) {
    const double value = values_[at];
    places_[count] = places_[at];
    bins_[count] = bins_[at];
    values_[count] = value;
    count += static_cast<size_t>(value >= axis.low) & static_cast<size_t>(value < axis.high);
  }
  count_ = count;
  const double* const edges = dimension.edges->data();
  for (size_t at = 0; at < count; ++at) {
    const double value = values_[at];
    // This only says where to start looking: the edges decide.
    const double along = axis.logarithmic ? std::log(value / axis.low) : value - axis.low;
    uint32_t bin = std::min(static_cast<uint32_t>(along * dimension.scale), axis.bins - 1);
    while (value < edges[bin]) --bin;
    while (value >= edges[bin + 1]) ++bin;
    bins_[at] = bins_[at] * axis.bins + bin;
  }
}

void GridBinner::bin(const Hits& hits, const RecentPulses& recent, Collector& collector) {
  find_groups(hits);
  for (Dimension& dimension : dimensions_) {
    find_values(dimension, hits, recent);
    find_bins(dimension);
  }
  const std::span<uint32_t> offsets = std::span(bins_).first(count_);
  PixelRange reach{~0U, 0};
  const uint32_t origin = collector.origin();
  for (uint32_t& offset : offsets) {
    offset -= origin;
    reach = {std::min(reach.first, offset), std::max(reach.last, offset)};
  }
  collector.add(offsets, reach);
}

}  // namespace halvard
