#pragma once

#include <string>
#include <string_view>

#include "serve/pictures/picture.hpp"

namespace halvard::gateway {

/// One CSV field that a spreadsheet shows as this text, and never runs as a formula.
std::string csv_text(std::string_view text);

/// A row for each cell, under a row of column names. `divisors` are as from `divisors_for`, and a
/// cell that has nothing to be divided by has no normalised value. Its error includes the
/// `doubts`, if there are any, which are as from `doubts_for`.
std::string encode_csv(const Instrument& instrument, const HistogramSpec& spec, const Cells& cells,
                       std::span<const double> divisors, std::span<const double> doubts = {});

}  // namespace halvard::gateway
