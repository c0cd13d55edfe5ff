#include "serve/pictures/csv.hpp"

#include <cmath>
#include <iterator>

#include "model/instrument/histogram.hpp"

namespace halvard::gateway {
namespace {

/// Of the cells whose first row is `y`. It is 0 if they join banks that differ in it.
double divisor_of_row(std::span<const double> divisors, const HistogramSpec& spec, const Tile& tile,
                      uint32_t y) {
  if (divisors.size() == 1) return divisors.front();
  if (tile.bank) return divisors[*tile.bank];
  const uint32_t first = y / spec.groups_per_bank;
  const uint32_t last =
      (std::min(y + tile.step_y, tile.y + tile.height) - 1) / spec.groups_per_bank;
  const auto joined = divisors.subspan(first, last - first + 1);
  return std::ranges::min(joined) == std::ranges::max(joined) ? joined.front() : 0;
}

}  // namespace

std::string csv_text(std::string_view text) {
  std::string field;
  const size_t first = text.find_first_not_of(' ');
  if (first != std::string_view::npos && text.find_first_of("=+-@\t\r\n") == first) field = "'";
  for (const char character : text) field.append(character == '"' ? 2 : 1, character);
  return text.find_first_of(",;\"\t\r\n") == std::string_view::npos ? field : '"' + field + '"';
}

std::string encode_csv(const Instrument& instrument, const HistogramSpec& spec, const Cells& cells,
                       std::span<const double> divisors) {
  std::string text = "bank,x,y";
  std::vector<double> edges;
  if (spec.axis) {
    edges = bin_edges(*spec.axis);
    text = fmt::format("group,{0} from ({1}),{0} to ({1})", quantity_name(spec.axis->quantity),
                       unit_of(spec.axis->quantity));
  }
  text += !divisors.empty() ? ",counts,error,normalised,normalised_error\r\n" : ",counts,error\r\n";
  const auto out = std::back_inserter(text);
  for (const Tile& tile : cells.tiles) {
    const std::string bank = tile.bank ? csv_text(instrument.banks[*tile.bank].name) : "";
    for (uint32_t cell = 0; cell < tile.columns * tile.rows; ++cell) {
      const uint32_t x = tile.x + cell % tile.columns * tile.step_x;
      const uint32_t y = tile.y + cell / tile.columns * tile.step_y;
      if (spec.axis) {
        const uint32_t end = std::min(x + tile.step_x, tile.x + tile.width);
        fmt::format_to(out, "{},{},{}", tile.origin / tile.grid.width + y, edges[x], edges[end]);
      } else {
        fmt::format_to(out, "{},{},{}", bank, x, y);
      }
      const uint64_t count = cells.values[tile.offset + cell];
      const auto value = static_cast<double>(count);
      fmt::format_to(out, ",{},{:.7g}", count, std::sqrt(value));
      if (!divisors.empty()) {
        const double divisor = divisor_of_row(divisors, spec, tile, y);
        if (divisor > 0) {
          fmt::format_to(out, ",{},{:.7g}", value / divisor, std::sqrt(value) / divisor);
        } else {
          text += ",,";
        }
      }
      text += "\r\n";
    }
  }
  return text;
}

}  // namespace halvard::gateway
