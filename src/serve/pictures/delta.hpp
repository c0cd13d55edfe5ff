#pragma once

#include <map>
#include <memory>
#include <set>
#include <span>
#include <vector>

#include "formats/frame_commit.hpp"
#include "formats/log_entry.hpp"
#include "serve/api/shape.hpp"
#include "serve/pictures/dense_bins.hpp"

namespace halvard::gateway {

/// A motor during the windows in which it was not always where the description has it.
struct OutOfStep {
  /// `kAnyValue` if it had none at some pulse.
  ValueRange values;
  bool was_read = false;

  void add(const OutOfStep& more) { *this = {values.with(more.values), was_read || more.was_read}; }
};

/// What one frame adds to its window, with the bins still compact.
struct Delta {
  uint64_t seq = 0;
  Pulse begin;
  Pulse end;
  RunId run = kNoRun;
  uint64_t settings_version = 0;
  bool complete = false;
  /// Of the whole window so far.
  Exposure exposure;
  /// The histograms that the window is known to have.
  std::vector<HistogramId> histograms;
  std::vector<Counts> counts;
  /// Unless it is known that none of the histograms awaits sensors.
  std::shared_ptr<const Frame> frame;
  /// By motor.
  std::map<std::string, OutOfStep> out_of_step;

  size_t bytes() const;
  bool has(HistogramId id) const;

  // Counts that are malformed are left out.
  void add_to(HistogramId id, DenseBins& sum) const;
  void subtract_from(HistogramId id, DenseBins& sum) const;
  /// `runs` are in order.
  uint64_t count_in(HistogramId id, std::span<const BinRun> runs) const;
};

struct Contents {
  Commit commit;
  CommitBody body;
};

/// Of an entry of the frame stream that was read whole. Nothing if it is malformed.
std::optional<Contents> contents_of(const log::Delivery& entry);

/// Null unless the commit is a frame for real pulses. `settings` may be those of any window.
std::shared_ptr<const Delta> delta_of(const Commit& commit, const CommitBody& body,
                                      const Settings& settings);

}  // namespace halvard::gateway
