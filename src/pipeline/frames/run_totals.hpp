#pragma once

#include <deque>
#include <map>

#include "base/ids.hpp"
#include "compute/fold/totals.hpp"
#include "pipeline/frames/window_sorter.hpp"

namespace halvard {

/// The bins of the runs that are not retired. Very many of them may wait for a silent source, and
/// `Totals` takes up to 9 bytes a bin. So all but the few that were last added to are kept packed.
class RunTotals {
 public:
  static constexpr size_t kMaxUnpacked = 4;
  /// Once the packed ones take this much, gateways start no run until some have finished. Each
  /// counts as no less than the second, which stands for all else that is held of a run.
  static constexpr size_t kMaxPackedBytes = size_t{1} << 30;
  static constexpr size_t kLeastRunBytes = size_t{256} << 10;

  /// Returns false if `counts` is malformed; that run's totals are then unusable.
  [[nodiscard]] bool add(RunId run, const Counts& counts);
  /// The same for what a frame of a run brings. `sorted` has those of the window's histograms that
  /// await sensors.
  [[nodiscard]] bool add(const Instrument& instrument, std::span<const HistogramSpec* const> sorted,
                         const Frame& frame, std::span<const Counts> counts);
  void erase(RunId run);

  bool is_full() const { return packed_bytes_ >= kMaxPackedBytes; }
  bool contains(RunId run) const;
  /// Null unless it is among the last to be added to.
  const Totals* find_unpacked(RunId run) const;
  /// Empty if nothing was added to it.
  Totals copy_of(RunId run) const;
  std::map<RunId, Counts> to_counts() const;

  /// They hold the counts that wait for readings.
  using Sorters = std::map<RunId, std::map<HistogramId, WindowSorter>>;
  Sorters sorters;

 private:
  void erase_packed(RunId run);

  /// The last to be added to comes last.
  std::deque<std::pair<RunId, Totals>> unpacked_;
  size_t packed_bytes_ = 0;
  std::map<RunId, Counts> packed_;
};

}  // namespace halvard
