#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "serve/pictures/sum.hpp"

namespace halvard::gateway {

/// A rectangle of a histogram's bins, and the cells that it is reduced to.
struct Tile {
  std::optional<uint32_t> bank;
  /// The first bin of the whole that it is a part of, and how that is laid out.
  uint32_t origin = 0;
  PixelGrid grid;
  uint32_t x = 0;
  uint32_t y = 0;
  uint32_t width = 0;
  uint32_t height = 0;
  uint32_t step_x = 1;
  uint32_t step_y = 1;
  uint32_t columns = 0;
  uint32_t rows = 0;
  /// Its first cell.
  size_t offset = 0;
  /// A map adds up several wholes: `layers` in a row, in each of `groups` that are `group_bins`
  /// apart.
  bool is_map = false;
  uint32_t layers = 1;
  uint32_t groups = 1;
  uint32_t group_bins = 0;

  auto operator<=>(const Tile&) const = default;
};

/// A view of a sum, as numbers.
struct Cells {
  std::vector<Tile> tiles;
  std::vector<uint64_t> values;
  /// Those that count a pixel for only some of the pulses, because it was masked or regrouped, so
  /// that no divisor is right for them. Nothing if that is not known.
  std::optional<std::vector<BinRun>> partly_masked;
  /// As `one_mask_of` gives it.
  std::optional<uint64_t> mask;
  /// For a run's sum, how many late events the run has, if that is known.
  std::optional<uint64_t> late_events;
  /// Those that the sum does not heed, if all are known.
  std::optional<SensorDoubts> sensor_doubts;
  /// What its axes ignore of the description, if that is known.
  std::optional<std::vector<std::string>> notes;
};

/// Throws a `Refusal` if the view is empty or too large.
std::vector<Tile> plan_tiles(const Instrument& instrument, const View& view,
                             const HistogramSpec& spec);
/// Fills in the values of `cells`' tiles, reusing its memory.
void reduce(const Summed& summed, Cells& cells);

/// How the header of a picture or a curve begins.
Json describe(const Instrument& instrument, const HistogramSpec& spec, const Extent& extent,
              uint64_t seq);
/// A picture as docs/reference/api.md defines it, without the view's id.
Bytes encode_picture(const Instrument& instrument, const Summed& summed, const Cells& cells,
                     bool coarse, uint64_t seq);
/// The same for a picture without cells.
Bytes encode_picture(const Json& header);

}  // namespace halvard::gateway
