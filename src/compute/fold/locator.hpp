#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "compute/events/blocks.hpp"
#include "compute/fold/counts.hpp"
#include "model/instrument/pixels.hpp"

namespace halvard {

/// The most lanes that the event loops use.
inline constexpr size_t kEventLanes = 16;

/// A block's events that are neither unknown nor masked.
struct Hits {
  /// A slot is a pixel's image bin less its source's origin. A monitor has only slot 0.
  std::span<const uint32_t> slots;
  /// Both arrays are aligned, and go on to the end of their last vector, with slots that are hit.
  const int32_t* tofs_ns = nullptr;
  /// The least and the greatest slot, if there is any.
  PixelRange reach;
  /// If it has any bits, it tells the slots as it does the pixels.
  events::PixelStair stair;
  /// If they are unwrapped, each one's whole flight, the same in single precision, and its lag.
  const double* flights_ns = nullptr;
  const float* rounded_ns = nullptr;
  const int32_t* lags = nullptr;

  double flight_ns(size_t at) const { return flights_ns != nullptr ? flights_ns[at] : tofs_ns[at]; }
};

/// Finds the pixels of one source's events.
class Locator {
 public:
  /// Consecutive ids that are all masked, or have consecutive slots.
  struct Segment {
    PixelRange ids;
    uint32_t first_slot = 0;
  };
  static constexpr uint32_t kMasked = ~uint32_t{0} - 1;
  static constexpr uint32_t kUnknown = ~uint32_t{0};

  /// `pixels` are those of the source's banks.
  Locator(const Instrument& instrument, const SourceSpec& source, const PixelMap& pixels,
          const std::vector<PixelRange>& mask);

  /// The image bin of slot 0, which starts a page.
  uint32_t origin() const { return origin_; }
  /// One more than the last slot.
  uint32_t slots() const { return slots_; }

  /// Adds the events that it leaves out to `tallies`. The result lies in `block`.
  Hits locate(events::Block& block, Tallies& tallies) const;

 private:
  void add_segments(const PixelMap::Stretch& stretch, const std::vector<PixelRange>& mask);
  void make_table();
  const Segment& segment_near(uint32_t id) const;
  void find_slots(events::Block& block, PixelRange reach) const;

  bool is_monitor_;
  uint32_t origin_ = 0;
  uint32_t slots_ = 1;
  /// In order of id.
  std::vector<Segment> segments_;
  /// With many segments, the slot of each id from the first on, and then one `kUnknown`.
  std::vector<uint32_t> table_;
};

}  // namespace halvard
