#pragma once

#include <algorithm>
#include <utility>

#include "compute/events/blocks.hpp"
#include "model/instrument/instrument.hpp"

namespace halvard::ingest {

/// Says over how many of a source's shares each batch is spread, so that a quiet source wakes few
/// workers. The batch's entry records the choice, so no count depends on how it was made. The
/// figures are in journal/quiet-sources.md.
class WidthChooser {
 public:
  /// A source with this many events in a pulse for each of its shares uses them all.
  static constexpr uint64_t kBusyEventsPerShare = 768;
  /// A quieter one uses a share for each so many, which fold in less time than a task costs.
  static constexpr uint64_t kQuietEventsPerShare = 16'384;
  /// An instrument with no more shares than this has too few workers to save anything.
  static constexpr uint64_t kFewShares = 16;

  WidthChooser(const Instrument& instrument, SourceIndex source)
      : instrument_(instrument), source_(source) {}

  /// As in `log::with_width`, for a batch that brings its pulse to so many events.
  uint16_t choose(Pulse pulse, uint64_t events_so_far) {
    if (pulse > pulse_) events_before_ = std::exchange(events_, 0);
    pulse_ = pulse;
    events_ = std::max(events_, events_so_far);
    uint64_t all_shares = 0;
    for (const SourceSpec& source : instrument_.sources) all_shares += source.shares;
    // A pulse may come in many small batches, and its first cannot tell how busy it is.
    const uint64_t events = std::max(events_, events_before_);
    const bool is_busy = events >= kBusyEventsPerShare * instrument_.sources[source_].shares;
    if (is_busy || all_shares <= kFewShares) return 0;
    return static_cast<uint16_t>(events / kQuietEventsPerShare + 1);
  }

  bool fills_every_share(uint64_t events) const {
    return events >= events::kBlockEvents * instrument_.sources[source_].shares;
  }

 private:
  const Instrument& instrument_;
  SourceIndex source_;
  Pulse pulse_;
  uint64_t events_ = 0;
  uint64_t events_before_ = 0;
};

}  // namespace halvard::ingest
