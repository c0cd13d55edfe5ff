#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "compute/fold/estimate.hpp"
#include "compute/fold/lasting_tables.hpp"
#include "compute/fold/source_layout.hpp"

namespace halvard {

/// Takes the emission delay off a block's times, once for all of a source's binners.
class SinceEmission {
 public:
  explicit SinceEmission(double delay_ns) : delay_ns_(delay_ns) {}

  /// The result lasts until the next call.
  Hits of(Hits hits);

 private:
  alignas(64) std::array<double, events::kBlockEvents> flights_ns_{};
  alignas(64) std::array<float, events::kBlockEvents> rounded_ns_{};
  double delay_ns_;
};

/// Applies the bin rule to one source's events, for a histogram with one axis whose values are in
/// proportion to the time of flight, or to its inverse. Axes that go by the stamp may come first.
class Binner {
 public:
  static bool suits(const SourceLayout& layout, const HistogramSpec& spec);

  /// `region` holds the slots that the histogram covers, unless that is all of them.
  Binner(const SourceLayout& layout, HistogramSpec spec, std::span<const PixelRange> region,
         LastingTables& tables);

  /// The source's events can only reach the bins from `first()` up to `end()`.
  uint32_t first() const { return first_group_ * axis_.bins; }
  uint32_t end() const { return end_group_ * axis_.bins; }
  /// Makes every result a distance from the bin `origin`.
  void count_from(uint32_t origin) { model_.origin = first() - origin; }

  /// Begins a fold. The estimate affects only speed.
  void expect(size_t events);

  /// Whether it takes hits from `SinceEmission`, and not with their times since the pulse.
  bool converts_times() const { return axis_.quantity != Quantity::kTimeOfFlight; }
  /// The bins of those hits that have one, in any order. The result lies in `estimates`.
  std::span<const uint32_t> bin(const Hits& hits, Estimates& estimates);
  /// They all lie within this.
  PixelRange reach_of(const Hits& hits) const;

 private:
  float scale_of(const PixelGeometry& pixel) const;
  void add_scales(uint32_t first, uint32_t end);
  /// Works out those that are missing, as far as this fold's allowance goes.
  bool has_scales(const Hits& hits);
  void model_groups();
  bool formula_holds(const SlottedBank& bank) const;
  std::optional<uint32_t> exact_bin(uint32_t slot, double flight_ns) const;

  const SourceLayout* layout_;
  HistogramSpec spec_;
  Axis axis_;
  std::vector<PixelRange> region_;
  uint32_t first_group_ = 0;
  uint32_t end_group_ = 1;
  /// Only of a logarithmic axis. Linear edges are quicker to compute than to fetch.
  LastingTables::Edges edges_;
  AxisModel model_;
  /// Whether each chunk of slots has its scales.
  std::vector<uint8_t> scaled_;
  size_t allowance_ = 0;
  bool few_events_ = false;
  static constexpr PixelRange kNoSlots{~0U, 0};
  /// The slots whose scales this fold has looked up lie within this.
  PixelRange used_ = kNoSlots;
};

}  // namespace halvard
