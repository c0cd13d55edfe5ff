#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "base/codec.hpp"
#include "base/ids.hpp"

namespace halvard::ingest {

/// The saved batches of one pulse that are `continued`, until the batch that ends them is saved.
/// To a program they were one call with one cursor, so after a crash it makes the whole call again.
class SplitEvents {
 public:
  /// Returns false if the batch only repeats one that an earlier life saved.
  [[nodiscard]] bool add(uint64_t checksum, uint64_t events) {
    const auto same = std::ranges::find_if(
        parts_, [&](const Part& part) { return part.inherited && part.checksum == checksum; });
    if (same != parts_.end()) {
      same->inherited = false;
      return false;
    }
    if (parts_.size() < kMostParts) parts_.push_back({checksum, events});
    return true;
  }
  /// This life's call is whole.
  void finish() {
    std::erase_if(parts_, [](const Part& part) { return !part.inherited; });
  }
  void begin_life() {
    for (Part& part : parts_) part.inherited = true;
  }

  /// If not 0, the pulse has only a part of some call's events.
  uint64_t events() const {
    uint64_t sum = 0;
    for (const Part& part : parts_) sum += part.events;
    return sum;
  }

 private:
  /// They travel in every entry. So many hold 2^32 events.
  static constexpr size_t kMostParts = 1024;

  struct Part {
    uint64_t checksum = 0;
    uint64_t events = 0;
    /// An earlier life saved it, and this one has not repeated it.
    bool inherited = false;
    MSGPACK_DEFINE(checksum, events, inherited)
  };

  std::vector<Part> parts_;

 public:
  MSGPACK_DEFINE(parts_)
};

/// The unfinished calls of closed pulses, which a later life makes again as late ones.
class ClosedSplits {
 public:
  /// The pulse has closed with these.
  void keep(Pulse pulse, SplitEvents split) {
    if (split.events() > 0) split_of(pulse) = std::move(split);
  }
  /// These three are as in `SplitEvents`.
  [[nodiscard]] bool add(Pulse pulse, uint64_t checksum, uint64_t events) {
    return split_of(pulse).add(checksum, events);
  }
  void finish(Pulse pulse) {
    for (Call& call : calls_) {
      if (call.pulse == pulse) call.split.finish();
    }
    std::erase_if(calls_, [](const Call& call) { return call.split.events() == 0; });
  }
  void begin_life() {
    for (Call& call : calls_) call.split.begin_life();
  }

 private:
  /// They travel in every entry, so the oldest give way. A crash leaves one for each thread.
  static constexpr size_t kMostCalls = 16;

  struct Call {
    Pulse pulse;
    SplitEvents split;
    MSGPACK_DEFINE(pulse, split)
  };

  SplitEvents& split_of(Pulse pulse) {
    const auto found = std::ranges::find(calls_, pulse, &Call::pulse);
    if (found != calls_.end()) return found->split;
    if (calls_.size() >= kMostCalls) calls_.erase(calls_.begin());
    return calls_.emplace_back(Call{pulse}).split;
  }

  std::vector<Call> calls_;

 public:
  MSGPACK_DEFINE(calls_)
};

}  // namespace halvard::ingest
