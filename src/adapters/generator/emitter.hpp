#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "adapters/generator/alias_slots.hpp"
#include "adapters/generator/pulse_random.hpp"
#include "adapters/generator/scene.hpp"

namespace halvard::generator {

struct Events {
  /// Empty for a monitor.
  std::vector<uint32_t> pixels;
  std::vector<int32_t> tofs_ns;
};

/// Draws one source's events. Each is drawn afresh, so the statistics go on improving with time.
class Emitter {
 public:
  /// `scene` outlives it. A source that has no events gets none.
  Emitter(const Scene& scene, SourceIndex source);

  /// Replaces `events` with those that are stamped with the pulse numbered `index`, in a play that
  /// begins with the ID `first`. Under a band, earlier pulses have made most of them.
  void draw(uint64_t index, Events& events, Pulse first = {}) const;

 private:
  struct Pixel {
    /// Under a band, its place among the target's `passbands`.
    uint32_t id = 0;
    /// The flight time of the far end of the spectrum.
    float longest_ns = 0;
  };
  using Slot = AliasSlot<Pixel>;
  /// What the choppers let reach one pixel.
  struct Passband {
    uint32_t id = 0;
    double earliest_ns = 0;
    double latest_ns = 0;
    /// The part of the spectrum's quantiles that may lie between those.
    double first_quantile = 0;
    double last_quantile = 0;
    /// In a spectrometer, when the elastic line and that of the sample's one level come. Else 0.
    std::array<double, 2> lines_ns{};
  };
  /// A bank, or a monitor as a bank of one pixel.
  struct Target {
    uint32_t bank = 0;
    std::vector<Slot> slots;
    /// The spectrum's quantiles, from 0 to 1.
    std::vector<float> quantiles;
    std::vector<Passband> passbands;
  };

  static std::vector<Slot> make_slots(std::span<const Pixel> pixels, std::vector<double> weights);
  Target make_bank(uint32_t bank, double unit) const;
  Target make_chopped_bank(uint32_t bank, const Band& band);
  Passband passband_of(const Target& target, const Band& band, Pixel pixel, double flight_path_m);
  static double draw_flight(const Target& target, Pixel pixel, double stretch,
                            PulseRandom& pulse_random);
  void draw_chopped(const Band& band, uint64_t index, Events& events, Pulse first) const;
  /// Adds those of the neutrons of the pulse numbered `index` that arrive `lag` periods later.
  void add_arrivals(uint64_t index, uint32_t lag, double strength, Events& events) const;
  void fill(const Target& target, float stretch, PulseRandom pulse_random,
            std::span<uint32_t> pixels, std::span<int32_t> tofs_ns) const;

  const Scene& scene_;
  SourceIndex source_;
  bool monitor_;
  std::vector<Target> targets_;
  /// Nothing if times are played whole.
  std::optional<Band> band_;
  /// Under a band, how many whole periods its flights may last.
  uint32_t least_lag_ = UINT32_MAX;
  uint32_t most_lag_ = 0;
};

}  // namespace halvard::generator
