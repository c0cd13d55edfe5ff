#include "adapters/kafka/splitter.hpp"

#include <algorithm>

#include "compute/events/blocks.hpp"
#include "formats/batch.hpp"

namespace halvard::kafka {
namespace {

/// Whether the offset puts a producer's 1 at the start of a bank, and its 0 at the end of another.
bool numbers_from_one(const Instrument& instrument, int64_t offset) {
  if (offset <= 0 || offset >= UINT32_MAX) return false;
  const auto zero = static_cast<uint32_t>(offset);
  const auto both = instrument.banks_by_id.touching({zero, zero + 1});
  return both.size() == 2 && both[0].bank != both[1].bank && both[0].ids.first < zero;
}

}  // namespace

void pack_pieces(SourceIndex source, std::span<const uint32_t> pixels,
                 std::span<const int32_t> tofs_ns, std::vector<Piece>& pieces) {
  for (size_t first = 0; first < tofs_ns.size(); first += kMaxBatchEvents) {
    const size_t count = std::min(kMaxBatchEvents, tofs_ns.size() - first);
    const auto ids = pixels.empty() ? pixels : pixels.subspan(first, count);
    pieces.push_back({source, events::pack_plainly(ids, tofs_ns.subspan(first, count)), count});
  }
}

Splitter::Splitter(const Instrument& instrument, const Config& config)
    : instrument_(instrument),
      offsets_(config.pixel_offsets),
      event_distributor_(instrument),
      by_source_(instrument.sources.size()) {}

bool Splitter::keep_own(uint32_t bank, std::span<const uint32_t> pixels,
                        std::span<const int32_t> tofs_ns) {
  const auto is_own = [&](PixelRange ids) {
    return std::ranges::all_of(instrument_.banks_by_id.touching(ids),
                               [&](const auto& stretch) { return stretch.bank == bank; });
  };
  PixelRange span{UINT32_MAX, 0};
  for (const uint32_t id : pixels) span = {std::min(span.first, id), std::max(span.last, id)};
  if (pixels.empty() || is_own(span)) return false;
  for (size_t event = 0; event < pixels.size(); ++event) {
    if (!is_own({pixels[event], pixels[event]})) continue;
    changed_.ids.push_back(pixels[event]);
    changed_.tofs_ns.push_back(tofs_ns[event]);
  }
  return true;
}

std::vector<uint32_t> Splitter::sample() const {
  constexpr size_t kSampled = 128;
  std::vector<uint32_t> ids;
  for (const uint32_t id : last_pixels_.first(std::min(last_pixels_.size(), kSampled))) {
    if (event_distributor_.source_of(id)) ids.push_back(id);
  }
  std::ranges::sort(ids);
  return ids;
}

bool Splitter::has_pixel_of(SourceIndex source) const {
  return std::ranges::any_of(
      last_pixels_, [&](uint32_t id) { return event_distributor_.source_of(id) == source; });
}

size_t Splitter::split(const std::string& topic, const std::string& producer,
                       std::span<const uint32_t> pixels, std::span<const int32_t> tofs_ns,
                       std::vector<Piece>& pieces) {
  const size_t events = pixels.size();
  changed_.ids.clear();
  changed_.tofs_ns.clear();
  const auto offset = offsets_.find(offsets_.contains(producer) ? producer : topic);
  const auto bank = std::ranges::find(instrument_.banks, producer, &Bank::name);
  if (offset != offsets_.end()) {
    changed_.ids.resize(events);
    const int64_t by = offset->second;
    const bool lacks_zero = numbers_from_one(instrument_, by);
    std::ranges::transform(pixels, changed_.ids.begin(), [by, lacks_zero](uint32_t id) {
      if (id == 0 && lacks_zero) return UINT32_MAX;
      return static_cast<uint32_t>(std::min<uint64_t>(id + by, UINT32_MAX));
    });
    pixels = changed_.ids;
  } else if (bank != instrument_.banks.end() &&
             keep_own(static_cast<uint32_t>(bank - instrument_.banks.begin()), pixels, tofs_ns)) {
    pixels = changed_.ids;
    tofs_ns = changed_.tofs_ns;
  }
  last_pixels_ = pixels;
  const SourceIndex fallback = event_distributor_.first_source();
  if (const auto source = event_distributor_.only_source(pixels, fallback)) {
    pack_pieces(*source, pixels, tofs_ns.first(pixels.size()), pieces);
    return events - pixels.size();
  }
  event_distributor_.deal(pixels, tofs_ns, fallback, by_source_);
  for (SourceIndex source = 0; source < by_source_.size(); ++source) {
    auto& [ids, tofs] = by_source_[source];
    pack_pieces(source, ids, tofs, pieces);
    ids.clear();
    tofs.clear();
  }
  return events - pixels.size();
}

}  // namespace halvard::kafka
