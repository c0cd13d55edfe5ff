#pragma once

// Which pixels a sum counts, and what their tables say about its curve.

#include <mutex>

#include "serve/curves/ingredients.hpp"

namespace halvard::gateway {

// `first` is the first description. These two go by the sum's banks and region, and not its groups.

uint64_t count_unmasked(const Instrument& first, const Counted& counted);
bool share_pixels(const Instrument& first, const Counted& one, const Counted& other);

/// Those of the sum's parts whose tables `PixelNotes` needs the values of.
Parts parts_for_notes(const Instrument& first, const Counted& counted);

/// Notes that take a look at every pixel, and may read pixel files. It keeps the last few, since a
/// live curve asks at every frame. Any thread may call it.
class PixelNotes {
 public:
  struct Found {
    std::optional<std::string> tzero;
    /// Of cells whose pixels are all masked.
    std::optional<std::string> masked;
  };

  /// It outlives this.
  explicit PixelNotes(const Instrument& first) : first_(first) {}

  /// Throws `Error`.
  Found operator()(const Counted& counted);

 private:
  const Instrument& first_;
  std::mutex mutex_;
  std::map<uint64_t, Found> kept_;
};

/// A checksum of all that decides which pixel is where, and in which of the sum's cells.
uint64_t layout_key(const Counted& counted);

}  // namespace halvard::gateway
