#pragma once

#include <cstdint>
#include <filesystem>
#include <vector>

namespace halvard::nexus {

struct MappedPixel {
  uint32_t detector = 0;
  uint32_t spectrum = 0;
};

/// A table with the headings `Detector` and `Spectrum`, in order of spectrum. No detector is in it
/// twice.
std::vector<MappedPixel> read_spectrum_map(const std::filesystem::path& file);
/// Turns spectrum numbers into detector ids, unless the map is empty. One that it lacks becomes the
/// highest id.
void map_to_detectors(const std::vector<MappedPixel>& spectra, std::vector<uint32_t>& ids);

}  // namespace halvard::nexus
