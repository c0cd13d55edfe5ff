#pragma once

// The physics of the bin rule of docs/reference/instrument.md, written plainly for one event. Like
// the counter, it shares no code with the fold.

#include <optional>

#include "base/recent_pulses.hpp"
#include "model/instrument/geometry.hpp"

namespace halvard::recount {

struct WholeFlight {
  uint32_t lag = 0;
  double ns = 0;
};

/// One version of a description, without its pixels.
class Beamline {
 public:
  /// `axes` include all with a vector that it will be asked about.
  explicit Beamline(const Instrument& instrument, const std::vector<Axis>& axes = {});

  bool unwraps(SourceIndex source) const { return unwraps_[source]; }
  bool is_elastic() const { return incident_ == 0 && final_ == 0; }
  double emission_delay_ns() const { return delay_ns_; }
  /// Nothing if its pulse is too long ago to be known. Out of band, its time is NaN.
  std::optional<WholeFlight> unwrap(Pulse stamp, int32_t tof_ns, double flight_path_m) const;
  /// For any quantity that needs no pulse's facts and no bank's picture.
  double value(const Axis& axis, SourceIndex source, const PixelGeometry& pixel, WholeFlight flight,
               const RecentPulses& recent) const;

 private:
  /// The time from the sample to the pixel, and the energies before and after the sample.
  struct Legs {
    double after_us = 0;
    double incident = 0;
    double final = 0;
  };

  Legs legs(const PixelGeometry& pixel, double time_us) const;
  double scattering(const Axis& axis, const PixelGeometry& pixel, double time_us) const;
  double period(SourceIndex source, const PixelGeometry& pixel, WholeFlight flight,
                const RecentPulses& recent) const;

  Band band_;
  /// By source.
  std::vector<bool> unwraps_;
  std::vector<bool> is_monitor_;
  double period_ns_;
  double l1_m_;
  double delay_ns_;
  double incident_;
  double final_;
  std::array<Position, 3> hkl_rows_{};
  std::vector<std::pair<Axis, Position>> vector_rows_;
};

}  // namespace halvard::recount
