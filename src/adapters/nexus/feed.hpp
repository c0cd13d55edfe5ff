#pragma once

#include <deque>
#include <future>

#include "adapters/nexus/routing.hpp"
#include "formats/batch.hpp"

namespace halvard::nexus {

/// A recording's events as batches, pulse after pulse. It reads the file on the caller's thread,
/// and sorts and packs the next few pulses on others.
class Feed {
 public:
  /// All or part of one pulse.
  struct Helping {
    /// By source, without `closed`.
    std::vector<std::vector<Batch>> batches;
    uint64_t events = 0;
    /// How many times of flight were not numbers or beyond 2.147 s.
    uint64_t clamped = 0;
    bool ends_pulse = false;
  };

  /// All three outlive it. The recording's first pulse gets the ID `first`.
  Feed(const Instrument& instrument, const Recording& recording, const Router& router, Pulse first);

  /// Not after the last pulse has ended.
  Helping next();

 private:
  /// How far one of the recording's streams has been played, and what has been read beyond.
  struct Place {
    size_t slice = 0;
    uint64_t done = 0;
    uint64_t ahead_first = 0;
    EventList ahead;
  };

  void start_helping();
  EventList read(size_t stream, uint64_t first, uint64_t count);

  const Instrument& instrument_;
  const Recording& recording_;
  const Router& router_;
  Pulse first_;
  uint64_t pulse_ = 0;
  std::vector<Place> places_;
  std::deque<std::future<Helping>> helpings_;
};

}  // namespace halvard::nexus
