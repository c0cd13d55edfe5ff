#pragma once

#include <vector>

#include "model/instrument/instrument.hpp"
#include "model/instrument/number_table.hpp"

namespace halvard {

// Each returns one value for each of a bank's pixels, by position. The file may hold other banks'
// rows too. Each throws `Error` if a row is wrong, or a pixel has none or two, or
// a column that is not applied holds what might change the result.

/// From the columns `id` and `group`.
std::vector<double> read_group_file(const Instrument& instrument, uint32_t bank, TableRules rules);
/// From the columns `id` and `difc`. If any `difa` or `tzero` is not 0, each pixel has those three.
std::vector<double> read_difc_file(const Instrument& instrument, uint32_t bank, TableRules rules);
/// From the columns `id`, `x`, `y` and `z`, or `id`, `l2`, `two_theta` and perhaps `azimuth`.
std::vector<Position> read_position_file(const Instrument& instrument, uint32_t bank,
                                         TableRules rules);

}  // namespace halvard
