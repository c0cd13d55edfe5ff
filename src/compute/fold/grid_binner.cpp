#include "compute/fold/grid_binner.hpp"

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

#include "model/instrument/histogram.hpp"
#include "model/instrument/validate.hpp"

namespace halvard {

static_assert(kMaxHistogramBins <= 1U << std::numeric_limits<float>::digits);

void GridInput::gather(const Hits& hits) {
  const size_t count = events.count = hits.slots.size();
  if (hits.flights_ns != nullptr) {
    std::copy_n(hits.flights_ns, count, events.flight_ns.begin());
  } else {
    std::copy_n(hits.tofs_ns, count, events.flight_ns.begin());
  }
  for (size_t at = 0; at < count; ++at) {
    const uint32_t slot = hits.slots[at];
    const PixelGeometry& pixel = pixels_.at(slot, [&] { return layout_.pixel_at(slot); });
    events.x[at] = pixel.position[0];
    events.y[at] = pixel.position[1];
    events.z[at] = pixel.position[2];
    events.l2_m[at] = pixel.l2_m;
    events.path_m[at] = pixel.flight_path_m;
    events.difc[at] = pixel.difc;
    events.difa[at] = pixel.difa;
    events.tzero[at] = pixel.tzero;
  }
}

GridBinner::GridBinner(const SourceLayout& layout, HistogramSpec spec,
                       std::span<const PixelRange> region, LastingTables& tables)
    : layout_(&layout),
      spec_(std::move(spec)),
      region_(normalise({region.begin(), region.end()})),
      starts_(layout.slots) {
  const std::vector<Axis> axes = spec_.axes();
  for (size_t index = axes.size(); index-- > 0;) {
    const Axis& axis = axes[index];
    const bool is_of_pixel = axis.quantity == Quantity::kGroup ||
                             (axis.quantity == Quantity::kTwoTheta && !axis.gravity);
    (is_of_pixel ? pixel_axes_ : event_axes_)
        .emplace_back(layout.instrument, layout.source, axis, group_bins_, tables);
    group_bins_ *= axis.bins;
  }
  end_ = group_bins_;
  if (spec_.groups_per_bank == 0) return;
  first_ = layout.banks.front().number * spec_.groups_per_bank * group_bins_;
  end_ = (layout.banks.back().number + 1) * spec_.groups_per_bank * group_bins_;
}

float GridBinner::start_of(uint32_t slot) const {
  if (!is_covered(region_, slot)) return NAN;
  double start = 0;
  if (spec_.groups_per_bank > 0) {
    const SlottedBank& bank = layout_->bank_at(slot);
    start = group_bins_ * group_of(layout_->instrument, spec_, bank.number, slot - bank.first_slot);
  }
  for (const AxisKernel& kernel : pixel_axes_) {
    const PixelGeometry pixel = layout_->pixel_at(slot);
    start += kernel.step_of(kernel.axis.quantity == Quantity::kGroup
                                ? pixel.group
                                : two_theta_of(pixel.position[2] / pixel.l2_m));
  }
  return static_cast<float>(start);
}

void GridBinner::bin(const Hits& hits, EventColumns& events, const RecentPulses& recent,
                     Collector& collector) {
  std::ranges::transform(hits.slots, events.bins.begin(), [this](uint32_t slot) {
    return starts_.at(slot, [&] { return start_of(slot); });
  });
  for (const AxisKernel& kernel : event_axes_) {
    kernel.axis.quantity == Quantity::kPeriod ? kernel.find_periods(events, hits.lags, recent)
                                              : kernel.find_values(events);
    kernel.add_to_bins(events);
  }
  std::array<uint32_t, events::kBlockEvents> offsets;  // NOLINT(*-member-init)
  size_t count = 0;
  const uint32_t origin = collector.origin();
  for (const double bin : std::span(events.bins).first(events.count)) {
    // This gives -1 for NaN, without a branch.
    const auto number = static_cast<int32_t>(bin > -1 ? bin : -1);
    offsets[count] = static_cast<uint32_t>(number) - origin;
    count += number >= 0 ? 1 : 0;
  }
  const auto binned = std::span(offsets).first(count);
  PixelRange reach{~0U, 0};
  for (const uint32_t offset : binned)
    reach = {std::min(reach.first, offset), std::max(reach.last, offset)};
  collector.add(binned, reach);
}

}  // namespace halvard
