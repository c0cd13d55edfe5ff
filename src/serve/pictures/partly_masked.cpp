#include "serve/pictures/partly_masked.hpp"

#include <algorithm>
#include <functional>

#include "model/instrument/histogram.hpp"
#include "model/instrument/pixels.hpp"

namespace halvard::gateway {
namespace {

/// Visits those of `pixels` that the histogram counts.
void visit_counted(const Instrument& instrument, const HistogramSpec& spec,
                   const std::vector<PixelRange>& pixels,
                   const std::function<void(const PixelPlace&)>& visit) {
  const PixelMap map(instrument);
  const std::vector<PixelRange> region = normalise(spec.region);
  for (const PixelRange& range : pixels) {
    for (const PixelMap::Stretch& stretch : map.within(range)) {
      const std::string& bank = instrument.banks[stretch.first.bank].name;
      if (!spec.banks.empty() && std::ranges::count(spec.banks, bank) == 0) continue;
      for (uint64_t id = stretch.ids.first; id <= stretch.ids.last; ++id) {
        const auto part = std::ranges::lower_bound(region, id, {}, &PixelRange::last);
        if (region.empty() || (part != region.end() && part->first <= id))
          visit(stretch.place_of(static_cast<uint32_t>(id)));
      }
    }
  }
}

void flag_pixel(const Tile& tile, uint32_t position, std::vector<bool>& cells) {
  const auto [column, row] = tile.grid.cell_of(position);
  const uint32_t x = column - tile.x;
  const uint32_t y = row - tile.y;
  if (x < tile.width && y < tile.height)
    cells[tile.offset + size_t{y / tile.step_y} * tile.columns + x / tile.step_x] = true;
}

void flag_rows(const Tile& tile, const HistogramShape& shape, const std::vector<bool>& groups,
               std::vector<bool>& cells) {
  const uint32_t origin = tile.origin / shape.bins + tile.y;
  for (uint32_t row = 0; row < tile.rows; ++row) {
    const uint32_t first = origin + row * tile.step_y;
    const uint32_t last = std::min(first + tile.step_y, origin + tile.height) - 1;
    if (std::any_of(groups.begin() + first / shape.rows_per_group,
                    groups.begin() + last / shape.rows_per_group + tile.groups, std::identity())) {
      const size_t begin = tile.offset + size_t{row} * tile.columns;
      std::fill_n(cells.begin() + static_cast<ptrdiff_t>(begin), tile.columns, true);
    }
  }
}

bool has_own_mask(const Summed& summed) {
  return summed.order && summed.order->mask;
}

bool may_be_remasked(const Summed& summed) {
  return !has_own_mask(summed) && !summed.extent.exposure.one_mask();
}

bool may_be_regrouped(const Summed& summed) {
  const Exposure& exposure = summed.extent.exposure;
  return exposure.first_revision != exposure.last_revision &&
         goes_by(summed.spec, Quantity::kGroup);
}

}  // namespace

bool may_count_partly(const Summed& summed) {
  return !summed.extent.empty() && (may_be_remasked(summed) || may_be_regrouped(summed));
}

std::vector<PixelRange> counted_partly(const Instrument& instrument, const Summed& summed,
                                       const Masked& masked) {
  std::vector<PixelRange> pixels;
  if (may_be_remasked(summed)) pixels = masked.partly;
  if (!may_be_regrouped(summed)) return pixels;
  for (const Bank& bank : instrument.banks) {
    const bool has_own = summed.order && summed.order->parts.contains("grouping/" + bank.name);
    if (!has_own && masked.regrouped.contains(bank.name))
      pixels.insert(pixels.end(), bank.ids.ranges().begin(), bank.ids.ranges().end());
  }
  return normalise(std::move(pixels));
}

std::optional<uint64_t> one_mask_of(const Summed& summed, const Masked* masked) {
  if (summed.order && summed.order->mask) return hash_of_mask(*summed.order->mask);
  if (const std::optional<uint64_t> known = summed.extent.exposure.one_mask()) return known;
  if (summed.extent.empty() || masked == nullptr || !masked->partly.empty()) return std::nullopt;
  return hash_of_mask(masked->throughout);
}

std::vector<bool> groups_counting(const Instrument& instrument, const HistogramSpec& spec,
                                  const std::vector<PixelRange>& pixels) {
  if (pixels.empty() || !spec.monitor.empty()) return {};
  std::vector<uint32_t> origins{0};
  for (const Bank& bank : instrument.banks)
    origins.push_back(origins.back() + bank.width * bank.height);
  std::vector<bool> groups(spec.axis ? shape_of(instrument, spec).groups : origins.back());
  visit_counted(instrument, spec, pixels, [&](const PixelPlace& place) {
    const uint32_t group = spec.axis ? group_of(instrument, spec, place.bank, place.position)
                                     : origins[place.bank] + place.position;
    if (group < groups.size()) groups[group] = true;
  });
  return groups;
}

std::vector<BinRun> cells_counting(const Instrument& instrument, const HistogramSpec& spec,
                                   const std::vector<Tile>& tiles,
                                   const std::vector<PixelRange>& pixels) {
  if (pixels.empty() || !spec.monitor.empty()) return {};
  std::vector<bool> cells(tiles.back().offset + size_t{tiles.back().rows} * tiles.back().columns);
  if (spec.axis) {
    const HistogramShape shape = shape_of(instrument, spec);
    const std::vector<bool> groups = groups_counting(instrument, spec, pixels);
    for (const Tile& tile : tiles) flag_rows(tile, shape, groups, cells);
  } else {
    visit_counted(instrument, spec, pixels, [&](const PixelPlace& place) {
      const auto tile = std::ranges::lower_bound(tiles, std::optional(place.bank), {}, &Tile::bank);
      if (tile != tiles.end() && tile->bank == place.bank) flag_pixel(*tile, place.position, cells);
    });
  }
  std::vector<BinRun> runs;
  for (uint32_t cell = 0; cell < cells.size(); ++cell) {
    if (!cells[cell]) continue;
    if (runs.empty() || runs.back().end != cell) runs.push_back({cell, cell});
    ++runs.back().end;
  }
  return runs;
}

}  // namespace halvard::gateway
