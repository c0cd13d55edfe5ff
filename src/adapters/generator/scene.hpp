#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "adapters/generator/beamline.hpp"
#include "formats/source_record.hpp"
#include "model/instrument/instrument.hpp"

namespace halvard::generator {

/// What is played. The same traffic gives the same events.
struct Traffic {
  /// The mean over the whole play, of all sources together, in events a second.
  double rate = 1e6;
  uint64_t seed = 1;
  /// The hot bank's share of the detectors' events. Without it, twice another bank's.
  std::optional<double> hot_bank;
  /// The share of the detectors' events that falls on one pixel.
  double hot_pixel = 0;
  /// The share that comes in the prompt flash, in the first 50 microseconds of a pulse.
  double prompt = 0.002;
  /// About twice a second, a pulse is this many times as strong as the others.
  double burst = 1;
  /// Another bank becomes the hot one this often. With 0, none does.
  double hot_bank_seconds = 0;
  /// The share of the detectors' events that falls on one strip, a 64th of the hot bank's rows.
  double hot_strip = 0;
  /// Among the other banks, the kth busiest has the busiest one's events times k to minus this.
  double skew = 0;
  /// One of `sample_names`. Without it, the events only look like a powder's, and are uneven.
  std::string sample;
  /// Of a film to the beam, in degrees.
  double angle = 0.8;
};

/// The accelerator, the sample and its surroundings, as functions of the pulse's number in the
/// play.
class Scene {
 public:
  /// `pulses` is the length of the play, if it is known. `instrument` outlives the scene.
  Scene(const Instrument& instrument, const Traffic& traffic, std::optional<uint64_t> pulses);

  const Instrument& instrument() const { return instrument_; }
  const Traffic& traffic() const { return traffic_; }
  uint32_t hot_bank(uint64_t index = 0) const;
  /// Of the detectors' events.
  double share_of_bank(uint32_t bank, uint64_t index = 0) const;

  /// All but the ID and the time.
  PulseInfo pulse(uint64_t index) const;
  /// The mean number of events in all detectors together, and in each monitor.
  double detector_events(uint64_t index) const { return detector_scale_ * strength(index); }
  double monitor_events(uint64_t index) const { return monitor_scale_ * strength(index); }
  /// Null without a sample.
  const Beamline* beamline() const { return beamline_ ? &*beamline_ : nullptr; }
  /// How many reach that sample, as the mean over the pulses that the choppers use and skip.
  double neutrons(uint64_t index) const { return neutron_scale_ * strength(index); }
  /// By how much the heat has stretched the sample's lattice: from 1 to `kMostStretch`.
  double stretch(uint64_t index) const;
  /// All but their pulse ID.
  std::vector<Reading> readings(SourceIndex source, uint64_t index) const;

  static constexpr double kMostStretch = 1.012;

 private:
  double seconds(uint64_t index) const { return static_cast<double>(index) / instrument_.pulse_hz; }
  /// 1 for an ordinary pulse, and 0 for one with no beam.
  double strength(uint64_t index) const;

  const Instrument& instrument_;
  Traffic traffic_;
  /// Each bank's, while it is not the hot one.
  std::vector<double> weights_;
  double total_weight_ = 0;
  double detector_scale_ = 0;
  double monitor_scale_ = 0;
  std::optional<Beamline> beamline_;
  double neutron_scale_ = 0;
};

}  // namespace halvard::generator
