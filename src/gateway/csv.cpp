#include "gateway/csv.hpp"

#include <cmath>
#include <iterator>

#include "instrument/histogram.hpp"

namespace halvard::gateway {

std::string csv_text(std::string_view text) {
  std::string field;
  const size_t first = text.find_first_not_of(' ');
  if (first != std::string_view::npos && text.find_first_of("=+-@\t\r\n") == first) field = "'";
  for (const char character : text) field.append(character == '"' ? 2 : 1, character);
  return text.find_first_of(",;\"\t\r\n") == std::string_view::npos ? field : '"' + field + '"';
}

std::optional<double> divisor_of(const Normalisation& normalisation, const Exposure& exposure) {
  if (!normalisation.by_charge && !normalisation.by_monitor) return std::nullopt;
  double divisor = 0;
  if (normalisation.by_charge) {
    divisor = exposure.charge_uah;
  } else if (*normalisation.by_monitor < exposure.tallies.size()) {
    const Tallies& monitor = exposure.tallies[*normalisation.by_monitor];
    divisor = static_cast<double>(monitor.saved - monitor.vetoed);
  }
  if (divisor > 0) return divisor;
  throw Refusal(Status::kConflict, "these pulses have no {} to normalise by",
                normalisation.by_charge ? "proton charge" : "monitor counts");
}

std::string encode_csv(const Instrument& instrument, const HistogramSpec& spec, const Cells& cells,
                       std::optional<double> divisor) {
  std::string text = "bank,x,y";
  std::vector<double> edges;
  if (spec.axis) {
    edges = bin_edges(*spec.axis);
    text = fmt::format("group,{0} from ({1}),{0} to ({1})", quantity_name(spec.axis->quantity),
                       unit_of(spec.axis->quantity));
  }
  text += divisor ? ",counts,error,normalised,normalised_error\r\n" : ",counts,error\r\n";
  const auto out = std::back_inserter(text);
  for (const Tile& tile : cells.tiles) {
    const std::string bank = tile.bank ? csv_text(instrument.banks[*tile.bank].name) : "";
    for (uint32_t cell = 0; cell < tile.columns * tile.rows; ++cell) {
      const uint32_t x = tile.x + cell % tile.columns * tile.step_x;
      const uint32_t y = tile.y + cell / tile.columns * tile.step_y;
      if (spec.axis) {
        const uint32_t end = std::min(x + tile.step_x, tile.x + tile.width);
        fmt::format_to(out, "{},{},{}", tile.origin / tile.stride + y, edges[x], edges[end]);
      } else {
        fmt::format_to(out, "{},{},{}", bank, x, y);
      }
      const uint64_t count = cells.values[tile.offset + cell];
      const auto value = static_cast<double>(count);
      fmt::format_to(out, ",{},{:.7g}", count, std::sqrt(value));
      if (divisor) fmt::format_to(out, ",{},{:.7g}", value / *divisor, std::sqrt(value) / *divisor);
      text += "\r\n";
    }
  }
  return text;
}

}  // namespace halvard::gateway
