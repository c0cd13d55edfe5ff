// Which of an instrument's sources a file has a group of events for. An empty group counts: its
// source saw nothing. A source with no group was not read out, and has no exposure.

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
  for (const uint32_t id : ids) {
    if (const std::optional<SourceIndex> source = event_distributor_.source_of(id))
      present[*source] = true;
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
  for (SourceIndex source = 0; source < present.size(); ++source) {
    const SourceSpec& spec = instrument.sources[source];
    const auto is_for_bank = [&](uint32_t bank) { return is_for(instrument.banks[bank].name); };
    if (!spec.banks.empty() && (is_for(spec.name) || std::ranges::any_of(spec.banks, is_for_bank)))
      present[source] = stated = true;
  }
  return stated;
}

void Router::mark_absent(const Instrument& instrument, const Recording& recording,
                         const Note& note) {
  std::vector<bool> present(instrument.sources.size());
  std::vector<const EventStream*> detectors;
  bool stated = false;
  for (size_t index = 0; index < routes_.size(); ++index) {
    const EventStream& stream = recording.streams[index];
    const Route& route = routes_[index];
    if (route.source && (!route.by_id || stream.size > 0)) present[*route.source] = true;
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
  const auto lacks_detectors = [&] {
    for (SourceIndex source = 0; source < present.size() && !all_banks; ++source) {
      if (!present[source] && !instrument.sources[source].banks.empty()) return true;
    }
    return false;
  };
  // Whatever the file states, no event may go to a source that is not live.
  for (const EventStream* stream : detectors) {
    for (uint64_t first = 0; first < stream->size && lacks_detectors();
         first += EventStream::kMaxRead) {
      mark_owners(stream->read(first, std::min(stream->size - first, EventStream::kMaxRead)).ids,
                  present);
    }
  }
  std::vector<std::string_view> absent;
  for (SourceIndex source = 0; source < present.size(); ++source) {
    const SourceSpec& spec = instrument.sources[source];
    if (present[source] || !spec.has_events() || (all_banks && !spec.banks.empty())) continue;
    add_range(gaps_[source].not_live, {Pulse{0}, Pulse{recording.length}});
    absent.push_back(spec.name);
  }
  if (!absent.empty()) {
    note(fmt::format("the file has no group of events for these sources, so they are not live: {}",
                     fmt::join(absent, ", ")));
  }
}

}  // namespace halvard::nexus
