#pragma once

#include <deque>
#include <optional>
#include <set>
#include <vector>

#include "serve/api/fields.hpp"
#include "serve/pictures/delta.hpp"

namespace halvard::gateway {

/// The counts of some pixels of an image in each of the windows that changed last.
class RegionCounts {
 public:
  static constexpr size_t kWindows = 18'000;

  RegionCounts(HistogramId image, std::vector<BinRun> runs)
      : image_(image), runs_(std::move(runs)) {}

  /// `window` is all the deltas of one window so far, of which the last is new.
  void update(std::span<const std::shared_ptr<const Delta>> window);
  /// Takes one more delta of a window, if it lists that window.
  void correct(const Delta& delta);
  /// For counts that are given every delta of their windows. They keep the first `kWindows`.
  void accumulate(const Delta& delta);
  /// The last frame that changed it.
  uint64_t changed() const { return changed_; }
  size_t bytes() const { return runs_.size() * sizeof(BinRun) + kWindows * sizeof(Point); }
  /// Lists the last `listed` of them, less those of the `hidden` runs.
  Json describe(uint64_t seq, size_t listed, const std::set<RunId>& hidden = {}) const;
  /// Those of the last `listed`, with `kNoRun` if any is in none.
  std::set<RunId> runs(size_t listed) const;

 private:
  struct Point {
    Pulse begin;
    uint64_t counts = 0;
    bool complete = false;
    RunId run = kNoRun;
  };

  /// Removes the point of that window, and returns its counts.
  std::optional<uint64_t> take_counts(Pulse begin);
  void add(const Delta& newest, uint64_t counts);

  HistogramId image_;
  std::vector<BinRun> runs_;
  std::deque<Point> points_;
  /// The beginning of the latest window.
  Pulse latest_;
  uint64_t changed_ = 0;
};

}  // namespace halvard::gateway
