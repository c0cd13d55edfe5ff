#pragma once

#include <algorithm>
#include <cstdint>
#include <cstdlib>
#include <cstring>
#include <memory>
#include <vector>

#include "base/check.hpp"
#include "compute/fold/locator.hpp"
#include "model/instrument/band.hpp"
#include "model/instrument/geometry.hpp"
#include "model/instrument/slicing.hpp"

namespace halvard {

/// One of a source's banks.
struct SlottedBank {
  uint32_t number = 0;
  uint32_t first_slot = 0;
  BankGeometry geometry;
};

/// What the steps of a fold need to know about the source. It outlives them.
struct SourceLayout {
  const Instrument& instrument;
  const SourceSpec& source;
  uint32_t slots = 0;
  /// In order of slot. None for a monitor.
  std::vector<SlottedBank> banks;

  const SlottedBank& bank_at(uint32_t slot) const {
    return *std::prev(std::ranges::upper_bound(banks, slot, {}, &SlottedBank::first_slot));
  }
  bool is_in_one_bank(PixelRange range) const {
    return banks.empty() || &bank_at(range.first) == &bank_at(range.last);
  }
  PixelGeometry pixel_at(uint32_t slot) const {
    if (banks.empty()) return {{}, source.flight_path_m};
    const SlottedBank& bank = bank_at(slot);
    return bank.geometry.at(slot - bank.first_slot);
  }
};

/// Whether all of the source's events that have one stamp have one value on the axis.
inline bool goes_by_stamp(const SourceLayout& layout, const Axis& axis) {
  return is_of_pulse(axis) && (axis.quantity != Quantity::kPeriod ||
                               band_of(layout.instrument, layout.source) == nullptr);
}

/// `region` is sorted, and empty if it covers every slot.
inline bool is_covered(const std::vector<PixelRange>& region, uint32_t slot) {
  if (region.empty()) return true;
  const auto range = std::ranges::lower_bound(region, slot, {}, &PixelRange::last);
  return range != region.end() && range->first <= slot;
}

/// A value for each slot, which is worked out when it is first wanted. Only those take memory.
template <class Value>
class SlotTable {
 public:
  explicit SlotTable(uint32_t slots)
      // NOLINTNEXTLINE(*-no-malloc): `new` would write every value
      : values_(static_cast<Value*>(std::malloc(slots * sizeof(Value))), std::free), known_(slots) {
    HALVARD_CHECK(values_ != nullptr);
  }

  /// Works out those of the hits, and returns the values by slot.
  template <class Make>
  const Value* of(const SourceLayout& layout, const Hits& hits, Make make) {
    const auto know = [&](uint32_t slot) {
      if (known_[slot] == Known::kYes) return;
      values_.get()[slot] = make(slot);
      known_[slot] = Known::kYes;
    };
    // A sorted block lies on few pixels, so one look at them all saves one for each event.
    const auto [first, last] = hits.reach;
    if (last - first > kSlotsPerHit * hits.slots.size() || !layout.is_in_one_bank(hits.reach)) {
      std::ranges::for_each(hits.slots, know);
    } else if (std::memchr(&known_[first], 0, last - first + 1) != nullptr) {
      for (uint32_t slot = first; slot <= last; ++slot) know(slot);
    }
    return values_.get();
  }

 private:
  static constexpr size_t kSlotsPerHit = 8;
  enum class Known : uint8_t { kNo, kYes };

  std::unique_ptr<Value, void (*)(void*)> values_;
  std::vector<Known> known_;
};

}  // namespace halvard
