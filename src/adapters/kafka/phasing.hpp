#pragma once

#include "adapters/kafka/config.hpp"
#include "adapters/kafka/pulse_times.hpp"
#include "adapters/kafka/yield.hpp"

namespace halvard::kafka {

/// With pulse skipping, gives the pulses in use the IDs of the description's phase. While messages
/// tell of pulse after pulse, the IDs stay in phase however the period drifts. Across any stretch
/// without them, periods are counted, which is sure only as far as the rate's tolerance allows.
class Phasing {
 public:
  /// It keeps its state in `progress`.
  Phasing(const Instrument& instrument, const Config& config, Progress& progress,
          const PulseTimes& times)
      : instrument_(instrument), config_(config), progress_(progress), times_(times) {}

  /// A pulse at this time is about to be numbered. Skips the IDs that are out of phase, and gives
  /// the pulse's run an omission if the phase is in doubt.
  void prepare(int64_t time_ns, bool has_messages, Yield& yield);

 private:
  /// The latest pulse that the stated one tells the phase of, with an ID of that phase.
  Anchor adopt_stated(const Band& band);
  void skip_ids(const Band& band, Anchor known, int64_t time_ns, Yield& yield);
  void note_drift(int64_t span_ns);
  double periods_in(int64_t span_ns) const;
  bool is_too_long(int64_t span_ns) const;
  void mark(int64_t time_ns, Yield& yield);

  const Instrument& instrument_;
  const Config& config_;
  Progress& progress_;
  const PulseTimes& times_;
  bool was_told_ = false;
};

}  // namespace halvard::kafka
