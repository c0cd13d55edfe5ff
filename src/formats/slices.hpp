#pragma once

// What goes into a histogram's ledger, and what is read from it. See model/instrument/slicing.hpp.

#include <functional>

#include "formats/frame_commit.hpp"
#include "model/instrument/motors.hpp"
#include "model/instrument/slicing.hpp"

namespace halvard {

/// Its first fields, in the order of `LedgerField` and then on through the sheets.
std::vector<uint64_t> ledger_entry(const Live& live);
std::vector<uint64_t> ledger_entry(const Surplus& surplus);
/// During the flight's visit of that ID.
std::vector<uint64_t> ledger_entry(const Flight& flight, Pulse stamp);

/// Puts a histogram's stored bins from `first` on into a span of zeros.
using ReadStoredBins = std::function<void(uint32_t first, std::span<uint64_t>)>;

/// By slice. Each has what every source was live for, and the monitors' counts. `sum` is that of
/// all the windows whose bins are read.
std::vector<Exposure> slices_of(const Instrument& instrument, const HistogramSpec& spec,
                                const Exposure& sum, const ReadStoredBins& read);
/// Leaves the sum, and each of its sources, only the pulses that are in any of its slices.
void keep_only_sliced(const Instrument& instrument, std::span<const Exposure> slices,
                      Exposure& sum);

/// NaN if the sensor had none at that pulse of the frame.
double sensor_value(const Frame& frame, const std::string& name, Pulse pulse);
/// That value together with its rivals. It is `kAnyValue` if the sensor had none.
ValueRange possible_values(const Frame& frame, const std::string& name, Pulse pulse);
/// That value, or NaN if a rival is between other edges.
double sliced_value(const Frame& frame, const std::string& name, std::span<const double> edges,
                    Pulse pulse);
/// Those whose readings the window's events go by. Slow neutrons also arrive during skipped IDs, so
/// a window without pulses has its first ID.
std::vector<Pulse> sensed_pulses(const Window& window);
bool tells_of_sensor(const Frame& frame, const std::string& name);
/// Whether the sensor's value may have been between other edges just before one of those pulses.
bool enters_bin(const Frame& frame, const std::string& name, std::span<const double> edges,
                Pulse pulse);
/// Adds the motor to the frame's `strays`, if its readings bear on flights and are not as
/// described.
void note_stray(const NamedMotor& one, Frame& frame);

}  // namespace halvard
