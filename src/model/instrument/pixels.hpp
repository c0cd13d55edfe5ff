#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "model/instrument/instrument.hpp"

namespace halvard {

/// How many pixels the instrument has, which is the size of its image.
uint32_t pixel_count(const Instrument& instrument);

/// A bank's ids by position.
std::vector<uint32_t> pixel_ids(const Bank& bank);

/// The same pixels as sorted ranges that neither overlap nor touch.
std::vector<PixelRange> normalise(std::vector<PixelRange> ranges);
/// The same for the same pixels, however they are listed. It is odd, and it is stored.
uint64_t hash_of_mask(const std::vector<PixelRange>& mask);

struct PixelPlace {
  uint32_t bank = 0;
  /// Its place in its bank's list of ids.
  uint32_t position = 0;
  uint32_t image_bin = 0;
};

/// Converts between pixel ids and image bins, in memory proportional to the number of id ranges.
class PixelMap {
 public:
  /// Consecutive ids with consecutive places.
  struct Stretch {
    PixelRange ids;
    PixelPlace first;

    PixelPlace place_of(uint32_t id) const {
      return {first.bank, first.position + (id - ids.first), first.image_bin + (id - ids.first)};
    }
  };

  explicit PixelMap(const Instrument& instrument);
  /// It knows only the pixels of these banks, which are in order.
  PixelMap(const Instrument& instrument, std::span<const uint32_t> banks);

  std::optional<PixelPlace> find(uint32_t id) const;
  /// The bank of the first of `ids`, if it has one, and a count of leading ids that share it. The
  /// count is at least 1, and may fall short.
  std::pair<std::optional<uint32_t>, size_t> leading_bank(std::span<const uint32_t> ids) const;
  /// `image_bin` is that of a pixel which it knows.
  uint32_t id_of(uint32_t image_bin) const;
  uint32_t first_bin_of(uint32_t bank) const { return first_bins_[bank]; }
  /// The pixels whose ids lie in `range`, in order of id.
  std::vector<Stretch> within(PixelRange range) const;
  std::span<const Stretch> by_id() const { return by_id_; }

 private:
  std::vector<Stretch>::const_iterator first_reaching(uint32_t id) const;

  std::vector<Stretch> by_bin_;
  std::vector<Stretch> by_id_;
  std::vector<uint32_t> first_bins_;
};

}  // namespace halvard
