#pragma once

#include "serve/pictures/picture.hpp"

namespace halvard::gateway {

/// The cells that count any of these pixels, as runs of their indices, in order.
std::vector<BinRun> cells_counting(const Instrument& instrument, const HistogramSpec& spec,
                                   const std::vector<Tile>& tiles,
                                   const std::vector<PixelRange>& pixels);

}  // namespace halvard::gateway
