#pragma once

#include <cstdint>
#include <filesystem>
#include <vector>

namespace halvard::nexus {

struct MappedPixel {
  uint32_t detector = 0;
  uint32_t spectrum = 0;
};

/// A table with the headings `Detector` and `Spectrum`, in the order of its rows.
std::vector<MappedPixel> read_spectrum_map(const std::filesystem::path& file);

}  // namespace halvard::nexus
