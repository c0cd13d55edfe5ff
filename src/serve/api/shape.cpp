#include "serve/api/shape.hpp"

#include <algorithm>
#include <cmath>

#include "model/instrument/makeup.hpp"
#include "model/instrument/pixels.hpp"
#include "model/instrument/spelling.hpp"
#include "model/instrument/validate.hpp"
#include "serve/api/limits.hpp"

namespace halvard::gateway {
namespace {

double coordinate(const Json& json) {
  const auto value = value_as<double>(json, "coordinate");
  if (std::abs(value) > 1e9) throw Refusal(Status::kBadRequest, "{} is far off any bank", value);
  return value;
}

/// The first of `count` pixels whose centre is at or past `position`.
uint32_t pixel_from(double position, uint32_t count) {
  return static_cast<uint32_t>(std::clamp<double>(std::ceil(position - 0.5), 0, count));
}

/// Where the outline crosses the height `y`, from left to right.
std::vector<double> crossings(const Shape& shape, double y) {
  std::vector<double> found;
  Shape::Corner from = shape.corners.back();
  for (const Shape::Corner& to : shape.corners) {
    if ((from.y <= y) != (to.y <= y)) {
      found.push_back(from.x + (y - from.y) * (to.x - from.x) / (to.y - from.y));
    }
    from = to;
  }
  std::ranges::sort(found);
  return found;
}

void check_pieces(size_t pieces) {
  if (pieces <= kMaxRanges) return;
  throw Refusal(Status::kBadRequest, "the shape covers over {} rows or pieces of rows", kMaxRanges);
}

}  // namespace

const std::vector<Bank>& every_bank(const Instrument& instrument) {
  return instrument.makeups.get() != nullptr ? instrument.makeups.get()->banks : instrument.banks;
}

uint32_t place_of_bank(const Instrument& instrument, uint32_t number) {
  const std::string& name = every_bank(instrument)[number].name;
  const auto found = std::ranges::find(instrument.banks, name, &Bank::name);
  if (found != instrument.banks.end())
    return static_cast<uint32_t>(found - instrument.banks.begin());
  throw Refusal(Status::kBadRequest, "bank '{}' is not part of the instrument in these pulses",
                name);
}

uint32_t bank_named(const Instrument& instrument, const std::string& name) {
  std::vector<std::string_view> names;
  for (const Bank& bank : every_bank(instrument)) {
    if (bank.name == name) return static_cast<uint32_t>(names.size());
    names.emplace_back(bank.name);
  }
  const std::string shown = name.substr(0, kMaxNameLength);
  throw Refusal(Status::kBadRequest, "there is no bank '{}'; {}", shown, suggest(shown, names));
}

Shape parse_shape(const Instrument& instrument, const Json& json) {
  const Fields fields(json, "a shape", {"bank", "rectangle", "polygon"});
  Shape shape{.bank = bank_named(instrument, fields.get<std::string>("bank"))};
  const Json* rectangle = fields.find("rectangle");
  if ((rectangle == nullptr) == (fields.find("polygon") == nullptr)) {
    throw Refusal(Status::kBadRequest, "a shape needs either 'rectangle' or 'polygon'");
  }
  if (rectangle != nullptr) {
    const Json& box = list_of(*rectangle, "rectangle", 4, 4);
    const double left = coordinate(box[0]);
    const double bottom = coordinate(box[1]);
    const double right = left + coordinate(box[2]);
    const double top = bottom + coordinate(box[3]);
    shape.corners = {{left, bottom}, {right, bottom}, {right, top}, {left, top}};
    return shape;
  }
  for (const Json& corner : list_of(fields.require("polygon"), "polygon", 3, kMaxCorners)) {
    list_of(corner, "corner", 2, 2);
    shape.corners.push_back({coordinate(corner[0]), coordinate(corner[1])});
  }
  return shape;
}

uint32_t first_bin_of(const Instrument& instrument, uint32_t bank) {
  uint32_t first = 0;
  for (uint32_t before = 0; before < bank; ++before) {
    first += instrument.banks[before].width * instrument.banks[before].height;
  }
  return first;
}

std::vector<BinRun> bins_in(const Instrument& instrument, const Shape& shape) {
  const uint32_t bank = place_of_bank(instrument, shape.bank);
  const PixelGrid grid = instrument.banks[bank].grid();
  const uint32_t first = first_bin_of(instrument, bank);
  // Here x runs along the grid's lines.
  Shape outline = shape;
  if (grid.order.by_column) {
    for (Shape::Corner& corner : outline.corners) std::swap(corner.x, corner.y);
  }
  const auto [lowest, highest] = std::ranges::minmax(outline.corners, {}, &Shape::Corner::y);
  const uint32_t bottom = pixel_from(lowest.y, grid.lines());
  const uint32_t top = pixel_from(highest.y, grid.lines());
  check_pieces(top - bottom);
  std::vector<BinRun> runs;
  for (uint32_t line = bottom; line < top; ++line) {
    const std::vector<double> xs = crossings(outline, line + 0.5);
    for (size_t index = 0; index + 1 < xs.size(); index += 2) {
      const uint32_t step = pixel_from(xs[index], grid.line_length());
      const uint32_t count = pixel_from(xs[index + 1], grid.line_length()) - step;
      const uint32_t begin = first + grid.first_position(line, step, count);
      if (count > 0) runs.push_back({begin, begin + count});
    }
    check_pieces(runs.size());
  }
  std::ranges::sort(runs, {}, &BinRun::begin);
  return runs;
}

std::vector<PixelRange> pixels_in(const Instrument& instrument, const Shape& shape) {
  const uint32_t bank = place_of_bank(instrument, shape.bank);
  const std::vector<PixelRange>& ids = instrument.banks[bank].ids.ranges();
  std::vector<PixelRange> ranges;
  auto range = ids.begin();
  uint32_t range_bin = first_bin_of(instrument, bank);
  for (BinRun run : bins_in(instrument, shape)) {
    while (run.begin < run.end) {
      const uint32_t range_end = range_bin + (range->last - range->first) + 1;
      if (range_end <= run.begin) {
        range_bin = range_end;
        ++range;
        continue;
      }
      const uint32_t end = std::min(run.end, range_end);
      ranges.push_back(
          {range->first + (run.begin - range_bin), range->first + (end - 1 - range_bin)});
      run.begin = end;
    }
  }
  return normalise(std::move(ranges));
}

}  // namespace halvard::gateway
