#include "compute/fold/grid_binner.hpp"

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

#include "model/instrument/histogram.hpp"
#include "model/instrument/needs.hpp"
#include "model/instrument/validate.hpp"

namespace halvard {

static_assert(kMaxHistogramBins <= 1U << std::numeric_limits<float>::digits);

void GridInput::gather(const Hits& hits) {
  const size_t count = hits.slots.size();
  events.begin(count);
  if (hits.flights_ns != nullptr) {
    std::copy_n(hits.flights_ns, count, events.flight_ns.begin());
  } else {
    std::copy_n(hits.tofs_ns, count, events.flight_ns.begin());
  }
  if (needs_ == 0) return;
  const PixelGeometry* const pixels =
      pixels_.of(layout_, hits, [this](uint32_t slot) { return layout_.pixel_at(slot); });
  const auto copy = [&, slots = hits.slots.data()](auto columns) {
#pragma GCC unroll 4
    for (size_t at = 0; at < count; ++at) columns(at, pixels[slots[at]]);
  };
  if ((needs_ & kNeedPlace) != 0) {
    gather_places(pixels, hits.slots.data(), events);
  } else if ((needs_ & (kNeedPath | kNeedPeriodDistance)) != 0) {
    copy([this](size_t at, const PixelGeometry& pixel) {
      events.l2_m[at] = pixel.l2_m;
      events.path_m[at] = pixel.flight_path_m;
    });
  }
  if ((needs_ & kNeedDifc) != 0) {
    copy([this](size_t at, const PixelGeometry& pixel) {
      events.difc[at] = pixel.difc;
      events.difa[at] = pixel.difa;
      events.tzero[at] = pixel.tzero;
    });
  }
}

void GridInput::serve(const Axis& axis) {
  const bool by_place = axis.quantity == Quantity::kQ && layout_.instrument.energy;
  needs_ |= by_place ? kNeedPath | kNeedPlace : needs_of(axis);
}

GridBinner::GridBinner(const SourceLayout& layout, HistogramSpec spec,
                       std::span<const PixelRange> region, uint32_t image_origin, GridInput& input,
                       LastingTables& tables)
    : layout_(&layout),
      spec_(std::move(spec)),
      region_(normalise({region.begin(), region.end()})),
      starts_(layout.slots) {
  const std::vector<Axis> axes = spec_.axes();
  for (size_t index = axes.size(); index-- > 0;) {
    const Axis& axis = axes[index];
    const uint32_t stride = std::exchange(group_bins_, group_bins_ * axis.bins);
    if (goes_by_stamp(layout, axis)) continue;
    (is_of_pixel(axis) ? pixel_axes_ : event_axes_)
        .emplace_back(layout.instrument, layout.source, axis, stride, tables);
    if (!is_of_pixel(axis)) input.serve(axis);
  }
  for (const Axis& cut : spec_.cuts) {
    (is_of_pixel(cut) ? pixel_cuts_ : event_cuts_)
        .emplace_back(layout.instrument, layout.source, cut, 0, tables);
    if (!is_of_pixel(cut)) input.serve(cut);
  }
  end_ = group_bins_;
  if (!spec_.axis) std::tie(first_, end_) = std::pair(image_origin, image_origin + layout.slots);
  if (spec_.groups_per_bank == 0) return;
  first_ = layout.banks.front().number * spec_.groups_per_bank * group_bins_;
  end_ = (layout.banks.back().number + 1) * spec_.groups_per_bank * group_bins_;
}

float GridBinner::start_of(uint32_t slot) const {
  if (!is_covered(region_, slot)) return NAN;
  double start = spec_.axis ? 0 : first_ + slot;
  const SlottedBank& bank = layout_->bank_at(slot);
  const uint32_t position = slot - bank.first_slot;
  if (spec_.groups_per_bank > 0)
    start = group_bins_ * group_of(layout_->instrument, spec_, bank.number, position);
  const auto value_for = [&](const AxisKernel& kernel) {
    const Quantity quantity = kernel.axis.quantity;
    if (!is_of_picture(quantity)) return value_of_pixel(quantity, bank.geometry.at(position), {});
    return value_of_pixel(quantity, {},
                          layout_->instrument.banks[bank.number].grid().cell_of(position));
  };
  for (const AxisKernel& cut : pixel_cuts_) {
    if (!cut.holds(value_for(cut))) return NAN;
  }
  for (const AxisKernel& kernel : pixel_axes_) start += kernel.step_of(value_for(kernel));
  return static_cast<float>(start);
}

void GridBinner::bin(const Hits& hits, EventColumns& events, const RecentPulses& recent,
                     uint32_t offset, Collector& collector) {
  if (spec_.axis && region_.empty() && spec_.groups_per_bank == 0 && pixel_axes_.empty() &&
      pixel_cuts_.empty()) {
    events.bins.fill(offset);
  } else {
    const float* const starts =
        starts_.of(*layout_, hits, [this](uint32_t slot) { return start_of(slot); });
    double* bin = events.bins.data();
#pragma GCC unroll 8
    for (const uint32_t slot : hits.slots) *bin++ = starts[slot] + static_cast<double>(offset);
  }
  for (const AxisKernel& cut : event_cuts_) {
    cut.find_values(events);
    cut.drop_others(events);
  }
  for (const AxisKernel& kernel : event_axes_) {
    kernel.axis.quantity == Quantity::kPeriod ? kernel.find_periods(events, hits.lags, recent)
                                              : kernel.find_values(events);
    kernel.add_to_bins(events);
  }
  std::array<uint32_t, events::kBlockEvents + kEventLanes> offsets;  // NOLINT(*-member-init)
  PixelRange reach;
  const auto binned = list_bins(events, collector.origin(), offsets.data(), reach);
  collector.add(binned, reach);
}

}  // namespace halvard
