#pragma once

// A program's own thread only packs its events, which takes a twentieth of the time of sorting
// them. The library's threads then sort several batches at once.

#include "formats/batch.hpp"

namespace halvard {

/// As `event_batch`, but it leaves even a large batch `unsorted`.
Batch unsorted_batch(Pulse pulse, std::span<const uint32_t> pixels,
                     std::span<const int32_t> tofs_ns);

/// The same for `event_batches`.
std::vector<Batch> unsorted_batches(Pulse pulse, std::span<const uint32_t> pixels,
                                    std::span<const int32_t> tofs_ns);

}  // namespace halvard
