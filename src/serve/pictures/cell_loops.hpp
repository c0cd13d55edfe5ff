#pragma once

// The loops over all of a picture's cells.

#include <cstdint>
#include <span>

namespace halvard::gateway {

/// Each cell is the sum of the next `step` values, or of the rest.
void join_steps(std::span<const uint64_t> values, uint32_t step, uint64_t* cells);

struct CellFigures {
  uint64_t total = 0;
  /// The least that is not 0, if there is one.
  uint64_t low = 0;
  uint64_t high = 0;
};

CellFigures figures_of(std::span<const uint64_t> cells);

/// Writes each cell as an unsigned number of 8, 16, 32 or 64 bits, which it must fit.
void write_exact(std::span<const uint64_t> cells, size_t bits, uint8_t* out);
/// Writes each as a byte: 0 for 0, and otherwise 1 to 255 by its logarithm.
void write_log8(std::span<const uint64_t> cells, const CellFigures& figures, uint8_t* out);

}  // namespace halvard::gateway
