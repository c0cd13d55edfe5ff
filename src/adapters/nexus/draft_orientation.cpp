#include <algorithm>
#include <cmath>
#include <numeric>

#include "adapters/nexus/draft.hpp"
#include "adapters/nexus/places.hpp"

namespace halvard::nexus {
namespace {

/// Pixels closer than this, in metres or radians, are in one row or column.
constexpr double kSameLine = 1e-6;

/// Reorders a bank's pixels: each place gets the one at `source(row, column)`.
template <class Source>
DraftBank reordered(const DraftBank& bank, uint32_t width, Source source) {
  DraftBank result{bank.name, width};
  for (size_t position = 0; position < bank.ids.size(); ++position) {
    const size_t from = source(position / width, position % width);
    result.ids.push_back(bank.ids[from]);
    if (!bank.places.empty()) result.places.push_back(bank.places[from]);
    if (!bank.difc.empty()) result.difc.push_back(bank.difc[from]);
  }
  return result;
}

/// Where a pixel appears: the angle to the right of the bank's middle, and the height.
using Spot = std::array<double, 2>;

std::vector<Spot> spots_of(std::vector<Position> places) {
  Position middle{};
  for (const Position& place : places)
    std::ranges::transform(middle, place, middle.begin(), std::plus());
  // A bank above or below the sample is seen by tilting the head from the beam's direction.
  if (std::hypot(middle[0], middle[2]) < std::abs(middle[1]) / 4) {
    const double side = std::copysign(1.0, middle[1]);
    for (Position& place : places) place = {place[0], -side * place[2], side * place[1]};
    middle = {0, 0, 1};
  }
  // A full ring has no middle, and is cut open behind the sample.
  if (std::hypot(middle[0], middle[2]) < kSameLine) middle = {0, 0, 1};
  std::vector<Spot> spots;
  spots.reserve(places.size());
  for (const auto& [x, y, z] : places)
    spots.push_back({std::atan2(z * middle[0] - x * middle[2], x * middle[0] + z * middle[2]), y});
  return spots;
}

/// Each pixel's column (axis 0) or row (axis 1), where each distinct value makes one.
std::vector<size_t> lines_of(const std::vector<Spot>& spots, size_t axis) {
  std::vector<size_t> order(spots.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](size_t pixel) { return spots[pixel][axis]; });
  std::vector<size_t> lines(spots.size());
  for (size_t at = 1; at < order.size(); ++at) {
    const bool apart = spots[order[at]][axis] - spots[order[at - 1]][axis] > kSameLine;
    lines[order[at]] = lines[order[at - 1]] + (apart ? 1 : 0);
  }
  return lines;
}

/// Nothing unless the pixels, in whatever order, fill an upright grid.
std::optional<DraftBank> as_upright_grid(const DraftBank& bank, const std::vector<Spot>& spots) {
  const std::vector<size_t> columns = lines_of(spots, 0);
  const std::vector<size_t> rows = lines_of(spots, 1);
  const size_t width = std::ranges::max(columns) + 1;
  if (width * (std::ranges::max(rows) + 1) != spots.size()) return std::nullopt;
  std::vector<size_t> pixels(spots.size(), spots.size());
  for (size_t pixel = 0; pixel < spots.size(); ++pixel)
    pixels[rows[pixel] * width + columns[pixel]] = pixel;
  if (std::ranges::count(pixels, spots.size()) > 0) return std::nullopt;
  return reordered(bank, static_cast<uint32_t>(width),
                   [&](size_t row, size_t column) { return pixels[row * width + column]; });
}

/// How many pixels come before a list of them first stops going onward.
size_t first_line_length(const std::vector<Position>& places) {
  for (size_t next = 2; next < places.size(); ++next) {
    double onward = 0;
    for (size_t axis = 0; axis < 3; ++axis) {
      onward += (places[next][axis] - places[next - 1][axis]) *
                (places[next - 1][axis] - places[next - 2][axis]);
    }
    if (onward <= kSameLine * kSameLine) return next;
  }
  return places.size();
}

/// Keeps the bank's lines whole. They become rows or columns, whichever they are nearer to.
DraftBank with_lines_turned(const DraftBank& bank, const std::vector<Position>& places,
                            const std::vector<Spot>& spots) {
  const size_t length = bank.width;
  const size_t lines = spots.size() / length;
  const auto steepness = [&](size_t from, size_t to) {
    return std::atan2(std::abs(spots[to][1] - spots[from][1]),
                      std::abs(spots[to][0] - spots[from][0]) * distance_between(places[from], {}));
  };
  const size_t last_line = (lines - 1) * length;
  const double across = lines > 1 ? steepness(length / 2, last_line + length / 2) : std::atan(1.0);
  const bool upright = steepness(0, length - 1) > across;
  const size_t along = upright ? 1 : 0;
  const bool lines_fall = spots[last_line + length / 2][1 - along] < spots[length / 2][1 - along];
  return reordered(bank, static_cast<uint32_t>(upright ? lines : length),
                   [&](size_t row, size_t column) {
                     const size_t line = upright ? column : row;
                     const size_t step = upright ? row : column;
                     const size_t first = (lines_fall ? lines - 1 - line : line) * length;
                     const size_t last = first + length - 1;
                     return spots[last][along] < spots[first][along] ? last - step : first + step;
                   });
}

}  // namespace

DraftBank as_seen_from_sample(DraftBank bank, const std::vector<Position>& seen, bool has_rows) {
  const std::vector<Spot> spots = spots_of(seen);
  if (std::optional<DraftBank> grid = as_upright_grid(bank, spots)) return *grid;
  if (!has_rows) {
    const size_t length = first_line_length(seen);
    if (seen.size() % length != 0) return bank;
    bank.width = static_cast<uint32_t>(length);
  }
  return with_lines_turned(bank, seen, spots);
}

DraftBank with_rising_rows(DraftBank bank) {
  const auto height = static_cast<uint32_t>(bank.ids.size() / bank.width);
  const auto apart = [&](size_t other) { return std::abs(int64_t{bank.ids[other]} - bank.ids[0]); };
  if (height > 1 && bank.width > 1 && apart(1) != 1 && apart(bank.width) == 1) {
    bank = reordered(bank, height,
                     [&](size_t row, size_t column) { return column * bank.width + row; });
  }
  const uint32_t width = bank.width;
  if (width == 1 || bank.ids[1] + 1 != bank.ids[0]) return bank;
  return reordered(bank, width,
                   [&](size_t row, size_t column) { return row * width + width - 1 - column; });
}

}  // namespace halvard::nexus
