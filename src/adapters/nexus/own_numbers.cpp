// Detectors that each number their pixels by themselves, so that only its group says whose an event
// is. An instrument uses no id twice, so their ids are shifted apart.

#include <algorithm>

#include "adapters/nexus/id_ranges.hpp"
#include "adapters/nexus/layout.hpp"
#include "adapters/nexus/recording.hpp"
#include "model/instrument/pixels.hpp"
#include "model/instrument/validate.hpp"

namespace halvard::nexus {
namespace {

struct NumberedDetector {
  Node group;
  /// Sorted, and not empty.
  std::vector<PixelRange> ids;
  bool shares_ids = false;
};

std::vector<NumberedDetector> detectors_that_share_ids(const std::vector<Node>& groups) {
  std::vector<NumberedDetector> detectors;
  std::vector<std::pair<PixelRange, size_t>> stretches;
  for (const Node& group : groups) {
    const std::optional<Node> numbers = pixel_numbers_of(group);
    if (!numbers || !numbers->holds_numbers() || numbers->size() == 0 ||
        numbers->size() > kMaxPixels)
      continue;
    detectors.push_back({group, normalise(ranges_of(numbers->read<uint32_t>()))});
    for (const PixelRange ids : detectors.back().ids)
      stretches.emplace_back(ids, detectors.size() - 1);
  }
  std::ranges::sort(stretches, {}, [](const auto& stretch) { return stretch.first.first; });
  for (size_t at = 1, furthest = 0; at < stretches.size(); ++at) {
    const auto& [ids, own] = stretches[at];
    const auto& [before, other] = stretches[furthest];
    if (ids.first <= before.last) detectors[own].shares_ids = detectors[other].shares_ids = true;
    if (ids.last > before.last) furthest = at;
  }
  std::erase_if(detectors, [](const NumberedDetector& one) { return !one.shares_ids; });
  return detectors;
}

/// Nothing unless a bank has the detector's name, and its ids but for an offset.
std::optional<int64_t> offset_to_bank(const Instrument& instrument,
                                      const NumberedDetector& detector) {
  const auto bank = std::ranges::find(instrument.banks, name_of(detector.group), &Bank::name);
  if (bank == instrument.banks.end()) return std::nullopt;
  const std::vector<PixelRange> ids = normalise(bank->ids.ranges());
  const int64_t offset = int64_t{ids.front().first} - detector.ids.front().first;
  const auto fits = [&](PixelRange own, PixelRange banks) {
    return own.first + offset == banks.first && own.last + offset == banks.last;
  };
  return std::ranges::equal(detector.ids, ids, fits) ? std::optional(offset) : std::nullopt;
}

uint32_t highest_listed_id(const Recording& recording) {
  uint32_t highest = 0;
  for (const Node& group : recording.contents.detectors) {
    const std::optional<Node> numbers = pixel_numbers_of(group);
    if (!numbers) continue;
    for (const uint32_t id : numbers->read<uint32_t>()) highest = std::max(highest, id);
  }
  return highest;
}

void shift_ids(Recording& recording, const NumberedDetector& detector, int64_t offset,
               const Note& note) {
  const PixelRange span{detector.ids.front().first, detector.ids.back().last};
  if (span.last + offset >= UINT32_MAX)
    detector.group.fail("it has another detector's ids, and there are too few others to give it");
  recording.id_offsets[detector.group.path()] = offset;
  for (EventStream& stream : recording.streams) {
    if (!is_of(stream, detector.group)) continue;
    stream.own_ids = span;
    stream.id_offset = offset;
  }
  if (offset != 0)
    note(fmt::format("{} has another detector's ids, so {} is added to them", detector.group.path(),
                     offset));
}

}  // namespace

bool is_of(const EventStream& stream, const Node& detector) {
  const std::string name = name_of(detector);
  return stream.kind == EventStream::Kind::kDetector &&
         (stream.name == name || stream.name == name + "_events" ||
          (stream.group.path() + "/").starts_with(detector.path() + "/"));
}

int64_t id_offset_of(const Recording& recording, const Node& numbers) {
  const auto found = recording.id_offsets.find(numbers.parent().path());
  return found == recording.id_offsets.end() ? 0 : found->second;
}

std::vector<uint32_t> listed_ids(const Recording& recording, const Node& numbers) {
  std::vector<uint32_t> ids = numbers.read<uint32_t>();
  const int64_t offset = id_offset_of(recording, numbers);
  for (uint32_t& id : ids) id = static_cast<uint32_t>(id + offset);
  return ids;
}

void separate_detectors(Recording& recording, const Instrument* instrument, const Note& note) {
  std::vector<Node>& groups = recording.contents.detectors;
  if (groups.size() < 2 || !recording.spectra.empty() || is_export(recording.contents.entry))
    return;
  const auto has_events = [&](const NumberedDetector& one) {
    return std::ranges::any_of(recording.streams,
                               [&](const EventStream& stream) { return is_of(stream, one.group); });
  };
  std::vector<NumberedDetector> detectors = detectors_that_share_ids(groups);
  if (std::ranges::none_of(detectors, has_events)) return;
  // The mask and the places of one without events would pass for another's.
  std::erase_if(detectors, [&](const NumberedDetector& one) {
    if (has_events(one)) return false;
    note(fmt::format("{} has another detector's ids and no events, and is left out",
                     one.group.path()));
    std::erase_if(groups, [&](const Node& group) { return group.path() == one.group.path(); });
    return true;
  });
  int64_t highest = instrument == nullptr ? highest_listed_id(recording) : 0;
  for (const NumberedDetector& detector : detectors) {
    std::optional<int64_t> offset = 0;
    if (instrument != nullptr) {
      offset = offset_to_bank(*instrument, detector);
    } else if (&detector != &detectors.front()) {
      offset = highest + 1 - detector.ids.front().first;
      highest = detector.ids.back().last + *offset;
    }
    if (offset) {
      shift_ids(recording, detector, *offset, note);
    } else if (detectors.size() > 1) {
      detector.group.fail(
          "it has another detector's ids, so it needs a bank of its own name and size, as `halvard "
          "draft` gives it; "
          "or name the groups to count with --events");
    }
  }
}

}  // namespace halvard::nexus
