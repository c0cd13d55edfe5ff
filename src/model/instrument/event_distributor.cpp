#include "model/instrument/event_distributor.hpp"

#include <algorithm>
#include <limits>

#include "model/instrument/pixels.hpp"

namespace halvard {

EventDistributor::EventDistributor(const Instrument& instrument) {
  std::vector<SourceIndex> owners(instrument.banks.size());
  for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
    for (const uint32_t bank : instrument.sources[source].banks) owners[bank] = source;
  }
  if (!owners.empty()) first_source_ = std::ranges::min(owners);
  const auto begin_stretch = [&](uint32_t start, std::optional<SourceIndex> source) {
    if (!starts_.empty() && starts_.back() == start) {
      starts_.pop_back();
      sources_.pop_back();
    }
    if (!sources_.empty() && sources_.back() == source) return;
    starts_.push_back(start);
    sources_.push_back(source);
  };
  begin_stretch(0, std::nullopt);
  const PixelMap map(instrument);
  for (const PixelMap::Stretch& stretch : map.by_id()) {
    begin_stretch(stretch.ids.first, owners[stretch.first.bank]);
    if (stretch.ids.last < std::numeric_limits<uint32_t>::max()) {
      begin_stretch(stretch.ids.last + 1, std::nullopt);
    }
  }
}

/// A search without branches, since mixed events come in no order.
size_t EventDistributor::stretch_of(uint32_t id) const {
  size_t found = 0;
  for (size_t left = starts_.size(); left > 1; left -= left / 2) {
    found += starts_[found + (left / 2)] <= id ? left / 2 : 0;
  }
  return found;
}

std::optional<SourceIndex> EventDistributor::source_of(uint32_t id) const {
  return sources_[stretch_of(id)];
}

std::optional<SourceIndex> EventDistributor::only_source(std::span<const uint32_t> ids,
                                                         SourceIndex fallback) const {
  // Stretches of a constant length are compiled to vector code.
  constexpr size_t kAtOnce = 64;
  if (ids.empty()) return fallback;
  const size_t stretch = stretch_of(ids.front());
  const uint32_t first = starts_[stretch];
  const uint32_t span = (stretch + 1 < starts_.size() ? starts_[stretch + 1] : 0) - 1 - first;
  for (; ids.size() >= kAtOnce; ids = ids.subspan(kAtOnce)) {
    uint32_t outside = 0;
    for (size_t at = 0; at < kAtOnce; ++at) outside |= ids[at] - first > span ? 1 : 0;
    if (outside != 0) return std::nullopt;
  }
  if (std::ranges::any_of(ids, [&](uint32_t id) { return id - first > span; })) return std::nullopt;
  return sources_[stretch].value_or(fallback);
}

void EventDistributor::deal(std::span<const uint32_t> ids, std::span<const int32_t> tofs_ns,
                            SourceIndex fallback, std::vector<EventList>& by_source) const {
  if (ids.empty()) return;
  if (const auto source = only_source(ids, fallback))
    return by_source[*source].append(ids, tofs_ns);
  for (size_t event = 0; event < ids.size(); ++event) {
    EventList& dealt = by_source[source_of(ids[event]).value_or(fallback)];
    dealt.ids.push_back(ids[event]);
    dealt.tofs_ns.push_back(tofs_ns[event]);
  }
}

}  // namespace halvard
