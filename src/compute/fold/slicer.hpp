#pragma once

#include <map>

#include "compute/fold/folder.hpp"
#include "compute/fold/grid_binner.hpp"

namespace halvard {

/// Applies a histogram's axes of the pulse to one source's pulses, and fills its ledger.
class Slicer {
 public:
  /// `spec` is as it is folded. `sensors_known` is as for a `Folder`.
  Slicer(const SourceLayout& layout, const HistogramSpec& spec, bool sensors_known,
         LastingTables& tables);

  /// Whether `count` needs the events' columns for a period axis.
  bool needs_columns() const { return is_monitor_ && passing_.has_value(); }

  void begin() { ledger_.clear(); }
  /// The calls that follow are about this pulse.
  void take(const PulseBlocks& pulse);
  /// What the axes that go by the stamp add to each event's bin. Nothing if the pulse is off one.
  std::optional<uint32_t> offset() const { return offset_; }
  /// Notes a monitor's events, and those of any source that have no period. Only where `may_lack`
  /// is set are those looked for, and the columns must then serve a period axis.
  void count(const Hits& hits, GridInput* input, const RecentPulses& recent, bool may_lack);
  void count_overruns(uint64_t events, uint64_t slow, bool at_end) {
    add(slice_, at_end ? kLedgerOverrunsAtEnds : kLedgerOverrunsElsewhere, events);
    if (at_end) add(slice_, kLedgerSlowAtEnds, slow);
  }
  /// Returns the histogram's encoded bins with the ledger after them.
  Bytes finish(const Bytes& bins) const;

 private:
  /// Its kernel's stride is in slices.
  struct StampAxis {
    AxisKernel kernel;
    uint32_t bins_per_slice = 1;
  };

  double value_of(Quantity quantity, const PulseBlocks& pulse) const;
  /// Unless `slice` is NaN. `field` counts on through the sheets.
  void add(double slice, uint32_t field, uint64_t amount);

  const Instrument& instrument_;
  bool is_monitor_;
  bool takes_readings_;
  /// False in a window whose stored ledger has only the first sheet.
  bool notes_events_ = true;
  /// Of the source's entry in slice 0.
  uint32_t first_entry_;
  uint32_t sheet_size_;
  /// Of an entry, in all sheets.
  uint32_t fields_;
  std::vector<StampAxis> axes_;
  /// A period axis under a band, on which each event has its own value.
  std::optional<AxisKernel> passing_;
  /// What the pulse's stamp adds to its slice, or NaN.
  double slice_ = 0;
  std::optional<uint32_t> offset_;
  /// By stored bin.
  std::map<uint32_t, uint64_t> ledger_;
};

}  // namespace halvard
