#pragma once

#include <string>
#include <string_view>

#include "gateway/picture.hpp"

namespace halvard::gateway {

/// One CSV field that a spreadsheet shows as this text, and never runs as a formula.
std::string csv_text(std::string_view text);

/// What the counts are to be divided by, if anything. Throws a `Refusal` if that is 0.
std::optional<double> divisor_of(const Normalisation& normalisation, const Exposure& exposure);

/// A row for each cell, under a row of column names.
std::string encode_csv(const Instrument& instrument, const HistogramSpec& spec, const Cells& cells,
                       std::optional<double> divisor);

}  // namespace halvard::gateway
