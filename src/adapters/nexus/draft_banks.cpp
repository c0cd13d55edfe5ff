#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>
#include <numeric>
#include <set>

#include "adapters/nexus/draft.hpp"
#include "adapters/nexus/id_ranges.hpp"
#include "adapters/nexus/layout.hpp"
#include "adapters/nexus/movement.hpp"
#include "adapters/nexus/spectrum_map.hpp"
#include "base/error.hpp"
#include "model/instrument/validate.hpp"

namespace halvard::nexus {
namespace {

/// Of a bank whose rows are not known: the one that makes it most nearly square.
uint32_t squarest_width(size_t pixels) {
  auto height = static_cast<size_t>(std::sqrt(static_cast<double>(pixels)));
  while (pixels % height != 0) --height;
  return static_cast<uint32_t>(pixels / height);
}

std::optional<DraftBank> bank_of_detector(const Recording& recording, const Node& detector,
                                          const BeamFrame& frame, const Note& note) {
  const std::optional<Node> numbers = pixel_numbers_of(detector);
  if (!numbers || numbers->size() == 0) return std::nullopt;
  if (numbers->size() > kMaxPixels)
    numbers->fail(fmt::format("an instrument has at most {} pixels", kMaxPixels));
  const Shape shape = numbers->shape();
  DraftBank bank{name_of(detector), shape.size() > 1 ? static_cast<uint32_t>(shape.back())
                                                     : squarest_width(numbers->size())};
  const int64_t offset = id_offset_of(recording, *numbers);
  for (const int64_t id : numbers->read<int64_t>()) {
    if (!std::in_range<uint32_t>(id)) numbers->fail(fmt::format("{} cannot be a pixel id", id));
    bank.ids.push_back(static_cast<uint32_t>(id + offset));
  }
  std::vector<Position> seen;
  try {
    // Until its place is known, a detector is taken to lie straight down the beam.
    seen = pixel_offsets(detector, shape);
    for (Position& offset : seen) offset[2] = 1;
    bank.places = pixel_places(recording, detector, shape, frame);
    if (bank.places.empty() && !seen.empty()) {
      detector.fail("it has pixel offsets, but no depends_on that says from where");
    }
  } catch (const Error& error) {
    note(fmt::format("bank '{}' is left without geometry: {}", bank.name, error.what()));
  }
  const std::optional<Node> difc = detector.find("difc");
  if (difc && difc->shape() == shape && difc->attribute("units") == "us/angstrom" &&
      !find_movement(recording, detector)) {
    bank.difc = difc->read<double>();
  }
  if (is_export(recording.contents.entry)) {
    for (const auto& [field, heading] :
         {std::pair("difa", "difa"), {"tzero", "tzero"}, {"pixel_group", "group"}}) {
      const std::optional<Node> column = detector.find(field);
      if (column && column->shape() == shape && !bank.difc.empty())
        bank.columns[heading] = column->read<double>();
    }
    return bank;
  }
  if (!bank.places.empty()) seen = bank.places;
  if (seen.empty()) return with_rising_rows(std::move(bank));
  return as_seen_from_sample(std::move(bank), seen, shape.size() > 1);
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
std::vector<DraftBank> banks_of_map(std::vector<MappedPixel> rows) {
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

std::vector<DraftBank> draft_banks(const Recording& recording, const BeamFrame& frame,
                                   const Note& note) {
  if (!recording.spectra.empty()) {
    note(
        "the draft's pixel ids are spectrum numbers, as in the events, so replay it without the "
        "map");
    return banks_of_map(recording.spectra);
  }
  std::vector<DraftBank> banks;
  for (const Node& detector : recording.contents.detectors) {
    if (auto bank = bank_of_detector(recording, detector, frame, note))
      banks.push_back(std::move(*bank));
  }
  if (!banks.empty()) return banks;
  note(
      "the file lists no pixels, so the draft has one bank that spans its events' ids; "
      "--spectrum-map gives real banks");
  return {bank_of_events(recording)};
}

}  // namespace halvard::nexus
