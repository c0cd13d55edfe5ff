#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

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

  /// Replaces `events` with those of the pulse numbered `index`.
  void draw(uint64_t index, Events& events) const;

 private:
  struct Pixel {
    uint32_t id = 0;
    /// The flight time of the far end of the spectrum.
    float longest_ns = 0;
  };
  /// One of Walker's alias slots: the first pixel with chance `split` in 2^32, or else the second.
  struct Slot {
    uint32_t split = UINT32_MAX;
    std::array<Pixel, 2> pixels;
  };
  /// A bank, or a monitor as a bank of one pixel.
  struct Target {
    uint32_t bank = 0;
    std::vector<Slot> slots;
    /// The spectrum's quantiles, from 0 to 1.
    std::vector<float> quantiles;
  };

  static std::vector<Slot> make_slots(std::span<const Pixel> pixels, std::vector<double> weights);
  Target make_bank(uint32_t bank, double unit) const;
  void fill(const Target& target, float stretch, PulseRandom pulse_random,
            std::span<uint32_t> pixels, std::span<int32_t> tofs_ns) const;

  const Scene& scene_;
  SourceIndex source_;
  bool monitor_;
  std::vector<Target> targets_;
};

}  // namespace halvard::generator
