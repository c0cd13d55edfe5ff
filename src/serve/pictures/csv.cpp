#include "serve/pictures/csv.hpp"

#include <cmath>
#include <iterator>

#include "model/instrument/histogram.hpp"
#include "serve/pictures/slice_divisors.hpp"

namespace halvard::gateway {
namespace {

bool is_partly_masked(const Cells& cells, size_t cell) {
  if (!cells.partly_masked) return true;
  const auto run = std::ranges::upper_bound(*cells.partly_masked, cell, {}, &BinRun::end);
  return run != cells.partly_masked->end() && run->begin <= cell;
}

/// The columns that say where a cell of a histogram with axes lies.
class AxisColumns {
 public:
  AxisColumns(const HistogramSpec& spec, bool is_map)
      : axes_(spec.axes()), has_group_(!is_map && (!spec.outer_axes || spec.groups_per_bank > 0)) {
    if (is_map) axes_.erase(axes_.begin(), axes_.end() - 2);
    for (const Axis& axis : axes_) edges_.push_back(bin_edges(axis));
  }

  std::string headings() const {
    std::string text = has_group_ ? ",group" : "";
    for (const Axis& axis : axes_) {
      const std::string_view unit = unit_of(axis);
      const std::string in_unit = unit.empty() ? "" : fmt::format(" ({})", unit);
      for (const char* end : {"from", "to"})
        text += ',' + csv_text(fmt::format("{} {}{}", with_vector(axis_name(axis), axis.vector),
                                           end, in_unit));
    }
    return text.substr(1);
  }

  /// All but the last axis's, for cells that join these rows. Each range covers them all.
  std::string of_rows(uint32_t first, uint32_t last) const {
    std::string text;
    for (size_t axis = axes_.size() - 1; axis-- > 0;) {
      const uint32_t bins = axes_[axis].bins;
      const bool whole = first / bins != last / bins;
      text.insert(0, fmt::format("{},{},", edges_[axis][whole ? 0 : first % bins],
                                 edges_[axis][whole ? bins : last % bins + 1]));
      first /= bins;
      last /= bins;
    }
    return has_group_ ? fmt::format("{},{}", first, text) : text;
  }

  const std::vector<double>& last_edges() const { return edges_.back(); }

 private:
  std::vector<Axis> axes_;
  bool has_group_;
  std::vector<std::vector<double>> edges_;
};

}  // namespace

std::string csv_text(std::string_view text) {
  std::string field;
  const size_t first = text.find_first_not_of(' ');
  if (first != std::string_view::npos && text.find_first_of("=+-@\t\r\n") == first) field = "'";
  for (const char character : text) field.append(character == '"' ? 2 : 1, character);
  return text.find_first_of(",;\"\t\r\n") == std::string_view::npos ? field : '"' + field + '"';
}

std::string encode_csv(const Instrument& instrument, const HistogramSpec& spec, const Cells& cells,
                       std::span<const double> divisors, std::span<const double> doubts) {
  const AxisColumns columns(spec, !cells.tiles.empty() && cells.tiles.front().is_map);
  std::string text = spec.axis ? columns.headings() : "bank,x,y";
  std::string row_text;
  std::vector<double> along;
  std::vector<double> doubts_along{0};
  text += !divisors.empty() ? ",counts,error,normalised,normalised_error\r\n" : ",counts,error\r\n";
  const auto out = std::back_inserter(text);
  for (const Tile& tile : cells.tiles) {
    const std::string bank = tile.bank ? csv_text(instrument.banks[*tile.bank].name) : "";
    for (uint32_t cell = 0; cell < tile.columns * tile.rows; ++cell) {
      const uint32_t x = tile.x + cell % tile.columns * tile.step_x;
      const uint32_t y = tile.y + cell / tile.columns * tile.step_y;
      if (spec.axis) {
        const uint32_t end = std::min(x + tile.step_x, tile.x + tile.width);
        const uint32_t row = tile.origin / tile.grid.width;
        if (x == tile.x)
          row_text =
              columns.of_rows(row + y, row + std::min(y + tile.step_y, tile.y + tile.height) - 1);
        fmt::format_to(out, "{}{},{}", row_text, columns.last_edges()[x],
                       columns.last_edges()[end]);
      } else {
        fmt::format_to(out, "{},{},{}", bank, x, y);
      }
      const uint64_t count = cells.values[tile.offset + cell];
      const auto value = static_cast<double>(count);
      fmt::format_to(out, ",{},{:.7g}", count, std::sqrt(value));
      if (!divisors.empty()) {
        if (x == tile.x) {
          along = divisors_along(instrument, spec, divisors, tile, cell / tile.columns);
          if (!doubts.empty())
            doubts_along = divisors_along(instrument, spec, doubts, tile, cell / tile.columns,
                                          Amounts::kDoubts);
        }
        const double divisor = along[cell % along.size()];
        if (divisor > 0 && !is_partly_masked(cells, tile.offset + cell)) {
          const double off = value * doubts_along[cell % doubts_along.size()] / divisor;
          fmt::format_to(out, ",{},{:.7g}", value / divisor,
                         std::sqrt(value + off * off) / divisor);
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
