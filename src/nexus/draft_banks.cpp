#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>
#include <numeric>
#include <set>

#include "base/error.hpp"
#include "instrument/validate.hpp"
#include "nexus/draft.hpp"
#include "nexus/places.hpp"
#include "nexus/spectrum_map.hpp"

namespace halvard::nexus {
namespace {

/// Of a bank whose rows are not known: the one that makes it most nearly square.
uint32_t squarest_width(size_t pixels) {
  auto height = static_cast<size_t>(std::sqrt(static_cast<double>(pixels)));
  while (pixels % height != 0) --height;
  return static_cast<uint32_t>(pixels / height);
}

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

/// Turns or mirrors a bank so that ids rise along its rows, and can be written as ranges.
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

std::optional<DraftBank> bank_of_detector(const Node& detector, const Position& sample,
                                          const Note& note) {
  // At ISIS, events carry spectrum numbers.
  const std::optional<Node> numbers =
      find_any(detector, {"spectrum_index", "detector_number", "pixel_id"});
  if (!numbers || numbers->size() == 0) return std::nullopt;
  if (numbers->size() > kMaxPixels)
    numbers->fail(fmt::format("an instrument has at most {} pixels", kMaxPixels));
  const Shape shape = numbers->shape();
  DraftBank bank{name_of(detector), shape.size() > 1 ? static_cast<uint32_t>(shape.back())
                                                     : squarest_width(numbers->size())};
  for (const int64_t id : numbers->read<int64_t>()) {
    if (!std::in_range<uint32_t>(id)) numbers->fail(fmt::format("{} cannot be a pixel id", id));
    bank.ids.push_back(static_cast<uint32_t>(id));
  }
  try {
    bank.places = pixel_places(detector, shape, sample);
    if (bank.places.empty() && detector.find("x_pixel_offset")) {
      detector.fail("it has pixel offsets, but no depends_on that says from where");
    }
  } catch (const Error& error) {
    note(fmt::format("bank '{}' is left without geometry: {}", bank.name, error.what()));
  }
  for (Position& place : bank.places)
    std::ranges::transform(place, sample, place.begin(), std::minus());
  const std::optional<Node> difc = detector.find("difc");
  if (difc && difc->shape() == shape && difc->attribute("units") == "us/angstrom")
    bank.difc = difc->read<double>();
  return with_rising_rows(std::move(bank));
}

/// A bank's rows are its stretches of consecutive detector ids, if those are equally long.
DraftBank bank_of_rows(const std::string& name, std::span<const MappedPixel> rows,
                       std::set<uint32_t>& taken) {
  DraftBank bank{name};
  std::vector<uint32_t> detectors;
  for (const MappedPixel& row : rows) {
    if (!taken.insert(row.spectrum).second) continue;
    bank.ids.push_back(row.spectrum);
    detectors.push_back(row.detector);
  }
  if (bank.ids.empty()) return bank;
  const std::vector<PixelRange> tubes = ranges_of(detectors);
  const uint32_t length = tubes[0].last - tubes[0].first + 1;
  const bool even =
      tubes.size() > 1 && length > 1 && std::ranges::all_of(tubes, [&](PixelRange tube) {
        return tube.last - tube.first + 1 == length;
      });
  bank.width = even ? length : squarest_width(bank.ids.size());
  return bank;
}

/// By ISIS's custom, the leading digit of the longest detector ids tells the banks apart. The map
/// does not name them, so each is named by its first detector id.
std::vector<DraftBank> banks_of_map(const std::filesystem::path& file) {
  std::vector<MappedPixel> rows = read_spectrum_map(file);
  std::ranges::stable_sort(rows, {}, &MappedPixel::detector);
  uint32_t leading = 1;
  while (rows.back().detector / leading >= 10) leading *= 10;
  std::vector<DraftBank> banks;
  std::set<uint32_t> taken;
  for (size_t first = 0, end = 1; end <= rows.size(); ++end) {
    const bool cut =
        end == rows.size() || (rows[end].detector / leading != rows[end - 1].detector / leading &&
                               rows[end].detector != rows[end - 1].detector + 1);
    if (!cut) continue;
    DraftBank bank = bank_of_rows(fmt::format("bank_{}", rows[first].detector),
                                  std::span(rows).subspan(first, end - first), taken);
    if (!bank.ids.empty()) banks.push_back(std::move(bank));
    first = end;
  }
  return banks;
}

DraftBank bank_of_events(const Recording& recording) {
  uint32_t least = std::numeric_limits<uint32_t>::max();
  uint32_t most = 0;
  for (const EventStream& stream : recording.streams) {
    for (uint64_t first = 0; stream.kind == EventStream::Kind::kDetector && first < stream.size;
         first += EventStream::kMaxRead) {
      const EventList events =
          stream.read(first, std::min(stream.size - first, EventStream::kMaxRead));
      least = std::min(least, std::ranges::min(events.ids));
      most = std::max(most, std::ranges::max(events.ids));
    }
  }
  if (least > most) throw Error("the file has no detector_number and no detector events");
  least = least == 0 ? 0 : least - (least - 1) % 1024;
  if (most - least >= kMaxPixels) {
    throw Error(
        "the file has no detector_number, and its ids from {} to {} are too many for one bank; "
        "give --spectrum-map",
        least, most);
  }
  DraftBank bank{"detector", std::bit_ceil(static_cast<uint32_t>(std::sqrt(most - least + 1.0)))};
  bank.ids.resize(size_t{(most - least) / bank.width + 1} * bank.width);
  std::iota(bank.ids.begin(), bank.ids.end(), least);
  return bank;
}

}  // namespace

std::vector<PixelRange> ranges_of(const std::vector<uint32_t>& ids) {
  std::vector<PixelRange> ranges;
  for (const uint32_t id : ids) {
    if (ranges.empty() || id != uint64_t{ranges.back().last} + 1) ranges.push_back({id, id});
    ranges.back().last = id;
  }
  return ranges;
}

std::vector<DraftBank> draft_banks(const Recording& recording, const ReadOptions& options,
                                   const Position& sample, const Note& note) {
  if (!options.spectrum_map.empty()) {
    note(
        "the draft's pixel ids are spectrum numbers, as in the events, so replay it without the "
        "map");
    return banks_of_map(options.spectrum_map);
  }
  std::vector<DraftBank> banks;
  for (const Node& detector : recording.contents.detectors) {
    if (auto bank = bank_of_detector(detector, sample, note)) banks.push_back(std::move(*bank));
  }
  if (!banks.empty()) return banks;
  note(
      "the file lists no pixels, so the draft has one bank that spans its events' ids; "
      "--spectrum-map gives real banks");
  return {bank_of_events(recording)};
}

}  // namespace halvard::nexus
