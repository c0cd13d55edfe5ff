#pragma once

// Which slice each of a run's pulses belongs in, from its sensors' own records. Like the counter,
// it shares no code with the live path.

#include "serve/offline/run_readings.hpp"
#include "serve/recount/counter.hpp"
#include "serve/recount/run_rivals.hpp"

namespace halvard::recount {

class PulseSlices {
 public:
  /// Both references outlive it.
  PulseSlices(offline::History& history, const offline::Run& run,
              std::vector<HistogramSpan> histograms);

  /// Those histograms, and after them the ones that count each monitor by slice.
  std::vector<HistogramSpan> with_monitors() const;
  /// As `PulseFacts::sorted`.
  std::map<HistogramId, double> sorted(Pulse pulse) const;
  /// Fills in `sums.slices`, and takes the monitors' histograms out again.
  void finish(Sums& sums) const;

 private:
  /// All that it may have been, which is `kAnyValue` if it has none that the histogram can go by.
  ValueRange reading_at(const std::string& sensor, Pulse pulse, uint64_t patience) const;
  std::vector<Exposure> exposures_of(const HistogramSpan& span, const Sums& sums) const;

  const Instrument& instrument_;
  const offline::Run& run_;
  std::vector<HistogramSpan> histograms_;
  /// By place among those, the `waiting_pulses` of each that awaits sensors.
  std::map<size_t, uint64_t> patience_;
  std::map<std::string, std::vector<offline::SensorPoint>> points_;
  RunRivals rivals_;
  /// By the first pulse of the window, as in its last frame.
  std::map<Pulse, std::map<std::string, uint64_t>> waited_;
  /// By version of the description, and by name.
  std::map<uint64_t, std::map<std::string, Motor>> motors_;
};

}  // namespace halvard::recount
