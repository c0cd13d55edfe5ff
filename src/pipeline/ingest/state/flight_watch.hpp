#pragma once

#include <fmt/core.h>

#include <optional>
#include <string>
#include <utility>

#include "base/time.hpp"
#include "formats/batch.hpp"
#include "model/instrument/instrument.hpp"

namespace halvard::ingest {

/// Notices a detector whose times of flight stay within one period, though the description says
/// that flights last well beyond it. Its readout may count from the latest pulse, and then every
/// slow neutron gets a wrong wavelength. It is part of a stream's state, and judges one life.
class FlightWatch {
 public:
  static constexpr uint64_t kLeastSamples = 100;

  /// Takes a parcel's `sampled_flight_ns`, and the description as it is now.
  void see(const Instrument& instrument, int32_t flight_ns) {
    if (instrument.band) {
      *this = {};
      return;
    }
    ++samples_;
    // A readout that counts from the latest pulse may overshoot by its jitter.
    if (flight_ns > 1.02e9 / instrument.pulse_hz) ++long_samples_;
  }

  std::optional<std::string> problem(const Instrument& instrument) const {
    if (!seems_wrapped(instrument)) return std::nullopt;
    return fmt::format(
        "Its times of flight stay within one period, {:.4g} ms, though longest_flight_time_ms is "
        "{:g}. If it counts them from the latest pulse, slow neutrons are in wrong bins: state "
        "the choppers' band with wavelength_start.",
        1e3 / instrument.pulse_hz, to_seconds(instrument.longest_flight_time) * 1e3);
  }

  /// Has one batch of each window tell of it, so that the run's record and export do.
  void annotate(const Instrument& instrument, Batch& batch) {
    if (!batch.omission.empty() || !seems_wrapped(instrument)) return;
    const uint64_t window = batch.pulse.value / instrument.window_pulses;
    if (std::exchange(annotated_window_, window) == window) return;
    batch.omission =
        "its times of flight seem to lack whole periods, though longest_flight_time_ms says that "
        "flights are longer, so slow neutrons may be in wrong bins";
  }

 private:
  bool seems_wrapped(const Instrument& instrument) const {
    return to_seconds(instrument.longest_flight_time) * instrument.pulse_hz >= 1.25 &&
           samples_ >= kLeastSamples && long_samples_ * kLeastSamples < samples_;
  }

  std::optional<uint64_t> annotated_window_;
  uint64_t samples_ = 0;
  uint64_t long_samples_ = 0;

 public:
  MSGPACK_DEFINE(annotated_window_, samples_, long_samples_)
};

}  // namespace halvard::ingest
