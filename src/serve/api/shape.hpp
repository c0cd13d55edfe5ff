#pragma once

#include <cstdint>
#include <vector>

#include "model/instrument/instrument.hpp"
#include "serve/api/fields.hpp"

namespace halvard::gateway {

/// A polygon on a bank, in pixels. It holds the pixels whose centres it holds, by the even-odd
/// rule.
struct Shape {
  struct Corner {
    double x = 0;
    double y = 0;
  };
  uint32_t bank = 0;
  std::vector<Corner> corners;
};

/// The bins of a detector image from `begin` up to, but not including, `end`.
struct BinRun {
  uint32_t begin = 0;
  uint32_t end = 0;
  bool operator==(const BinRun&) const = default;
};

/// Those of all its makeups. A request is read before its makeup is known, so views and shapes
/// number banks by this list.
const std::vector<Bank>& every_bank(const Instrument& instrument);

/// These throw a `Refusal` for what the caller got wrong. The first gives such a bank's place among
/// the instrument's own.
uint32_t place_of_bank(const Instrument& instrument, uint32_t number);
uint32_t bank_named(const Instrument& instrument, const std::string& name);
Shape parse_shape(const Instrument& instrument, const Json& json);

/// The image bin of a bank's first pixel.
uint32_t first_bin_of(const Instrument& instrument, uint32_t bank);
/// In order. Throws a `Refusal` if there are more than a mask or region may have.
std::vector<BinRun> bins_in(const Instrument& instrument, const Shape& shape);
std::vector<PixelRange> pixels_in(const Instrument& instrument, const Shape& shape);

}  // namespace halvard::gateway
