#pragma once

#include <optional>
#include <string>

#include "model/instrument/instrument.hpp"

namespace halvard {

/// Times of flight are binned as they are sent. So if most of an axis of wavelength, d-spacing or Q
/// needs longer ones than the instrument has, its neutrons come in a later pulse's period, and
/// would be given wrong values. Returns that cause. `spec` has passed `check_histogram`. It may
/// read pixel files, and throws `Error` if one is wrong.
[[nodiscard]] std::optional<std::string> check_reach(const Instrument& instrument,
                                                     const HistogramSpec& spec);
/// The same for the histograms that the instrument starts with.
[[nodiscard]] std::optional<std::string> check_reach(const Instrument& instrument);

}  // namespace halvard
