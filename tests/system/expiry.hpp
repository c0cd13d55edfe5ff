#pragma once

#include "system/cluster.hpp"

namespace halvard::system {

/// Two exporters that are both on duty, with real retention and make-believe files. The file of
/// every second run is found damaged.
class Expiry {
 public:
  explicit Expiry(Cluster& cluster);

  /// Restarts one, and sets its wall clock a year ahead.
  void disturb(uint64_t random);
  /// Those whose events must all still be there.
  PulseRanges kept_pulses() const;
  bool has_let_go(RunId run) const { return let_go_.contains(run); }
  /// For when all is calm.
  std::vector<std::string> violations() const;

 private:
  struct Exporter;

  Cluster& cluster_;
  std::map<RunId, Instant> filed_at_;
  /// Those whose files have proved whole.
  std::set<RunId> let_go_;
  std::vector<std::string> violations_;
};

}  // namespace halvard::system
