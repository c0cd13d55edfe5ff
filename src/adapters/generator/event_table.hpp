#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "adapters/generator/alias_slots.hpp"

namespace halvard::generator {

/// Draws the events of one bank or monitor, many at a time.
///
/// Looking a pixel and a time up for each event would be most of the cost. So events come in runs,
/// from rows of shuffled tables that follow each other. A run from a random start gives each row
/// the same chance as drawing them one by one.
class EventTable {
 public:
  struct Pixel {
    uint32_t id = 0;
    /// The flight time of the far end of the spectrum.
    float longest_ns = 0;
  };

  /// `quantiles` cut the spectrum, from 0 to 1, into steps of equal chance.
  EventTable(std::span<const AliasSlot<Pixel>> slots, std::span<const float> quantiles);

  /// Gives the events from `first` on of the sequence that `key` fixes. They are the same however
  /// the sequence is cut, and on every CPU.
  void fill(uint64_t key, float stretch, size_t first, std::span<uint32_t> pixels,
            std::span<int32_t> tofs_ns) const;
  float any_longest_ns() const { return columns_.longest_ns[0].front(); }

  /// The slots and the steps, by field. The first run's worth of each is repeated at the end.
  struct Columns {
    std::vector<int32_t> splits;
    std::array<std::vector<uint32_t>, 2> ids;
    std::array<std::vector<float>, 2> longest_ns;
    /// In units of 2^-30. A width is to be multiplied by a number below 2^31.
    std::vector<int32_t> beginnings;
    std::vector<float> widths;
    size_t slots = 0;
    size_t quantiles = 0;
    size_t run_events = 0;
  };
  /// Where it starts in the two tables, and the seed of its other choices.
  struct Run {
    uint32_t slot = 0;
    uint32_t quantile = 0;
    uint32_t dice = 0;
  };

 private:
  Run draw_run(uint64_t key, size_t number) const;

  Columns columns_;
};

}  // namespace halvard::generator
