#include "adapters/nexus/spectrum_map.hpp"

#include <fmt/format.h>

#include <cmath>
#include <limits>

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
  while (table.next_row()) rows.push_back({id(*detector), id(spectrum)});
  if (rows.empty()) table.fail("the map has no rows");
  return rows;
}

}  // namespace halvard::nexus
