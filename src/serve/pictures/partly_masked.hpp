#pragma once

#include "serve/api/masks.hpp"
#include "serve/pictures/picture.hpp"

namespace halvard::gateway {

/// Whether each group, or each bin of an image, counts any of these pixels. Empty means that none
/// does.
std::vector<bool> groups_counting(const Instrument& instrument, const HistogramSpec& spec,
                                  const std::vector<PixelRange>& pixels);
/// The cells that count any of these pixels, as runs of their indices, in order.
std::vector<BinRun> cells_counting(const Instrument& instrument, const HistogramSpec& spec,
                                   const std::vector<Tile>& tiles,
                                   const std::vector<PixelRange>& pixels);

/// Whether the sum may count some pixel for only a part of its pulses. If not, its settings need
/// not be looked up.
bool may_count_partly(const Summed& summed);
/// Those pixels: the ones that were masked meanwhile, and on a `group` axis the regrouped ones.
std::vector<PixelRange> counted_partly(const Instrument& instrument, const Summed& summed,
                                       const Masked& masked);
/// The hash of the mask that all of the sum was counted under, if there is known to be one.
/// `masked` is null if the settings of its pulses cannot be read.
std::optional<uint64_t> one_mask_of(const Summed& summed, const Masked* masked);

}  // namespace halvard::gateway
