#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "fold/estimate.hpp"
#include "instrument/geometry.hpp"

namespace halvard {

/// One of a source's banks.
struct SlottedBank {
  uint32_t number = 0;
  uint32_t first_slot = 0;
  BankGeometry geometry;
};

/// What a `Binner` needs to know about the source. It outlives the binner.
struct SourceLayout {
  const Instrument& instrument;
  const SourceSpec& source;
  uint32_t slots = 0;
  /// In order of slot. None for a monitor.
  std::vector<SlottedBank> banks;
};

/// Applies the bin rule of one histogram with an axis to one source's events.
class Binner {
 public:
  /// `region` holds the slots that the histogram's region covers, if it has one.
  Binner(const SourceLayout& layout, HistogramSpec spec, std::span<const PixelRange> region);

  /// The source's events can only reach the bins from `first()` up to `end()`.
  uint32_t first() const { return first_group_ * axis_.bins; }
  uint32_t end() const { return end_group_ * axis_.bins; }
  /// Makes every result a distance from the bin `origin`.
  void count_from(uint32_t origin) { model_.origin = first() - origin; }

  // These affect only speed. A large table of scales is completed over several folds. It is fetched
  // whole if most of it will be wanted, and otherwise a block's worth at a time.
  void expect(size_t events);
  void ask_for(const Hits& hits) const;

  /// The bins of those hits that have one, in any order. The result lies in `estimates`.
  std::span<const uint32_t> bin(const Hits& hits, Estimates& estimates) const;

 private:
  float scale_of(const PixelGeometry& pixel) const;
  void add_scales(size_t count);
  void model_groups();
  bool formula_holds(const SlottedBank& bank) const;
  std::optional<uint32_t> exact_bin(uint32_t slot, int32_t tof_ns) const;

  const SourceLayout* layout_;
  HistogramSpec spec_;
  Axis axis_;
  uint32_t first_group_ = 0;
  uint32_t end_group_ = 1;
  /// Only of a logarithmic axis. Linear edges are quicker to compute than to fetch.
  std::vector<double> edges_;
  AxisModel model_;
  /// The slots before this have their scales.
  uint32_t scaled_ = 0;
  bool fetched_ = false;
};

}  // namespace halvard
