#pragma once

#include <vector>

#include "instrument/instrument.hpp"

namespace halvard {

// Each returns one value for each of a bank's pixels, by position. The file may hold other banks'
// rows too. Each throws `Error` if a row is wrong, or a pixel has none or two.

/// From the columns `id` and `difc`.
std::vector<double> read_difc_file(const Instrument& instrument, uint32_t bank);
/// From the columns `id`, `x`, `y` and `z`, or `id`, `l2` and `two_theta`.
std::vector<Position> read_position_file(const Instrument& instrument, uint32_t bank);

}  // namespace halvard
