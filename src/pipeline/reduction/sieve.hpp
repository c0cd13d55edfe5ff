#pragma once

#include "formats/frame_commit.hpp"
#include "formats/reduction.hpp"
#include "pipeline/reduction/pulse_notes.hpp"

namespace halvard::reduction {

/// The pulses in whose windows the order's events may lie.
PulseRange pulses_to_read(const ReductionOrder& order);

/// Applies an order's veto mask and filter to the last frames of consecutive windows.
class Sieve {
 public:
  /// `order` outlives it.
  Sieve(const ReductionOrder& order, SensorRivals late_rivals);

  /// Those that the order describes anew, and so may make motors.
  const std::vector<std::string>& described_sensors() const { return described_sensors_; }
  /// Gives the frame those of its pulses. This comes first.
  void add_late_rivals(Frame& frame);
  /// Adds the frame's, before it is sifted.
  void note(const Frame& frame, PulseNotes& notes) const;
  /// Returns the window to fold by, in which a pulse that fails the filter is vetoed. The frame is
  /// left with only the pulses that pass. Throws `Error` if the frame cannot tell which do.
  Window sift(Frame& frame);

 private:
  const ReductionOrder& order_;
  /// From the last frame's last pulse on.
  SensorRivals late_rivals_;
  std::vector<double> sensor_edges_;
  std::vector<std::string> described_sensors_;
  /// As in the next window's `earlier`.
  std::optional<uint64_t> vetoed_;
  /// Of the pulses that pass.
  Flight flight_;
  /// Frames remember only those of the recorded motors.
  Strays strays_;
};

}  // namespace halvard::reduction
