#include "kafka/splitter.hpp"

#include <algorithm>
#include <limits>

#include "events/sorting.hpp"
#include "source/batch.hpp"

namespace halvard::kafka {

void pack_pieces(SourceIndex source, std::span<const uint32_t> pixels,
                 std::span<const int32_t> tofs_ns, std::vector<Piece>& pieces) {
  for (size_t first = 0; first < tofs_ns.size(); first += kMaxBatchEvents) {
    const size_t count = std::min(kMaxBatchEvents, tofs_ns.size() - first);
    const auto ids = pixels.empty() ? pixels : pixels.subspan(first, count);
    pieces.push_back({source, events::sort_and_pack(ids, tofs_ns.subspan(first, count)), count});
  }
}

Splitter::Splitter(const Instrument& instrument)
    : pixels_(instrument.sources.size()), tofs_ns_(instrument.sources.size()) {
  std::vector<SourceIndex> owners(instrument.banks.size());
  for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
    for (const uint32_t bank : instrument.sources[source].banks) owners[bank] = source;
  }
  const SourceIndex fallback = owners.empty() ? kTimingSource : std::ranges::min(owners);
  const auto begin_stretch = [&](uint32_t start, SourceIndex source) {
    if (!starts_.empty() && starts_.back() == start) {
      starts_.pop_back();
      sources_.pop_back();
    }
    if (!sources_.empty() && sources_.back() == source) return;
    starts_.push_back(start);
    sources_.push_back(source);
  };
  begin_stretch(0, fallback);
  const PixelMap map(instrument);
  for (const PixelMap::Stretch& stretch : map.by_id()) {
    begin_stretch(stretch.ids.first, owners[stretch.first.bank]);
    if (stretch.ids.last < std::numeric_limits<uint32_t>::max()) {
      begin_stretch(stretch.ids.last + 1, fallback);
    }
  }
}

/// A search without branches, since the pixels of a mixed message come in no order.
size_t Splitter::stretch_of(uint32_t pixel) const {
  size_t found = 0;
  for (size_t left = starts_.size(); left > 1; left -= left / 2) {
    found += starts_[found + (left / 2)] <= pixel ? left / 2 : 0;
  }
  return found;
}

void Splitter::split(std::span<const uint32_t> pixels, std::span<const int32_t> tofs_ns,
                     std::vector<Piece>& pieces) {
  if (pixels.empty()) return;
  uint32_t low = pixels.front();
  uint32_t high = low;
  for (const uint32_t pixel : pixels) {
    low = std::min(low, pixel);
    high = std::max(high, pixel);
  }
  if (const size_t stretch = stretch_of(low); stretch == stretch_of(high)) {
    pack_pieces(sources_[stretch], pixels, tofs_ns, pieces);
    return;
  }
  for (size_t event = 0; event < pixels.size(); ++event) {
    const SourceIndex source = sources_[stretch_of(pixels[event])];
    pixels_[source].push_back(pixels[event]);
    tofs_ns_[source].push_back(tofs_ns[event]);
  }
  for (SourceIndex source = 0; source < pixels_.size(); ++source) {
    pack_pieces(source, pixels_[source], tofs_ns_[source], pieces);
    pixels_[source].clear();
    tofs_ns_[source].clear();
  }
}

}  // namespace halvard::kafka
