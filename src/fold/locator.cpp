#include "fold/locator.hpp"

#include <algorithm>

#include "fold/page.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "fold/locator.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace halvard::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

using Tag = hn::CappedTag<uint32_t, kEventLanes>;

/// Replaces each id by its slot, trying every segment.
void compare_ids(std::span<const Locator::Segment> segments, events::Block& block) {
  const Tag tag;
  for (size_t at = 0; at < block.events; at += hn::Lanes(tag)) {
    const auto ids = hn::Load(tag, &block.pixels[at]);
    auto slots = hn::Set(tag, Locator::kUnknown);
    for (const Locator::Segment& segment : segments) {
      const auto steps = hn::Sub(ids, hn::Set(tag, segment.ids.first));
      const auto elsewhere = hn::Gt(steps, hn::Set(tag, segment.ids.last - segment.ids.first));
      const auto first = hn::Set(tag, segment.first_slot);
      const bool masked = segment.first_slot == Locator::kMasked;
      slots = hn::IfThenElse(elsewhere, slots, masked ? first : hn::Add(first, steps));
    }
    hn::Store(slots, tag, &block.pixels[at]);
  }
}

/// The usual case: a whole block in which every id lies in `segment`. Otherwise returns false.
bool keep_all(Locator::Segment segment, const events::Block& block, Hits& hits) {
  const Tag tag;
  auto furthest = hn::Zero(tag);
  for (size_t at = 0; at < events::kBlockEvents; at += hn::Lanes(tag)) {
    const auto steps = hn::Sub(hn::Load(tag, &block.pixels[at]), hn::Set(tag, segment.ids.first));
    furthest = hn::Max(furthest, steps);
    hn::Store(hn::Add(steps, hn::Set(tag, segment.first_slot)), tag, &hits.slots[at]);
    const hn::RebindToSigned<Tag> times;
    hn::Store(hn::Load(times, &block.tofs_ns[at]), times, &hits.tofs_ns[at]);
  }
  hits.events = events::kBlockEvents;
  return hn::AllFalse(tag, hn::Gt(furthest, hn::Set(tag, segment.ids.last - segment.ids.first)));
}

/// Copies the events that have a slot, and returns how many of the others are masked.
size_t keep_hits(const events::Block& block, Hits& hits) {
  const Tag tag;
  const auto* tofs = reinterpret_cast<const uint32_t*>(block.tofs_ns.data());
  auto* kept_tofs = reinterpret_cast<uint32_t*>(hits.tofs_ns.data());
  const size_t events = block.events;
  size_t kept = 0;
  size_t masked = 0;
  for (size_t at = 0; at < events; at += hn::Lanes(tag)) {
    auto slots = hn::Load(tag, &block.pixels[at]);
    auto times = hn::Load(tag, tofs + at);
    auto keep = hn::Lt(slots, hn::Set(tag, Locator::kMasked));
    size_t count = hn::Lanes(tag);
    if (HWY_UNLIKELY(!hn::AllTrue(tag, keep) || at + count > events)) {
      const auto present = hn::FirstN(tag, events - at);
      keep = hn::And(keep, present);
      masked += hn::CountTrue(tag, hn::And(present, hn::Eq(slots, hn::Set(tag, Locator::kMasked))));
      slots = hn::Compress(slots, keep);
      times = hn::Compress(times, keep);
      count = hn::CountTrue(tag, keep);
    }
    hn::StoreU(slots, tag, &hits.slots[kept]);
    hn::StoreU(times, tag, kept_tofs + kept);
    kept += count;
  }
  hn::StoreU(hn::Zero(tag), tag, &hits.slots[kept]);
  hits.events = kept;
  return masked;
}

}  // namespace
}  // namespace halvard::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halvard {
namespace {

HWY_EXPORT(compare_ids);
HWY_EXPORT(keep_all);
HWY_EXPORT(keep_hits);

/// Up to this many segments, trying them all is quicker than a table.
constexpr size_t kFewSegments = 16;
/// A table may have this many entries, or four for each pixel. Wider ids are searched for.
constexpr size_t kTableEntries = 1U << 20;

}  // namespace

Locator::Locator(const Instrument& instrument, const SourceSpec& source, const PixelMap& pixels,
                 const std::vector<PixelRange>& mask)
    : is_monitor_(source.kind == SourceKind::kMonitor) {
  if (source.banks.empty()) return;
  const auto [first_bank, last_bank] = std::ranges::minmax(source.banks);
  origin_ = pixels.first_bin_of(first_bank) / bins::kPageBins * bins::kPageBins;
  slots_ = pixels.first_bin_of(last_bank) + instrument.banks[last_bank].pixels() - origin_;
  const std::vector<PixelRange> sorted_mask = normalise(mask);
  for (const PixelMap::Stretch& stretch : pixels.by_id()) {
    if (std::ranges::count(source.banks, stretch.first.bank) > 0)
      add_segments(stretch, sorted_mask);
  }
  if (segments_.size() > kFewSegments) make_table();
}

void Locator::add_segments(const PixelMap::Stretch& stretch, const std::vector<PixelRange>& mask) {
  auto masked = std::ranges::lower_bound(mask, stretch.ids.first, {}, &PixelRange::last);
  for (uint64_t next = stretch.ids.first; next <= stretch.ids.last;
       next = uint64_t{segments_.back().ids.last} + 1) {
    Segment segment{{static_cast<uint32_t>(next), stretch.ids.last}, kMasked};
    if (masked != mask.end() && masked->first <= next) {
      segment.ids.last = std::min(segment.ids.last, masked->last);
      ++masked;
    } else {
      if (masked != mask.end()) segment.ids.last = std::min(segment.ids.last, masked->first - 1);
      segment.first_slot = stretch.place_of(segment.ids.first).image_bin - origin_;
    }
    segments_.push_back(segment);
  }
}

void Locator::make_table() {
  const uint32_t first_id = segments_.front().ids.first;
  const size_t entries = size_t{segments_.back().ids.last} - first_id + 1;
  if (entries > std::max(kTableEntries, size_t{4} * slots_)) return;
  table_.assign(entries + 1, kUnknown);
  for (const auto& [ids, first_slot] : segments_) {
    for (uint32_t step = 0; step <= ids.last - ids.first; ++step) {
      table_[ids.first - first_id + step] = first_slot == kMasked ? kMasked : first_slot + step;
    }
  }
}

uint32_t Locator::search(uint32_t id) const {
  // Without branches, which random ids would mispredict at every level.
  const Segment* segment = segments_.data();
  for (size_t size = segments_.size(); size > 1; size -= size / 2) {
    segment += segment[size / 2].ids.first <= id ? size / 2 : 0;
  }
  if (id < segment->ids.first || id > segment->ids.last) return kUnknown;
  return segment->first_slot == kMasked ? kMasked : segment->first_slot + (id - segment->ids.first);
}

void Locator::locate(events::Block& block, Hits& hits, Tallies& tallies) const {
  if (segments_.size() == 1 && segments_[0].first_slot != kMasked &&
      block.events == events::kBlockEvents &&
      HWY_DYNAMIC_DISPATCH(keep_all)(segments_[0], block, hits)) {
    return;
  }
  const std::span<uint32_t> ids = std::span(block.pixels).first(block.events);
  if (is_monitor_) {
    std::ranges::fill(ids, 0);
  } else if (segments_.size() <= kFewSegments) {
    HWY_DYNAMIC_DISPATCH(compare_ids)(segments_, block);
  } else if (!table_.empty()) {
    const uint32_t first_id = segments_.front().ids.first;
    const auto last_entry = static_cast<uint32_t>(table_.size() - 1);
#pragma GCC unroll 8
    for (uint32_t& id : ids) id = table_[std::min(id - first_id, last_entry)];
  } else {
    for (uint32_t& id : ids) id = search(id);
  }
  const size_t masked = HWY_DYNAMIC_DISPATCH(keep_hits)(block, hits);
  tallies.masked += masked;
  tallies.unknown += block.events - hits.events - masked;
}

}  // namespace halvard
#endif
