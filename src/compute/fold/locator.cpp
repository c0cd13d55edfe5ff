#include "compute/fold/locator.hpp"

#include <algorithm>

#include "compute/fold/page.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "compute/fold/locator.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "compute/fold/masks-inl.hpp"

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

/// The least and the greatest of a block's pixels, of which it has at least one.
PixelRange reach_of(const events::Block& block) {
  const Tag tag;
  auto least = hn::Set(tag, block.pixels[0]);
  auto most = least;
  size_t at = 0;
#pragma GCC unroll 4
  for (; at + hn::Lanes(tag) <= block.events; at += hn::Lanes(tag)) {
    least = hn::Min(least, hn::Load(tag, &block.pixels[at]));
    most = hn::Max(most, hn::Load(tag, &block.pixels[at]));
  }
  PixelRange reach{hn::GetLane(hn::MinOfLanes(tag, least)), hn::GetLane(hn::MaxOfLanes(tag, most))};
  for (; at < block.events; ++at)
    reach = {std::min(reach.first, block.pixels[at]), std::max(reach.last, block.pixels[at])};
  return reach;
}

void add_to_ids(uint32_t step, events::Block& block) {
  const Tag tag;
#pragma GCC unroll 8
  for (size_t at = 0; at < events::kBlockEvents; at += hn::Lanes(tag))
    hn::Store(hn::Add(hn::Load(tag, &block.pixels[at]), hn::Set(tag, step)), tag,
              &block.pixels[at]);
}

/// Keeps the events that have a slot, and returns how many of the others are masked.
size_t keep_hits(events::Block& block) {
  const Tag tag;
  auto* tofs = reinterpret_cast<uint32_t*>(block.tofs_ns.data());
  const size_t events = block.events;
  size_t kept = 0;
  size_t masked = 0;
  for (size_t at = 0; at < events; at += hn::Lanes(tag)) {
    const auto slots = hn::Load(tag, &block.pixels[at]);
    const auto present = hn::FirstN(tag, std::min(events - at, hn::Lanes(tag)));
    const auto keep = hn::And(present, hn::Lt(slots, hn::Set(tag, Locator::kMasked)));
    masked += hn::CountTrue(tag, hn::And(present, hn::Eq(slots, hn::Set(tag, Locator::kMasked))));
    append(tag, hn::Load(tag, tofs + at), keep, tofs + kept);
    kept += append(tag, slots, keep, &block.pixels[kept]);
  }
  block.events = kept;
  return masked;
}

}  // namespace
}  // namespace halvard::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halvard {
namespace {

HWY_EXPORT(compare_ids);
HWY_EXPORT(reach_of);
HWY_EXPORT(add_to_ids);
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
  for (const PixelMap::Stretch& stretch : pixels.by_id()) add_segments(stretch, sorted_mask);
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

/// The last segment that starts by `id`, or else the first.
const Locator::Segment& Locator::segment_near(uint32_t id) const {
  // Without branches, which random ids would mispredict at every level.
  const Segment* segment = segments_.data();
  for (size_t size = segments_.size(); size > 1; size -= size / 2) {
    segment += segment[size / 2].ids.first <= id ? size / 2 : 0;
  }
  return *segment;
}

/// Replaces each id by its slot, `kMasked` or `kUnknown`.
void Locator::find_slots(events::Block& block, PixelRange reach) const {
  const std::span near(&segment_near(reach.first), &segment_near(reach.last) + 1);
  const std::span<uint32_t> ids = std::span(block.pixels).first(block.events);
  if (near.size() <= (table_.empty() ? kFewSegments : kFewSegments / 4)) {
    HWY_DYNAMIC_DISPATCH(compare_ids)(near, block);
  } else if (!table_.empty()) {
    const uint32_t first_id = segments_.front().ids.first;
    const auto last_entry = static_cast<uint32_t>(table_.size() - 1);
#pragma GCC unroll 8
    for (uint32_t& id : ids) id = table_[std::min(id - first_id, last_entry)];
  } else {
    for (uint32_t& id : ids) {
      const auto& [known, first_slot] = segment_near(id);
      const uint32_t slot = first_slot == kMasked ? kMasked : first_slot + (id - known.first);
      id = id < known.first || id > known.last ? kUnknown : slot;
    }
  }
}

Hits Locator::locate(events::Block& block, Tallies& tallies) const {
  const auto hits = [&](PixelRange reach) {
    for (size_t at = block.events; at % kEventLanes != 0; ++at) block.pixels[at] = reach.first;
    return Hits{std::span(block.pixels).first(block.events), block.tofs_ns.data(), reach,
                block.stair};
  };
  if (is_monitor_) {
    block.pixels.fill(0);
    return hits({});
  }
  if (segments_.empty()) {
    tallies.unknown += block.events;
    return {};
  }
  const PixelRange ids = !block.stair.bits.empty()
                             ? PixelRange{block.pixels[0], block.pixels[block.events - 1]}
                             : HWY_DYNAMIC_DISPATCH(reach_of)(block);
  const Segment& segment = segment_near(ids.first);
  if (segment.ids.first <= ids.first && ids.last <= segment.ids.last &&
      segment.first_slot != kMasked) {
    const uint32_t step = segment.first_slot - segment.ids.first;
    HWY_DYNAMIC_DISPATCH(add_to_ids)(step, block);
    return hits({ids.first + step, ids.last + step});
  }
  const size_t events = block.events;
  block.stair = {};
  find_slots(block, ids);
  const size_t masked = HWY_DYNAMIC_DISPATCH(keep_hits)(block);
  tallies.masked += masked;
  tallies.unknown += events - block.events - masked;
  return block.events == 0 ? Hits() : hits(HWY_DYNAMIC_DISPATCH(reach_of)(block));
}

}  // namespace halvard
#endif
