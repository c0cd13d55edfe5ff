#pragma once

// A calibration's TZERO is a term of its fit for d-spacing. The other axes go by the emission
// delay.

#include <optional>
#include <string>

#include "model/instrument/instrument.hpp"

namespace halvard {

/// Whether an axis converts times otherwise than by the calibration, under some description.
bool may_pass_over_calibration(const HistogramSpec& spec);
/// The same under this one.
bool passes_over_calibration(const Instrument& instrument, const HistogramSpec& spec);

/// A sentence that says so, if such an axis counts a pixel whose TZERO is not the emission delay.
/// It reads calibrations' tables, and throws `Error` if it cannot.
std::optional<std::string> note_on_tzero(const Instrument& instrument, const HistogramSpec& spec);

/// The parts that a reduction with the parts `trial` counts by, where `own` are in force.
Parts with_trial(const Instrument& first, const Parts& own, const Parts& trial);
/// Without tables' values and motors' positions. Parts that are alike in this have the same note.
Parts at_rest(const Parts& parts);

}  // namespace halvard
