// A stair needs order only in the bits that it holds, and is shortest with about one rise for each
// event. So one counting sort, into about as many buckets as there are events, is all that it
// takes.

#include "compute/events/sorting.hpp"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/check.hpp"
#include "compute/events/packer.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "compute/events/sorting.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace halvard::events::sorting::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

using Words = hn::CappedTag<uint32_t, 16>;
using Times = hn::RebindToSigned<Words>;

/// Sorting fewer events than this saves next to nothing.
constexpr size_t kFewEvents = kBlockEvents;
/// A bucket with this many events is sorted in its turn. That deals with hot pixels, gaps between
/// ids and wild ids alike.
constexpr uint32_t kCrowdedEvents = 2 * kBlockEvents;
/// More events than this would not be dealt within the cache, so they are first cut into parts.
constexpr size_t kCachedEvents = 300'000;
constexpr size_t kPartEvents = 16'384;
constexpr size_t kBucketsAtOnce = 32;

struct Events {
  const uint32_t* pixels = nullptr;
  const int32_t* tofs_ns = nullptr;
  size_t size = 0;
  /// The times as they will be stored, since it is those that a stair needs in order.
  const int32_t* stored_times = tofs_ns;
};

/// A pixel, and above it a time, so that one store moves both.
using Pair = uint64_t;

/// Each thread keeps its own, since fresh memory costs more than the sort.
struct Scratch {
  std::vector<Pair> pairs;
  std::vector<uint32_t> buckets;
  std::vector<uint32_t> pixels;
  std::vector<int32_t> tofs_ns;
  std::vector<int32_t> counts;
  std::vector<std::span<Pair>> crowded;
};

template <class T>
T* room_for(size_t size, std::vector<T>& values) {
  if (values.size() < size) values.resize(size);
  return values.data();
}

template <class T>
std::pair<int64_t, int64_t> limits_of(const T* values, size_t size) {
  const hn::Rebind<T, Words> tag;
  auto least = hn::LoadU(tag, values + size - hn::Lanes(tag));
  auto most = least;
  for (size_t at = 0; at + hn::Lanes(tag) < size; at += hn::Lanes(tag)) {
    least = hn::Min(least, hn::LoadU(tag, values + at));
    most = hn::Max(most, hn::LoadU(tag, values + at));
  }
  return {hn::GetLane(hn::MinOfLanes(tag, least)), hn::GetLane(hn::MaxOfLanes(tag, most))};
}

/// Values in equal slabs whose width is a power of two, as narrow as `most_slabs` allows.
struct Slabs {
  template <class T>
  Slabs(const T* values, size_t size, size_t most_slabs) {
    if (most_slabs < 2) return;
    const auto [least, most] = limits_of(values, size);
    while ((most >> shift) - (least >> shift) >= static_cast<int64_t>(most_slabs)) ++shift;
    first = static_cast<uint32_t>(least >> shift);
    count = static_cast<uint32_t>((most >> shift) - (least >> shift) + 1);
  }

  int shift = 0;
  uint32_t first = 0;
  uint32_t count = 1;
};

/// Calls `visit(event's position, its bucket)` for each event.
template <class Visit>
HWY_INLINE void for_each_bucket(Events events, Slabs pixels, Slabs times, Visit visit) {
  const Words tag;
  const auto bucket_at = [&](size_t at) HWY_ATTR {
    const auto pixel = hn::Sub(hn::ShiftRightSame(hn::LoadU(tag, events.pixels + at), pixels.shift),
                               hn::Set(tag, pixels.first));
    if (times.count == 1) return pixel;
    const auto time = hn::ShiftRightSame(hn::LoadU(Times(), events.stored_times + at), times.shift);
    return hn::Add(hn::Mul(pixel, hn::Set(tag, times.count)),
                   hn::Sub(hn::BitCast(tag, time), hn::Set(tag, times.first)));
  };
  HWY_ALIGN std::array<uint32_t, kFewEvents> buckets;
  for (size_t done = 0; done < events.size; done += kFewEvents) {
    // The last stretch overlaps the one before.
    const size_t first = std::min(done, events.size - kFewEvents);
    for (size_t at = 0; at < kFewEvents; at += hn::Lanes(tag))
      hn::Store(bucket_at(first + at), tag, &buckets[at]);
#pragma GCC unroll 8
    for (size_t at = done - first; at < kFewEvents; ++at) visit(first + at, buckets[at]);
  }
}

void split(const Pair* pairs, size_t size, uint32_t* pixels, int32_t* tofs_ns) {
  const Words tag;
  size_t at = 0;
  for (; at + hn::Lanes(tag) <= size; at += hn::Lanes(tag)) {
    hn::Vec<Words> pixel;
    hn::Vec<Words> time;
    hn::LoadInterleaved2(tag, reinterpret_cast<const uint32_t*>(pairs + at), pixel, time);
    hn::StoreU(pixel, tag, pixels + at);
    hn::StoreU(hn::BitCast(Times(), time), Times(), tofs_ns + at);
  }
  for (; at < size; ++at) {
    pixels[at] = static_cast<uint32_t>(pairs[at]);
    tofs_ns[at] = static_cast<int32_t>(pairs[at] >> 32);
  }
}

/// Turns the counts of buckets into their starts, and lists the crowded ones that are not
/// everything.
void find_starts(std::span<uint32_t> buckets, std::span<Pair> out, Scratch& scratch) {
  for (size_t first = 0, start = 0; first < buckets.size(); first += kBucketsAtOnce) {
    uint32_t* const group = &buckets[first];
    const size_t begin = start;
#if HWY_TARGET == HWY_SCALAR
    for (size_t at = 0; at < kBucketsAtOnce; ++at) start += std::exchange(group[at], start);
#else
    const hn::Full128<uint32_t> tag;
    auto before = hn::Set(tag, start);
#pragma GCC unroll 8
    for (size_t at = 0; at < kBucketsAtOnce; at += hn::Lanes(tag)) {
      const auto counts = hn::LoadU(tag, group + at);
      auto sums = hn::Add(counts, hn::ShiftLeftLanes<1>(tag, counts));
      sums = hn::Add(sums, hn::ShiftLeftLanes<2>(tag, sums));
      hn::StoreU(hn::Add(before, hn::Sub(sums, counts)), tag, group + at);
      before = hn::Add(before, hn::Broadcast<3>(sums));
    }
    start = hn::GetLane(before);
#endif
    for (size_t at = 0; start - begin >= kCrowdedEvents && at < kBucketsAtOnce; ++at) {
      const size_t count = (at + 1 < kBucketsAtOnce ? group[at + 1] : start) - group[at];
      if (count >= kCrowdedEvents && count < out.size())
        scratch.crowded.push_back(out.subspan(group[at], count));
    }
  }
}

/// Deals at least `kFewEvents` into buckets in `out`.
void deal(Events events, const std::optional<TickClock> clock, Pair* out, Scratch& scratch) {
  const size_t most = events.size > kCachedEvents ? events.size / kPartEvents : events.size * 5 / 4;
  const Slabs pixels(events.pixels, events.size, most);
  const size_t most_times = pixels.shift == 0 ? most / pixels.count : 1;
  if (clock && most_times > 1) {
    int32_t* const counts = room_for(events.size, scratch.counts);
    for (size_t done = 0; done < events.size; done += kFewEvents) {
      // Stretches of a constant length are compiled to vector code.
      const size_t first = std::min(done, events.size - kFewEvents);
      clock->count({events.tofs_ns + first, kFewEvents}, counts + first);
    }
    events.stored_times = counts;
  }
  const Slabs times(events.stored_times, events.size, most_times);
  scratch.buckets.assign(hwy::RoundUpTo(size_t{pixels.count} * times.count, kBucketsAtOnce), 0);
  uint32_t* const next = scratch.buckets.data();
  for_each_bucket(events, pixels, times, [next](size_t, uint32_t bucket) { ++next[bucket]; });
  find_starts(scratch.buckets, {out, events.size}, scratch);
  for_each_bucket(events, pixels, times, [=](size_t at, uint32_t bucket) {
    const uint64_t pair =
        uint64_t{static_cast<uint32_t>(events.tofs_ns[at])} << 32 | events.pixels[at];
    out[next[bucket]++] = pair;
  });
}

Bytes sort_then_pack(const uint32_t* pixels, const int32_t* tofs_ns, size_t size) {
  thread_local Scratch scratch;
  Pair* const pairs = room_for(size, scratch.pairs);
  scratch.crowded.clear();
  const std::optional<TickClock> clock = find_clock({tofs_ns, size});
  for (deal({pixels, tofs_ns, size}, clock, pairs, scratch); !scratch.crowded.empty();) {
    const std::span<Pair> bucket = scratch.crowded.back();
    scratch.crowded.pop_back();
    split(bucket.data(), bucket.size(), room_for(bucket.size(), scratch.pixels),
          room_for(bucket.size(), scratch.tofs_ns));
    deal({scratch.pixels.data(), scratch.tofs_ns.data(), bucket.size()}, clock, bucket.data(),
         scratch);
  }
  Packer packer(size, clock);
  Block block;
  for (size_t first = 0; first < size; first += kBlockEvents) {
    block.events = std::min(kBlockEvents, size - first);
    split(&pairs[first], block.events, block.pixels.data(), block.tofs_ns.data());
    packer.add(block);
  }
  return packer.finish();
}

}  // namespace
}  // namespace halvard::events::sorting::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halvard::events {
namespace sorting {
namespace {

HWY_EXPORT(sort_then_pack);

Bytes run(std::span<const uint32_t> pixels, std::span<const int32_t> tofs_ns) {
  return HWY_DYNAMIC_DISPATCH(sort_then_pack)(pixels.data(), tofs_ns.data(), tofs_ns.size());
}

}  // namespace
}  // namespace sorting

Bytes sort_and_pack(std::span<const uint32_t> pixels, std::span<const int32_t> tofs_ns) {
  HALVARD_CHECK(pixels.empty() || pixels.size() == tofs_ns.size());
  const bool in_order = pixels.empty()
                            ? std::ranges::is_sorted(tofs_ns)
                            : std::ranges::is_sorted(pixels) && pixels.front() < pixels.back();
  if (tofs_ns.size() < kBlockEvents || in_order) return pack(pixels, tofs_ns);
  if (!pixels.empty()) return sorting::run(pixels, tofs_ns);
  return sorting::run(std::vector<uint32_t>(tofs_ns.size()), tofs_ns);
}

Bytes sort_blocks(std::span<const Bytes> parts) {
  thread_local std::vector<uint32_t> pixels;
  thread_local std::vector<int32_t> tofs_ns;
  pixels.clear();
  tofs_ns.clear();
  for (const Bytes& part : parts) HALVARD_CHECK(unpack(part.span(), pixels, tofs_ns));
  return sort_and_pack(pixels, tofs_ns);
}

}  // namespace halvard::events
#endif
