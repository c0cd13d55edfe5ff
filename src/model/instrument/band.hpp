#pragma once

// Unwrapping: which pulse made a neutron whose time counts from the latest one, and how long it
// flew.

#include <algorithm>
#include <cmath>
#include <optional>
#include <string>

#include "base/recent_pulses.hpp"
#include "model/instrument/instrument.hpp"

namespace halvard {

/// Under a band, no pixel that a table places is further than this from the sample.
inline constexpr double kFurthestTabledM = 40;

/// The band by which a source's times are unwrapped, or null.
inline const Band* band_of(const Instrument& instrument, const SourceSpec& source) {
  return instrument.band && !source.whole_times ? &*instrument.band : nullptr;
}

/// What the description lacks for unwrapping by its band, if it has one.
[[nodiscard]] std::optional<std::string> check_band(const Instrument& instrument);

/// Nanoseconds of flight for each metre.
inline double slowness_of(double wavelength) {
  return wavelength / 3.956034006e-6;
}

struct Unwrapped {
  static constexpr uint32_t kTooOld = RecentPulses::kLags;

  /// How many IDs before its stamp the pulse that made it is, or `kTooOld`.
  uint32_t lag = 0;
  /// NaN if it is out of band.
  double flight_ns = 0;
};

/// The rule of docs/reference/instrument.md, for the events that are stamped with one pulse.
struct UnwrapRule {
  UnwrapRule(const Band& band, double pulse_hz, Pulse stamp, double emission_delay_ns = 0)
      : period_ns(1e9 / pulse_hz),
        stride(band.stride),
        frame_ns(stride * period_ns),
        least_lag(static_cast<double>((id_of(stamp) + band.stride - band.phase) % band.stride)),
        least_slowness(slowness_of(band.start)),
        end_slowness(slowness_of(band.end.value_or(NAN))),
        delay_ns(emission_delay_ns) {}

  /// When the band's first neutron arrives.
  double earliest_ns(double flight_path_m) const {
    return least_slowness * flight_path_m + delay_ns;
  }

  Unwrapped operator()(int32_t tof_ns, double flight_path_m) const {
    const double early_ns = earliest_ns(flight_path_m) - (tof_ns + least_lag * period_ns);
    const double lag = least_lag + stride * std::max(std::ceil(early_ns / frame_ns), 0.0);
    const double flight_ns = tof_ns + lag * period_ns;
    const double end_ns = end_slowness * flight_path_m + delay_ns;
    const bool out = flight_ns >= end_ns || flight_ns + frame_ns < end_ns;
    return {lag < RecentPulses::kLags ? static_cast<uint32_t>(lag) : Unwrapped::kTooOld,
            out ? NAN : flight_ns};
  }

  double period_ns;
  double stride;
  /// Between the pulses in use.
  double frame_ns;
  /// That of the latest of them.
  double least_lag;
  double least_slowness;
  /// NaN if the band states no end.
  double end_slowness;
  double delay_ns;
};

}  // namespace halvard
