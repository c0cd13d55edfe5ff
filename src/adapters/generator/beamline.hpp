#pragma once

#include <vector>

#include "adapters/generator/alias_slots.hpp"
#include "adapters/generator/pulse_random.hpp"
#include "adapters/generator/samples.hpp"

namespace halvard::generator {

struct Events;
class Scene;

/// Draws the events that a sample gives an instrument's detectors and monitors.
class Beamline {
 public:
  static constexpr double kNeutronsPerMicroampHour = 1e8;

  /// Throws `Error` if the instrument has too many pixels for it.
  Beamline(const Instrument& instrument, const Sample& sample);

  /// The events of all sources for each neutron that reaches the sample.
  double yield() const { return yield_; }
  /// The flipper's state during the pulse numbered `index`.
  uint32_t period(uint64_t index) const { return index / 4 % periods_; }
  /// As `Emitter::draw`.
  void draw(const Scene& scene, SourceIndex source, uint64_t index, Pulse first,
            Events& events) const;

 private:
  /// A `Line` at a pixel, with its time counted from the pulse of its stamp.
  struct Cell {
    uint32_t id = 0;
    float time_ns = 0;
    float half_width_ns = 0;
    /// What it would be later by if the lattice were twice as large.
    float stretch_ns = 0;
  };
  /// What may arrive `lag` periods after its pulse, having met one state of the flipper.
  struct Arrivals {
    uint32_t lag = 0;
    uint32_t period = 0;
    double chance = 0;
    std::vector<AliasSlot<Cell>> slots;
  };
  struct Receiver {
    std::vector<Arrivals> arrivals;
    /// A time from this on gets a later stamp.
    double wrap_ns = 0;
    /// How far along their flight its neutrons pass the flipper, on average.
    double flipper_share = 0;
  };

  Receiver make_receiver(const Instrument& instrument, const Sample& sample,
                         const SourceSpec& source);
  void add_events(const Scene& scene, const Receiver& receiver, const Arrivals& arrivals,
                  uint64_t origin, PulseRandom& random, Events& events) const;

  uint32_t periods_;
  double yield_ = 0;
  /// By source.
  std::vector<Receiver> receivers_;
};

}  // namespace halvard::generator
