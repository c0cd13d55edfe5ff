// Which of an instrument's sources a file has a group of events for. An empty group counts: its
// source saw nothing. A source with no group was not read out, and has no exposure. Nor
// was a bank with none, which is masked if it shares its source with one that was.

#include <fmt/format.h>

#include <algorithm>

#include "adapters/nexus/routing.hpp"
#include "model/instrument/validate.hpp"

namespace halvard::nexus {
namespace {

/// Empty if the detector lists none.
std::vector<uint32_t> listed_pixels(const Recording& recording, const Node& detector) {
  const std::optional<Node> numbers = pixel_numbers_of(detector);
  if (!numbers || !numbers->holds_numbers() || numbers->size() > kMaxPixels) return {};
  return carried_ids(recording, *numbers);
}

}  // namespace

void Router::mark_owners(std::vector<uint32_t> ids, std::vector<bool>& present) const {
  map_to_detectors(spectra_, ids);
  for (std::span<const uint32_t> rest(ids); !rest.empty();) {
    const auto [bank, count] = pixels_.leading_bank(rest);
    if (bank) present[*bank] = true;
    rest = rest.subspan(count);
  }
}

bool Router::mark_stated(const Instrument& instrument, const Recording& recording,
                         const EventStream& stream, std::vector<bool>& present) const {
  const auto is_for = [&](const std::string& name) {
    return stream.name == name || stream.name == name + "_events";
  };
  bool stated = false;
  for (const Node& detector : recording.contents.detectors) {
    if (!is_of(stream, detector)) continue;
    std::vector<uint32_t> ids = listed_pixels(recording, detector);
    stated |= !ids.empty();
    mark_owners(std::move(ids), present);
  }
  if (stated) return true;
  for (const SourceSpec& spec : instrument.sources) {
    for (const uint32_t bank : spec.banks) {
      if (is_for(spec.name) || is_for(instrument.banks[bank].name)) present[bank] = stated = true;
    }
  }
  return stated;
}

std::vector<bool> Router::find_banks(const Instrument& instrument,
                                     const Recording& recording) const {
  std::vector<bool> present(instrument.banks.size());
  std::vector<const EventStream*> detectors;
  bool stated = false;
  for (const EventStream& stream : recording.streams) {
    if (stream.kind != EventStream::Kind::kDetector) continue;
    detectors.push_back(&stream);
    stated |= mark_stated(instrument, recording, stream, present);
  }
  // A lone group is for all the pixels that the file lists, or with no list for every bank.
  // One beside a group that cannot be opened is not alone.
  const auto may_be_events = [&](const auto& fault) {
    const std::string& name = fault.first;
    return name.find("event") != std::string::npos ||
           std::ranges::count(instrument.banks, name, &Bank::name) > 0;
  };
  bool all_banks = detectors.size() == 1 && !stated &&
                   std::ranges::none_of(recording.contents.unreadable, may_be_events);
  if (all_banks) {
    for (const Node& detector : recording.contents.detectors) {
      std::vector<uint32_t> ids = listed_pixels(recording, detector);
      all_banks &= ids.empty();
      mark_owners(std::move(ids), present);
    }
  }
  if (all_banks) present.assign(present.size(), true);
  const auto lacks_banks = [&] { return std::ranges::count(present, false) > 0; };
  // Whatever the file states, no event may go to a source that is not live.
  for (const EventStream* stream : detectors) {
    for (uint64_t first = 0; first < stream->size && lacks_banks();
         first += EventStream::kMaxRead) {
      mark_owners(stream->read(first, std::min(stream->size - first, EventStream::kMaxRead)).ids,
                  present);
    }
  }
  return present;
}

void Router::mark_absent(const Instrument& instrument, const Recording& recording,
                         const Note& note) {
  const std::vector<bool> banks = find_banks(instrument, recording);
  const auto is_present = [&](SourceIndex source) {
    const SourceSpec& spec = instrument.sources[source];
    if (spec.banks.empty()) return std::ranges::count(routes_, source, &Route::source) > 0;
    return std::ranges::any_of(spec.banks, [&](uint32_t bank) { return banks[bank]; });
  };
  std::vector<std::string_view> absent;
  std::vector<std::string_view> masked;
  std::optional<SourceIndex> live_detector;
  for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
    const SourceSpec& spec = instrument.sources[source];
    if (!spec.has_events()) continue;
    if (!is_present(source)) {
      add_range(gaps_[source].not_live, {Pulse{0}, Pulse{recording.length}});
      absent.push_back(spec.name);
      continue;
    }
    for (const uint32_t bank : spec.banks) {
      if (!live_detector) live_detector = source;
      if (banks[bank]) continue;
      absent_banks_.push_back(bank);
      masked.push_back(instrument.banks[bank].name);
    }
  }
  // Only a source that is live tallies ids as unknown.
  for (Route& route : routes_) {
    if (route.by_id && live_detector && !is_present(route.source.value_or(*live_detector)))
      route.source = live_detector;
  }
  if (!masked.empty()) {
    note(fmt::format("the file has no group of events for these banks, so they are masked: {}",
                     fmt::join(masked, ", ")));
  }
  if (!absent.empty()) {
    note(fmt::format("the file has no group of events for these sources, so they are not live: {}",
                     fmt::join(absent, ", ")));
  }
}

}  // namespace halvard::nexus
