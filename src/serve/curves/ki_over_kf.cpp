#include "serve/curves/ki_over_kf.hpp"

#include <cmath>

#include "model/instrument/histogram.hpp"

namespace halvard::gateway {

Tile unjoined_tile(const HistogramSpec& spec, Tile tile) {
  const std::vector<Axis> axes = spec.axes();
  if (axes.back().quantity == Quantity::kEnergyTransfer) {
    std::tie(tile.step_x, tile.columns) = std::pair(1, tile.width);
  } else if (tile.is_map && axes[axes.size() - 2].quantity == Quantity::kEnergyTransfer) {
    std::tie(tile.step_y, tile.rows) = std::pair(1, tile.height);
  } else {
    throw Refusal(Status::kConflict,
                  "'ki_over_kf' needs an axis of energy transfer among the last two");
  }
  return tile;
}

std::vector<Weighed> weigh_by_ki_over_kf(const Counted& counted, FixedEnergy fixed) {
  const Tile& tile = counted.tile;
  const Tile fine = unjoined_tile(counted.spec, tile);
  const std::vector<Axis> axes = counted.spec.axes();
  const bool is_last = axes.back().quantity == Quantity::kEnergyTransfer;
  const std::vector<double> edges = bin_edges(axes[axes.size() - (is_last ? 1 : 2)]);
  std::vector<Weighed> cells(counted.counts.size());
  std::vector<bool> is_possible(cells.size());
  for (size_t at = 0; at < counted.unjoined.size(); ++at) {
    const size_t row = at / fine.columns;
    const size_t column = at % fine.columns;
    const size_t bin = is_last ? fine.x + column : fine.y + row;
    const size_t cell = is_last ? row * tile.columns + column / tile.step_x
                                : row / tile.step_y * tile.columns + column;
    const double transfer = (edges[bin] + edges[bin + 1]) / 2;
    const double incident = fixed.incident > 0 ? fixed.incident : fixed.final + transfer;
    const double factor = std::sqrt(incident / (incident - transfer));
    if (std::isfinite(factor)) is_possible[cell] = true;
    if (counted.unjoined[at] == 0) continue;
    const auto counts = static_cast<double>(counted.unjoined[at]);
    cells[cell].sum += factor * counts;
    cells[cell].variance += factor * factor * counts;
  }
  for (size_t cell = 0; cell < cells.size(); ++cell) {
    if (!is_possible[cell]) cells[cell].sum = NAN;
  }
  return cells;
}

}  // namespace halvard::gateway
