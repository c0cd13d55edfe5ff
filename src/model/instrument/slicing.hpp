#pragma once

// A histogram's axes of the pulse cut it into slices, which are numbered in C order over those
// axes. Each slice has its own pulses, and so its own exposure. That is kept as whole numbers in a
// ledger, which follows the histogram's bins and is added up with them.

#include "model/instrument/instrument.hpp"

namespace halvard {

inline constexpr uint32_t kMaxSlices = 8192;

/// A ledger has these for each slice, and within that for each source. Only monitors have counts.
enum LedgerField : uint32_t {
  kLedgerPulses,
  kLedgerGoodPulses,
  kLedgerSkipped,
  kLedgerHeld,
  kLedgerCoarseCharge,
  kLedgerFineCharge,
  kLedgerCounts,
  kLedgerFields,
};

inline bool is_of_pulse(const Axis& axis) {
  return axis.quantity >= Quantity::kPeriod;
}
bool has_pulse_axis(const HistogramSpec& spec);
/// Null if it has none.
const Axis* sensor_axis(const HistogramSpec& spec);
/// Whether a window's counts have no place in it until the window's readings are known.
inline bool awaits_sensors(const HistogramSpec& spec) {
  return !spec.motors.empty() || sensor_axis(spec) != nullptr;
}

/// 0 if it takes every pulse alike, and so has no ledger.
uint32_t slice_count(const HistogramSpec& spec);
uint32_t slice_of_bin(std::span<const Axis> axes, uint32_t bin);
/// It starts a page.
uint32_t ledger_begin(const Instrument& instrument, const HistogramSpec& spec);
uint32_t ledger_size(const Instrument& instrument, const HistogramSpec& spec);
/// Of its bins and its ledger together.
uint32_t stored_size(const Instrument& instrument, const HistogramSpec& spec);

/// The histogram as workers fold it. They know no readings, so in place of a sensor's bins it has
/// one for each pulse of a window: the remainder of its ID.
HistogramSpec as_folded(const Instrument& instrument, HistogramSpec spec);

inline constexpr uint64_t kLeastWaitingWindows = 30;
/// For how many further pulses a window's counts are kept while its readings are awaited.
uint64_t waiting_pulses(const Instrument& instrument, const HistogramSpec& spec);

}  // namespace halvard
