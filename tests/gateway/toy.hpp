#pragma once

#include <map>
#include <vector>

#include "formats/frame_commit.hpp"
#include "model/instrument/instrument.hpp"
#include "serve/api/fields.hpp"
#include "serve/pictures/sum.hpp"

namespace halvard::gateway {

/// Banks `wide` (100 by 90, ids with a gap) and `tall` (3 by 70), a monitor `beam`, and the
/// histograms `image` (id 1) and `tof` (id 2; 2 groups a bank, 50 bins).
const Instrument& toy();
inline constexpr uint32_t kToyPixels = 100 * 90 + 3 * 70;

Counts counts_of(HistogramId id, uint32_t size, const std::map<uint32_t, uint64_t>& bins);

/// A frame for the six pulses of window number `window`, each with 0.5 uAh of charge.
Commit frame_commit(uint64_t seq, uint64_t window, bool complete);

/// The header and the cells of a picture that lacks its view's id.
std::pair<Json, std::string_view> split_picture(const Bytes& picture);

/// A sum of the image with these counts.
Summed image_of(const std::vector<uint64_t>& counts, uint32_t size = kToyPixels);

}  // namespace halvard::gateway
