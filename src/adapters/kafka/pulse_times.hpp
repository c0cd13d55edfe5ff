#pragma once

#include <optional>
#include <vector>

#include "adapters/kafka/cursor.hpp"

namespace halvard::kafka {

/// Remembers in little space when the numbered pulses were.
class PulseTimes {
 public:
  /// It keeps its state in `progress`, which `save` brings up to date.
  PulseTimes(Progress& progress, int64_t period_ns);

  int64_t period_ns() const { return period_ns_; }
  /// Gives the next ID to a pulse at this time.
  Pulse number(int64_t time_ns);
  /// The numbered pulse at this time, if there is one and it is remembered.
  std::optional<Pulse> find(int64_t time_ns) const;
  /// That pulse, or else the last before the time. Nothing if it is before all that are remembered.
  std::optional<Pulse> find_or_earlier(int64_t time_ns) const;
  /// Forgets the oldest pulses, but none that is open. Call it at the end of each step.
  void save();

 private:
  /// Where the time falls by its anchor, and the first pulse that is not that anchor's.
  std::optional<std::pair<Pulse, Pulse>> locate(int64_t time_ns) const;

  Progress& progress_;
  int64_t period_ns_;
  std::vector<Anchor> anchors_;
};

}  // namespace halvard::kafka
