#pragma once

// A histogram's axes of the pulse cut it into slices, which are numbered in C order over those
// axes. Each slice has its own pulses, and so its own exposure. That is kept as whole numbers in a
// ledger, which follows the histogram's bins and is added up with them.

#include "base/recent_pulses.hpp"
#include "model/instrument/instrument.hpp"

namespace halvard {

inline constexpr uint32_t kMaxSlices = 8192;

/// A ledger is a row of sheets. Each has an entry for each slice, and within that for each source.
/// These are the fields of the first sheet's entries. Only monitors have counts.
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

/// These count on through the next two sheets, which only IDs under a band fill. They tell whether
/// a slice's lags were fixed. See formats/unrest.hpp.
enum UnrestField : uint32_t {
  /// From these three follows whether its IDs have one geometry.
  kLedgerIds = kLedgerFields,
  kLedgerGeometries,
  kLedgerSquaredGeometries,
  /// The IDs at which the sensor's value came into the slice.
  kLedgerEntries,
  /// As in a `Passage`.
  kLedgerMoved,
  kLedgerMisjudged,
  kLedgerSkippedBeam,
  /// Not 0 if a motor's readings tell of more than the windows themselves.
  kLedgerStrayed,
  /// As in `Overruns`.
  kLedgerOverrunsAtEnds,
  kLedgerOverrunsElsewhere,
  /// With a period axis: all events, and those that passed the flipper after their stamp.
  kLedgerEvents,
  kLedgerWithoutPeriod,
  /// As in `Overruns`.
  kLedgerSlowAtEnds,
};
inline constexpr uint32_t kStepsSheet = 3;

/// The other sheets hold the steps of a `Surplus`, so short flights leave most of them empty. An
/// entry's first field counts the surpluses in it. Each adds a bias to the rest, which keeps them
/// above 0.
inline constexpr uint32_t kStepsPerSheet = kLedgerFields - 1;
/// The sheets from this one on hold its `passing`. Only a histogram with a period axis has them.
inline constexpr uint32_t kPassingSheet =
    kStepsSheet + 1 + (RecentPulses::kLags - 1) / kStepsPerSheet;
/// Of a histogram's bins and its ledger together.
inline constexpr uint32_t kMaxStoredBins = 1U << 28;

inline bool is_of_pulse(const Axis& axis) {
  return axis.quantity >= Quantity::kPeriod && axis.quantity <= Quantity::kSensor;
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
/// It is 1 if the others would not fit. The slices then have no rates under a band.
uint32_t sheet_count(const Instrument& instrument, const HistogramSpec& spec);
uint32_t sheet_size(const Instrument& instrument, const HistogramSpec& spec);
uint32_t ledger_size(const Instrument& instrument, const HistogramSpec& spec);
/// Of its bins and its ledger together.
uint32_t stored_size(const Instrument& instrument, const HistogramSpec& spec);
/// Whether it is that, or ends after the first sheet, which is all that f716f8f8 stored.
bool is_stored_size(const Instrument& instrument, const HistogramSpec& spec, uint32_t size);

/// The histogram as workers fold it. They know no readings, so in place of a sensor's bins it has
/// one for each pulse of a window: the remainder of its ID.
HistogramSpec as_folded(const Instrument& instrument, HistogramSpec spec);

inline constexpr uint64_t kLeastWaitingWindows = 30;
/// For how many further pulses a window's counts are kept while its readings are awaited.
uint64_t waiting_pulses(const Instrument& instrument, const HistogramSpec& spec);

}  // namespace halvard
