#pragma once

#include <optional>
#include <string>
#include <vector>

#include "adapters/kafka/runs.hpp"

namespace halvard::kafka {

/// Nobody would hear a refusal of Kafka's start. So while the roots have no room for another run,
/// the start waits, and so does every pulse after it. Their messages stay in Kafka, and the run
/// begins at its own time all the same. It only delays steps, so none of it is saved.
class StartGate {
 public:
  /// A backlog's steps have about so many starts, so that the gate can close between them.
  static constexpr size_t kStartsInAStep = 32;

  /// How far the next step may go, which would otherwise reach `due_ns`. `no_start` says why there
  /// is no room, if there is none. The beginning of each wait is added to `incidents`.
  int64_t limit_ns(const Runs& runs, int64_t due_ns, const std::string& no_start,
                   std::vector<Incident>& incidents);

 private:
  /// A start that came late is ordered whatever the limit, and its pulses must wait then too.
  std::optional<int64_t> closed_at_ns_;
};

}  // namespace halvard::kafka
