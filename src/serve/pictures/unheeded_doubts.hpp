#pragma once

#include "formats/source_record.hpp"
#include "serve/pictures/sum.hpp"

namespace halvard::gateway {

/// What the runs of a sum say of the readings that came after their windows were closed.
class KnownDoubts {
 public:
  /// `run` has all its late news.
  void add(const RunSummary& run);
  /// For a run whose late news cannot be had. `run` is null if nothing else of it can either.
  void add_unknown(const RunSummary* run);
  void add(const KnownDoubts& more);

  /// The sum's pulses that went by a sensor's value, though a reading that came too late for it may
  /// be of them.
  SensorDoubts unheeded_by(const Summed& summed) const;
  /// Whether there can be no others.
  bool are_all_for(const Summed& summed) const;

 private:
  LateDoubts late_;
  /// Those of sensors that gated their run. No reduction judges a gate again.
  SensorDoubts of_gates_;
  PulseRanges known_pulses_;
  bool may_lack_gates_ = false;
};

/// Gates apart.
bool goes_by_a_sensor(const Summed& summed);

}  // namespace halvard::gateway
