#pragma once

#include <span>
#include <vector>

#include "compute/fold/axis_kernel.hpp"
#include "compute/fold/collector.hpp"
#include "compute/fold/locator.hpp"
#include "compute/fold/source_layout.hpp"

namespace halvard {

/// Looks up the geometry of a block's events, once for all of a source's grids.
class GridInput {
 public:
  explicit GridInput(const SourceLayout& layout) : layout_(layout), pixels_(layout.slots) {}

  /// It gathers only the columns that the axes given here need.
  void serve(const Axis& axis);
  void gather(const Hits& hits);

  EventColumns events;

 private:
  const SourceLayout& layout_;
  SlotTable<PixelGeometry> pixels_;
  uint32_t needs_ = 0;
};

/// Applies the bin rule to one source's events, for a histogram with any axes or cuts.
class GridBinner {
 public:
  /// `region` holds the slots that the histogram covers, unless that is all of them. For an
  /// image, slot 0 has the bin `image_origin`.
  GridBinner(const SourceLayout& layout, HistogramSpec spec, std::span<const PixelRange> region,
             uint32_t image_origin, GridInput& input, LastingTables& tables);

  /// The source's events can only reach the bins from `first()` up to `end()`.
  uint32_t first() const { return first_; }
  uint32_t end() const { return end_; }

  /// `events` have been gathered for `hits`. `offset` is the `Slicer`'s.
  void bin(const Hits& hits, EventColumns& events, const RecentPulses& recent, uint32_t offset,
           Collector& collector);

 private:
  /// What the pixel alone adds to an event's bin, or NaN if it can have none.
  float start_of(uint32_t slot) const;

  const SourceLayout* layout_;
  HistogramSpec spec_;
  std::vector<PixelRange> region_;
  SlotTable<float> starts_;
  std::vector<AxisKernel> pixel_axes_;
  std::vector<AxisKernel> event_axes_;
  std::vector<AxisKernel> pixel_cuts_;
  std::vector<AxisKernel> event_cuts_;
  uint32_t group_bins_ = 1;
  uint32_t first_ = 0;
  uint32_t end_ = 0;
};

}  // namespace halvard
