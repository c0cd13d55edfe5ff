#pragma once

// What goes into a histogram's ledger, and what is read from it. See model/instrument/slicing.hpp.

#include "formats/frame_commit.hpp"
#include "model/instrument/slicing.hpp"

namespace halvard {

/// Its first fields, in the order of `LedgerField`.
std::vector<uint64_t> ledger_entry(const Live& live);

/// By slice. Each has what every source was live for, and the monitors' counts.
std::vector<Exposure> slices_of(const Instrument& instrument, std::span<const uint64_t> ledger);

/// NaN if the sensor had none at that pulse of the frame.
double sensor_value(const Frame& frame, const std::string& name, Pulse pulse);
/// Those whose readings the window's events go by. Slow neutrons also arrive during skipped IDs, so
/// a window without pulses has its first ID.
std::vector<Pulse> sensed_pulses(const Window& window);
/// For each of those. Nothing if the frame does not tell of the sensor.
std::optional<std::vector<double>> sensor_values(const Frame& frame, const std::string& name);

}  // namespace halvard
