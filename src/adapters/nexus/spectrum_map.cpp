#include "adapters/nexus/spectrum_map.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <unordered_set>

#include "model/instrument/number_table.hpp"

namespace halvard::nexus {

std::vector<MappedPixel> read_spectrum_map(const std::filesystem::path& file) {
  const NumberTable::Names spectrum_names{"spectrum", "spectrumnumber", "spectrumno", "spec"};
  NumberTable table(file, spectrum_names);
  const size_t spectrum = table.column(spectrum_names).value_or(0);
  const auto detector = table.column({"detector", "detectorid", "detectornumber", "detid", "udet"});
  if (!detector) table.fail("these headings lack 'detector'");
  const auto id = [&](size_t column) {
    const double value = table.number(column);
    if (value < 0 || value > std::numeric_limits<uint32_t>::max() || value != std::floor(value)) {
      table.fail(fmt::format("{} is not an id", value));
    }
    return static_cast<uint32_t>(value);
  };
  std::vector<MappedPixel> rows;
  std::unordered_set<uint32_t> detectors;
  while (table.next_row()) {
    rows.push_back({id(*detector), id(spectrum)});
    if (!detectors.insert(rows.back().detector).second)
      table.fail(fmt::format("detector {} has a spectrum already", rows.back().detector));
  }
  if (rows.empty()) table.fail("the map has no rows");
  std::ranges::stable_sort(rows, {}, &MappedPixel::spectrum);
  return rows;
}

void map_to_detectors(const std::vector<MappedPixel>& spectra, std::vector<uint32_t>& ids) {
  if (spectra.empty()) return;
  for (uint32_t& id : ids) {
    // Spectra are nearly always numbered without a gap.
    const size_t guess = id - spectra.front().spectrum;
    const auto row = guess < spectra.size() && spectra[guess].spectrum == id
                         ? spectra.begin() + static_cast<ptrdiff_t>(guess)
                         : std::ranges::lower_bound(spectra, id, {}, &MappedPixel::spectrum);
    id = row != spectra.end() && row->spectrum == id ? row->detector
                                                     : std::numeric_limits<uint32_t>::max();
  }
}

}  // namespace halvard::nexus
