#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "adapters/generator/alias_slots.hpp"
#include "adapters/generator/event_table.hpp"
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

  /// One pulse's events, of which any stretch can be had. Most are drawn only then, so that they
  /// are still in the cache when they are packed.
  class Drawing {
   public:
    /// As for `draw`. The emitter outlives it.
    Drawing(const Emitter& emitter, uint64_t index, Pulse first = {});

    size_t size() const { return size_; }
    /// Replaces `events` with `count` of them, from `first` on.
    void take(size_t first, size_t count, Events& events) const;

   private:
    struct Part {
      size_t events = 0;
      /// The flash comes first, as it does in time.
      size_t flash_events = 0;
      uint64_t key = 0;
    };

    const Emitter& emitter_;
    float stretch_ = 1;
    /// For each of the emitter's tables. Without those, all events are in `drawn_`.
    std::vector<Part> parts_;
    Events drawn_;
    size_t size_ = 0;
  };

 private:
  /// Under a band, its `id` is its place among the target's `passbands`.
  using Pixel = EventTable::Pixel;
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
  /// Under a band: a bank, or a monitor as a bank of one pixel.
  struct Target {
    uint32_t bank = 0;
    std::vector<Slot> slots;
    /// The spectrum's quantiles, from 0 to 1.
    std::vector<float> quantiles;
    std::vector<Passband> passbands;
  };

  EventTable make_bank(uint32_t bank, double unit) const;
  Target make_chopped_bank(uint32_t bank, const Band& band);
  Passband passband_of(const Target& target, const Band& band, Pixel pixel, double flight_path_m);
  static double draw_flight(const Target& target, Pixel pixel, double stretch,
                            PulseRandom& pulse_random);
  void draw_chopped(const Band& band, uint64_t index, Events& events, Pulse first) const;
  /// Adds those of the neutrons of the pulse numbered `index` that arrive `lag` periods later.
  void add_arrivals(uint64_t index, uint32_t lag, double strength, Events& events) const;
  double mean_events(uint32_t bank, uint64_t index) const;

  const Scene& scene_;
  SourceIndex source_;
  bool monitor_;
  std::vector<Target> targets_;
  /// Without a band: one for each bank, or for the monitor.
  std::vector<EventTable> tables_;
  /// Nothing if times are played whole.
  std::optional<Band> band_;
  /// Under a band, how many whole periods its flights may last.
  uint32_t least_lag_ = UINT32_MAX;
  uint32_t most_lag_ = 0;
};

}  // namespace halvard::generator
