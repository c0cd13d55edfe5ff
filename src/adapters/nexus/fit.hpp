#pragma once

// Holds a file against the instrument that is to count it: its rate, charge, vetoes, geometry and
// sensors.

#include <vector>

#include "adapters/nexus/replay.hpp"
#include "model/instrument/instrument.hpp"

namespace halvard::nexus {

/// Whether it vetoes any of its own pulses, or of the earlier ones that made its first events.
bool vetoes_any(const Recording& recording);

/// Throws `Error` with the first reason why the instrument would give wrong numbers for the file.
void check_fit(const Instrument& instrument, const Recording& recording,
               const ReplayOptions& options, uint32_t veto_mask, const Note& note);

/// What one of the instrument's sources sends of the file's logs, in its sensors' units.
struct SourceReadings {
  /// How each of its sensors stands before the first pulse, which may be without a value.
  std::vector<Reading> opening;
  /// In order of pulse.
  std::vector<Reading> later;
};

/// By source. Throws `Error` if a sensor's log is in doubt, or in a unit that cannot be converted.
std::vector<SourceReadings> fit_readings(const Instrument& instrument, const Recording& recording,
                                         const Note& note);

}  // namespace halvard::nexus
