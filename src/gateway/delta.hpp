#pragma once

#include <deque>
#include <memory>
#include <span>
#include <vector>

#include "frames/commit.hpp"
#include "gateway/shape.hpp"

namespace halvard::gateway {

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

  size_t bytes() const;
};

/// Null unless the commit is a frame for real pulses. `settings` may be those of any window.
std::shared_ptr<const Delta> delta_of(const Commit& commit, const CommitBody& body,
                                      const Settings& settings);

/// The non-zero bins that a delta has for one histogram.
class Spread {
 public:
  /// Replaces the content. Counts that are malformed, or not of `size` bins, are left out.
  void load(const Delta& delta, HistogramId id, uint32_t size);

  void add_to(std::span<uint64_t> bins) const;
  void subtract_from(std::span<uint64_t> bins) const;
  /// `runs` are in order.
  uint64_t count_in(std::span<const BinRun> runs) const;

 private:
  std::vector<uint32_t> bins_;
  std::vector<uint64_t> counts_;
  /// Where each stretch of rising bins ends.
  std::vector<size_t> ends_;
};

/// Unpacks each delta once for all the sums and regions that want it.
class Unpacker {
 public:
  /// The result lasts until the next call.
  const Spread& spread(const Delta& delta, HistogramId id, uint32_t size);
  void release() { recent_.clear(); }

 private:
  struct Unpacked {
    uint64_t seq = 0;
    HistogramId id = 0;
    Spread spread;
  };
  std::deque<Unpacked> recent_;
};

}  // namespace halvard::gateway
