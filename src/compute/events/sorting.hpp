#pragma once

#include <cstdint>
#include <span>

#include "base/bytes.hpp"

namespace halvard::events {

/// As `pack`, but first puts the events in the order that packs and folds best: roughly by pixel,
/// and by time within a busy pixel. The same events in the same order give the same bytes.
Bytes sort_and_pack(std::span<const uint32_t> pixels, std::span<const int32_t> tofs_ns);

/// The same for all the events of `parts`, each of which is whole blocks.
Bytes sort_blocks(std::span<const Bytes> parts);

}  // namespace halvard::events
