#include "serve/pictures/picture.hpp"

#include <algorithm>
#include <bit>
#include <cstring>
#include <utility>

#include "model/instrument/histogram.hpp"
#include "serve/api/describe.hpp"
#include "serve/api/json_object.hpp"
#include "serve/api/limits.hpp"
#include "serve/pictures/cell_loops.hpp"
#include "serve/pictures/in_parts.hpp"
#include "serve/pictures/slice_divisors.hpp"
#include "serve/pictures/total_rate.hpp"

namespace halvard::gateway {
namespace {

static_assert(std::endian::native == std::endian::little);

/// A coarse view of up to this many cells is exact all the same.
constexpr size_t kAlwaysExactCells = 4096;

uint32_t divide_up(uint32_t number, uint32_t by) {
  return static_cast<uint32_t>((uint64_t{number} + by - 1) / by);
}

size_t cells_in(const std::vector<Tile>& tiles) {
  return tiles.empty() ? 0 : tiles.back().offset + size_t{tiles.back().columns} * tiles.back().rows;
}

/// Adds the part of `tile.grid` that the view wants, if there is any.
void add_tile(Tile tile, const View& view, std::vector<Tile>& tiles) {
  if (view.x >= tile.grid.width || view.y >= tile.grid.height) return;
  tile.x = view.x;
  tile.y = view.y;
  tile.width = std::min(view.width, tile.grid.width - view.x);
  tile.height = std::min(view.height, tile.grid.height - view.y);
  tile.step_x = divide_up(tile.width, view.columns);
  tile.step_y = divide_up(tile.height, view.rows);
  tile.columns = divide_up(tile.width, tile.step_x);
  tile.rows = divide_up(tile.height, tile.step_y);
  tile.offset = cells_in(tiles);
  tiles.push_back(tile);
}

std::vector<Tile> tiles_of(const Instrument& instrument, const View& view,
                           const HistogramSpec& spec) {
  std::vector<Tile> tiles;
  const std::vector<Axis> axes = spec.axes();
  if (view.map && axes.size() < 2)
    throw Refusal(Status::kBadRequest, "histogram '{}' has too few axes for a map", spec.name);
  std::optional<uint32_t> chosen;
  if (view.bank) chosen = place_of_bank(instrument, *view.bank);
  if (!spec.axis) {
    uint32_t origin = 0;
    for (uint32_t index = 0; index < instrument.banks.size(); ++index) {
      const Bank& bank = instrument.banks[index];
      if (chosen.value_or(index) == index) {
        add_tile({.bank = index, .origin = origin, .grid = bank.grid()}, view, tiles);
      }
      origin += bank.width * bank.height;
    }
    return tiles;
  }
  const HistogramShape shape = shape_of(instrument, spec);
  const uint32_t groups = view.bank ? spec.groups_per_bank : shape.groups;
  if (groups == 0) {
    throw Refusal(Status::kBadRequest, "histogram '{}' is not grouped by bank", spec.name);
  }
  const uint32_t group_bins = shape.rows_per_group * shape.bins;
  Tile tile{.bank = chosen,
            .origin = chosen.value_or(0) * groups * group_bins,
            .grid = {shape.bins, groups * shape.rows_per_group}};
  if (view.map) {
    tile.grid.height = axes[axes.size() - 2].bins;
    const uint32_t layers = shape.rows_per_group / tile.grid.height;
    if (view.layer >= layers) return tiles;
    tile.origin += view.layer * tile.grid.height * shape.bins;
    tile.is_map = true;
    tile.layers = std::min(view.layers, layers - view.layer);
    tile.groups = groups;
    tile.group_bins = group_bins;
  }
  add_tile(tile, view, tiles);
  return tiles;
}

/// A tile's part of one axis of its grid.
struct TileSide {
  uint32_t first = 0;
  uint32_t size = 0;
  uint32_t step = 0;
  uint32_t cells = 0;

  /// Narrows it to the part's cells, and returns the first of those.
  uint32_t narrow_to(WorkPart part) {
    const uint32_t begin = part.begin(cells);
    cells = part.end(cells) - begin;
    first += begin * step;
    size = std::min(size - begin * step, cells * step);
    return begin;
  }
};

/// It goes by the grid's lines, since the bins of a line lie together.
void reduce_tile(const Tile& tile, const DenseBins& bins, WorkPart part, uint64_t* cells) {
  const IdOrder order = tile.grid.order;
  TileSide along{tile.x, tile.width, tile.step_x, tile.columns};
  TileSide across{tile.y, tile.height, tile.step_y, tile.rows};
  if (order.by_column) std::swap(along, across);
  const bool by_lines = across.cells >= part.count;
  const size_t skipped = (by_lines ? across : along).narrow_to(part);
  if (along.cells == 0) return;
  cells += by_lines != order.by_column ? skipped * tile.columns : skipped;
  std::vector<uint64_t> sums(along.size);
  std::vector<uint64_t> column(order.by_column ? along.cells : 0);
  for (uint32_t cell = 0; cell < across.cells; ++cell) {
    std::ranges::fill(sums, 0);
    const uint32_t first = cell * across.step;
    // The sums are turned round to run as each line does, and at last to rise.
    bool falling = false;
    for (uint32_t step = first; step < std::min(first + across.step, across.size); ++step) {
      const uint32_t line = across.first + step;
      if (std::exchange(falling, tile.grid.falls(line)) != tile.grid.falls(line))
        std::ranges::reverse(sums);
      const uint32_t begin = tile.origin + tile.grid.first_position(line, along.first, along.size);
      for (uint32_t group = 0; group < tile.groups; ++group) {
        for (uint32_t layer = 0; layer < tile.layers; ++layer)
          bins.add_to(begin + group * tile.group_bins + layer * tile.grid.width * tile.grid.height,
                      sums);
      }
    }
    if (falling) std::ranges::reverse(sums);
    join_steps(sums, along.step,
               order.by_column ? column.data() : cells + size_t{cell} * tile.columns);
    for (size_t row = 0; row < column.size(); ++row) cells[row * tile.columns + cell] = column[row];
  }
}

/// As text, because a JSON object for each of 20 banks is slow to make.
std::string describe_tiles(const Instrument& instrument, const std::vector<Tile>& tiles) {
  std::string list;
  for (const Tile& tile : tiles) {
    fmt::format_to(std::back_inserter(list),
                   R"({}{{"bank":{},"x":{},"y":{},"width":{},"height":{},"step_x":{},"step_y":{},)"
                   R"("columns":{},"rows":{},"offset":{}}})",
                   list.empty() ? "" : ",",
                   tile.bank ? to_text(instrument.banks[*tile.bank].name) : "null", tile.x, tile.y,
                   tile.width, tile.height, tile.step_x, tile.step_y, tile.columns, tile.rows,
                   tile.offset);
  }
  return list;
}

/// The header's length and the header, followed by room for the cells.
std::vector<uint8_t> begin_picture(std::string text, size_t cell_bytes) {
  text.resize((text.size() + 7) / 8 * 8, ' ');
  const auto length = static_cast<uint32_t>(text.size());
  std::vector<uint8_t> bytes(sizeof length + length + cell_bytes);
  std::memcpy(bytes.data(), &length, sizeof length);
  std::ranges::copy(text, bytes.begin() + sizeof length);
  return bytes;
}

}  // namespace

std::vector<Tile> plan_tiles(const Instrument& instrument, const View& view,
                             const HistogramSpec& spec) {
  std::vector<Tile> tiles = tiles_of(instrument.under(spec.makeup), view, spec);
  if (tiles.empty())
    throw Refusal(Status::kBadRequest, "the rectangle lies outside '{}'", spec.name);
  if (cells_in(tiles) > kMaxCells && (!view.download || view.csv)) {
    throw Refusal(Status::kBadRequest, "{} cells are more than {}; ask for fewer columns or rows",
                  cells_in(tiles), kMaxCells);
  }
  return tiles;
}

void reduce(const Summed& summed, Cells& cells) {
  cells.values.resize(cells_in(cells.tiles));
  uint64_t bins = 0;
  for (const Tile& tile : cells.tiles)
    bins += uint64_t{tile.width} * tile.height * tile.layers * tile.groups;
  summed.bins.settle();
  in_parts(bins, [&](WorkPart part) {
    for (const Tile& tile : cells.tiles)
      reduce_tile(tile, summed.bins, part, cells.values.data() + tile.offset);
  });
}

Json describe(const Instrument& instrument, const HistogramSpec& spec, const Extent& extent,
              uint64_t seq) {
  const bool empty = extent.empty();
  Json header =
      json_object({{"seq", seq},
                   {"histogram", describe(instrument, spec)},
                   {"run", run_or_null(extent.run)},
                   {"first_run", run_or_null(extent.first_run)},
                   {"last_run", run_or_null(extent.last_run)},
                   {"era", empty ? Json() : Json(era_of(extent.begin))},
                   {"last_era", empty ? Json() : Json(era_of(extent.end - 1))},
                   {"first_pulse", empty ? Json() : Json(id_of(extent.begin))},
                   {"last_pulse", empty ? Json() : Json(id_of(extent.end - 1))},
                   {"part", name_of(extent.part)},
                   {"complete", extent.complete && extent.runs_to_come == 0},
                   {"exposure", describe(instrument.under(spec.makeup), extent.exposure)}});
  if (!extent.runs.empty())
    header.update({{"runs", extent.runs}, {"runs_to_come", extent.runs_to_come}});
  return header;
}

Bytes encode_picture(const Instrument& instrument, const Summed& summed, const Cells& cells,
                     bool coarse, uint64_t seq) {
  const CellFigures figures = figures_of(cells.values);
  const size_t bits = std::bit_ceil(std::max<size_t>(8, std::bit_width(figures.high)));
  const bool log8 = coarse && bits > 8 && cells.values.size() > kAlwaysExactCells;
  Json partly_masked = cells.partly_masked ? Json::array() : Json();
  for (const BinRun& run : cells.partly_masked.value_or(std::vector<BinRun>()))
    partly_masked.push_back({run.begin, run.end - 1});
  Json header = describe(instrument, summed.spec, summed.extent, seq);
  header["divisors"] =
      describe_divisors(instrument.under(summed.spec.makeup), summed, cells.tiles.front());
  header.update(
      {{"rate", describe_rate(instrument.under(summed.spec.makeup), summed, cells)},
       {"partly_masked_cells", std::move(partly_masked)},
       {"dtype", log8 ? "log8" : fmt::format("u{}", bits)},
       {"total", figures.total},
       {"low", figures.low},
       {"high", figures.high},
       {"sensor_doubts", cells.sensor_doubts ? describe_sensor_gaps(*cells.sensor_doubts) : Json()},
       {"notes", cells.notes ? Json(*cells.notes) : Json()},
       {"late_events", cells.late_events ? Json(*cells.late_events) : Json()}});
  std::string text = to_text(header);
  text.pop_back();
  text += fmt::format(R"(,"tiles":[{}]}})",
                      describe_tiles(instrument.under(summed.spec.makeup), cells.tiles));
  const size_t cell_bytes = cells.values.size() * (log8 ? 1 : bits / 8);
  std::vector<uint8_t> bytes = begin_picture(std::move(text), cell_bytes);
  uint8_t* out = bytes.data() + bytes.size() - cell_bytes;
  log8 ? write_log8(cells.values, figures, out) : write_exact(cells.values, bits, out);
  return Bytes(std::move(bytes));
}

Bytes encode_picture(const Json& header) {
  return Bytes(begin_picture(to_text(header), 0));
}

}  // namespace halvard::gateway
