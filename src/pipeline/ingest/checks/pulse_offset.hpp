#pragma once

#include <algorithm>
#include <deque>
#include <optional>
#include <vector>

#include "pipeline/ingest/timeline/timing_view.hpp"

namespace halvard::ingest {

/// How many pulses a source's watermark is ahead of timing's at the moments when it rises. It is
/// the median of the latest rises, so that a hiccup does not show.
class PulseOffset {
 public:
  static constexpr size_t kRises = 61;

  void see(Pulse closed, Era era, const TimingView& timing, double pulse_hz, Instant now) {
    if (closed == closed_) return;
    closed_ = closed;
    const Duration still = now - timing.moved_at;
    if (timing.idle || timing.era != era || still >= kTimingSilence) return offsets_.clear();
    // Timing's records close whole windows, so its place within one follows from the time.
    const auto ahead = static_cast<int64_t>(closed.value - timing.closed.value);
    offsets_.push_back(static_cast<double>(ahead) - to_seconds(still) * pulse_hz);
    if (offsets_.size() > kRises) offsets_.pop_front();
  }

  /// Negative if the source is behind. Nothing until it has risen while timing ran.
  std::optional<double> pulses() const {
    if (offsets_.empty()) return std::nullopt;
    std::vector<double> sorted(offsets_.begin(), offsets_.end());
    std::ranges::sort(sorted);
    return sorted[sorted.size() / 2];
  }

 private:
  Pulse closed_;
  std::deque<double> offsets_;
};

}  // namespace halvard::ingest
