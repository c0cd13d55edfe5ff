// A stair needs order only in the bits that it holds, and is shortest with about one rise for each
// event. So one counting sort, into about as many buckets as there are events, is all that it
// takes.
//
// Its writes go anywhere, so it is quick only within the cache, which a source finds empty at each
// pulse. Events are therefore dealt as four bytes each where they fit, into memory that has just
// been fetched.
//
// Dealing keeps the order within a bucket. So events that come in order of time need only one
// bucket for each pixel, however busy it is.

#include "compute/events/sorting.hpp"

#include <algorithm>
#include <bit>
#include <utility>
#include <vector>

#include "base/check.hpp"
#include "compute/events/header.hpp"
#include "compute/events/packer.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "compute/events/sorting.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#ifndef HALVARD_SORTING_ONCE
#define HALVARD_SORTING_ONCE
namespace halvard::events::sorting {
namespace {

/// Events, either packed or in two arrays of one length.
struct Unsorted {
  std::span<const Bytes> parts;
  std::span<const uint32_t> pixels;
  std::span<const int32_t> tofs_ns;
};

}  // namespace
}  // namespace halvard::events::sorting
#endif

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
/// So many events are grouped. The bytes of a full batch must stay as they are from one release to
/// the next, since ingest knows by their checksum that a new life repeats it.
constexpr size_t kLeastGrouped = 4096;
constexpr size_t kMostGrouped = size_t{3} << 20;
/// Groups are taken up again once they hold so many events.
constexpr size_t kGroupedAtOnce = 2048;
/// If groups must be sorted in their turn, there are so many, or as many more as make events fit.
constexpr size_t kUsualGroups = 256;
/// Events count as in order of time if it runs back only once in so many, as between packets.
constexpr size_t kEventsForFall = 1024;
/// More events than `kCachedEvents` are dealt straight to their pixels if there are no more.
constexpr size_t kCachedPixels = size_t{1} << 17;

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
  std::vector<uint32_t> grouped;
  std::vector<uint32_t> group_ends;
  Block unpacked;
  Block block;
};

Scratch& thread_scratch() {
  thread_local Scratch scratch;
  return scratch;
}

template <class T>
T* room_for(size_t size, std::vector<T>& values) {
  if (values.size() < size) values.resize(size);
  return values.data();
}

using Limits = std::pair<int64_t, int64_t>;

template <class T>
Limits limits_of(const T* values, size_t size) {
  const hn::Rebind<T, Words> tag;
  if (size < hn::Lanes(tag)) {
    const auto [least, most] = std::ranges::minmax(std::span(values, size));
    return {least, most};
  }
  auto least = hn::LoadU(tag, values + size - hn::Lanes(tag));
  auto most = least;
  for (size_t at = 0; at + hn::Lanes(tag) < size; at += hn::Lanes(tag)) {
    least = hn::Min(least, hn::LoadU(tag, values + at));
    most = hn::Max(most, hn::LoadU(tag, values + at));
  }
  return {hn::GetLane(hn::MinOfLanes(tag, least)), hn::GetLane(hn::MaxOfLanes(tag, most))};
}

/// How many of the values are less than the one before.
template <class T>
size_t count_falls(const T* values, size_t size) {
  const hn::Rebind<T, Words> tag;
  const size_t lanes = hn::Lanes(tag);
  size_t falls = 0;
  if (size <= lanes) {
    for (size_t at = 1; at < size; ++at) falls += values[at - 1] > values[at] ? 1 : 0;
    return falls;
  }
  const auto falls_from = [&](size_t at) HWY_ATTR {
    return hn::Gt(hn::LoadU(tag, values + at), hn::LoadU(tag, values + at + 1));
  };
  // The first stretch overlaps the next.
  const size_t odd = (size - 1) % lanes;
  falls = hn::CountTrue(tag, hn::And(hn::FirstN(tag, odd), falls_from(0)));
  for (size_t at = odd; at + 1 < size; at += lanes) falls += hn::CountTrue(tag, falls_from(at));
  return falls;
}

/// Values in equal slabs whose width is a power of two, as narrow as `most_slabs` allows.
struct Slabs {
  Slabs() = default;
  Slabs(Limits limits, size_t most_slabs) {
    if (most_slabs < 2) return;
    const auto [least, most] = limits;
    while ((most >> shift) - (least >> shift) >= static_cast<int64_t>(most_slabs)) ++shift;
    first = static_cast<uint32_t>(least >> shift);
    count = static_cast<uint32_t>((most >> shift) - (least >> shift) + 1);
  }

  int shift = 0;
  uint32_t first = 0;
  uint32_t count = 1;
};

HWY_INLINE void count_buckets(const uint32_t* buckets, size_t size, uint32_t* counts) {
#pragma GCC unroll 8
  for (size_t at = 0; at < size; ++at) ++counts[buckets[at]];
}

/// Puts each item in the next place of its bucket.
template <class Item>
HWY_INLINE void fill_buckets(const uint32_t* buckets, const Item* items, size_t size,
                             uint32_t* next, Item* out) {
#pragma GCC unroll 8
  for (size_t at = 0; at < size; ++at) out[next[buckets[at]]++] = items[at];
}

/// Calls `visit(first event, their buckets, how many)` for each stretch of the events.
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
    visit(done, &buckets[done - first], first + kFewEvents - done);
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

/// Deals at least `kFewEvents` into buckets in `out`. Those are 2^`widest` pixels wide at most.
void deal(Events events, const std::optional<TickClock> clock, int widest, Pair* out,
          Scratch& scratch) {
  const size_t most = events.size > kCachedEvents ? events.size / kPartEvents : events.size * 5 / 4;
  const Limits ids = limits_of(events.pixels, events.size);
  const auto needed = static_cast<size_t>((ids.second >> widest) - (ids.first >> widest) + 1);
  const Slabs pixels(ids, events.size > kCachedEvents ? most : std::max(most, needed));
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
  const Slabs times =
      most_times > 1 ? Slabs(limits_of(events.stored_times, events.size), most_times) : Slabs();
  scratch.buckets.assign(hwy::RoundUpTo(size_t{pixels.count} * times.count, kBucketsAtOnce), 0);
  uint32_t* const next = scratch.buckets.data();
  for_each_bucket(events, pixels, times,
                  [next](size_t, const uint32_t* buckets, size_t size)
                      HWY_ATTR { count_buckets(buckets, size, next); });
  find_starts(scratch.buckets, {out, events.size}, scratch);
  for_each_bucket(events, pixels, times,
                  [=](size_t first, const uint32_t* buckets, size_t size) HWY_ATTR {
                    const Words tag;
                    const size_t overlap = kFewEvents - size;
                    const uint32_t* const ids = events.pixels + first - overlap;
                    const auto* const tofs =
                        reinterpret_cast<const uint32_t*>(events.tofs_ns + first - overlap);
                    HWY_ALIGN std::array<Pair, kFewEvents> pairs;
                    for (size_t at = 0; at < kFewEvents; at += hn::Lanes(tag)) {
                      hn::StoreInterleaved2(hn::LoadU(tag, ids + at), hn::LoadU(tag, tofs + at),
                                            tag, reinterpret_cast<uint32_t*>(&pairs[at]));
                    }
                    fill_buckets(buckets, &pairs[overlap], size, next, out);
                  });
}

/// Sorts stretches of events, each of which has later pixels than the last, and packs them.
class Sorter {
 public:
  Sorter(size_t events, std::optional<TickClock> clock, Scratch& scratch)
      : clock_(clock), scratch_(scratch), packer_(events, clock) {
    scratch.block.events = 0;
  }

  /// They may lie in the scratch's `pixels` and `tofs_ns`.
  void add(Events events, int widest = kAnyWidth) {
    Pair* const pairs = room_for(events.size, scratch_.pairs);
    scratch_.crowded.clear();
    for (deal(events, clock_, widest, pairs, scratch_); !scratch_.crowded.empty();) {
      const std::span<Pair> bucket = scratch_.crowded.back();
      scratch_.crowded.pop_back();
      split(bucket.data(), bucket.size(), room_for(bucket.size(), scratch_.pixels),
            room_for(bucket.size(), scratch_.tofs_ns));
      deal({scratch_.pixels.data(), scratch_.tofs_ns.data(), bucket.size()}, clock_, kAnyWidth,
           bucket.data(), scratch_);
    }
    fill_blocks(events.size, [&](size_t at, size_t size, uint32_t* pixels, int32_t* tofs_ns) {
      split(pairs + at, size, pixels, tofs_ns);
    });
  }

  void add_sorted(Events events) {
    fill_blocks(events.size, [&](size_t at, size_t size, uint32_t* pixels, int32_t* tofs_ns) {
      std::copy_n(events.pixels + at, size, pixels);
      std::copy_n(events.tofs_ns + at, size, tofs_ns);
    });
  }

  Bytes finish() {
    if (scratch_.block.events > 0) packer_.add(scratch_.block);
    return packer_.finish();
  }

 private:
  static constexpr int kAnyWidth = 32;

  template <class Copy>
  void fill_blocks(size_t size, Copy copy) {
    Block& block = scratch_.block;
    for (size_t done = 0; done < size;) {
      const size_t more = std::min(kBlockEvents - block.events, size - done);
      copy(done, more, &block.pixels[block.events], &block.tofs_ns[block.events]);
      done += more;
      block.events += more;
      if (block.events < kBlockEvents) break;
      packer_.add(block);
      block.events = 0;
    }
  }

  std::optional<TickClock> clock_;
  Scratch& scratch_;
  Packer packer_;
};

/// Calls `visit` with the events of each block. It may read a block's worth of them.
template <class Visit>
HWY_INLINE void for_each_block(const Unsorted& all, Block& block, Visit visit) {
  for (const Bytes& part : all.parts) {
    for (std::span<const uint8_t> rest = part.span(); !rest.empty();) {
      HALVARD_CHECK(unpack_next(rest, block));
      visit(Events{block.pixels.data(), block.tofs_ns.data(), block.events});
    }
  }
  for (size_t first = 0; first < all.tofs_ns.size(); first += kBlockEvents) {
    const size_t size = std::min(kBlockEvents, all.tofs_ns.size() - first);
    if (size == kBlockEvents) {
      visit(Events{&all.pixels[first], &all.tofs_ns[first], size});
    } else {
      std::copy_n(&all.pixels[first], size, block.pixels.begin());
      std::copy_n(&all.tofs_ns[first], size, block.tofs_ns.begin());
      visit(Events{block.pixels.data(), block.tofs_ns.data(), size});
    }
  }
}

/// What a first look at all the events shows.
struct Survey {
  Survey(const Unsorted& all, Block& block) {
    const auto widen = [](Limits& limits, Limits more) {
      limits = {std::min(limits.first, more.first), std::max(limits.second, more.second)};
    };
    int32_t last_time = INT32_MIN;
    for_each_block(all, block, [&](Events events) HWY_ATTR {
      if (falls * kEventsForFall <= kMostGrouped) {
        falls += count_falls(events.tofs_ns, events.size) + (events.tofs_ns[0] < last_time ? 1 : 0);
        last_time = events.tofs_ns[events.size - 1];
      }
      const Limits ids = limits_of(events.pixels, events.size);
      is_in_order = is_in_order && pixels.second <= ids.first &&
                    std::is_sorted(events.pixels, events.pixels + events.size);
      widen(pixels, ids);
      widen(times, limits_of(events.tofs_ns, events.size));
      size += events.size;
    });
  }

  size_t size = 0;
  Limits pixels{INT64_MAX, INT64_MIN};
  Limits times{INT64_MAX, INT64_MIN};
  bool is_in_order = true;
  /// Of the times. Counting stops once they are too many for any size.
  size_t falls = 0;
};

/// Pixels in groups, in which an event is one word: the low bits of its pixel, and below them its
/// time. The groups of a run share the other bits.
struct Grouping {
  /// Nothing if that would take too many runs.
  static std::optional<Grouping> of(const Survey& survey) {
    const auto [earliest, latest] = survey.times;
    Grouping grouping{
        .time_bits = static_cast<int>(std::bit_width(static_cast<uint64_t>(latest - earliest))),
        .earliest = static_cast<uint32_t>(earliest)};
    const size_t most = survey.size * 5 / 4;
    const Slabs fine(survey.pixels, most);
    grouping.finest = fine.shift;
    grouping.is_final = survey.size <= kCachedEvents && (fine.shift > 0 || most < 2 * fine.count);
    grouping.is_by_time = fine.shift == 0 && survey.falls * kEventsForFall <= survey.size &&
                          (survey.size <= kCachedEvents || fine.count <= kCachedPixels);
    const int low_bits =
        std::min(32 - grouping.time_bits, Slabs(survey.pixels, kUsualGroups).shift);
    const auto [least, highest] = survey.pixels;
    grouping.runs = static_cast<size_t>((highest >> low_bits) - (least >> low_bits) + 1);
    if (grouping.time_bits == 32 || grouping.runs > survey.size / 8 || low_bits < fine.shift)
      return std::nullopt;
    grouping.low_bits = low_bits;
    grouping.shift = grouping.is_final || grouping.is_by_time ? fine.shift : low_bits;
    grouping.first_pixel = static_cast<uint32_t>(least) & ~low_mask(low_bits);
    return grouping;
  }

  size_t groups_in_run() const { return size_t{1} << (low_bits - shift); }

  int time_bits = 0;
  uint32_t earliest = 0;
  uint32_t first_pixel = 0;
  size_t runs = 0;
  /// How many bits of a pixel are left out by its run, its group, and the final order at most.
  int low_bits = 0;
  int shift = 0;
  int finest = 0;
  /// Whether groups that are not crowded need no sorting.
  bool is_final = false;
  /// Whether each group is one pixel, whose events are likely to be in order already.
  bool is_by_time = false;
};

/// Fills the scratch's `grouped` and `group_ends`.
void group(const Unsorted& all, size_t size, const Grouping grouping, Scratch& scratch) {
  const Words tag;
  uint32_t* const out = room_for(size + hn::Lanes(tag), scratch.grouped);
  scratch.group_ends.assign(
      hwy::RoundUpTo(grouping.runs * grouping.groups_in_run(), kBucketsAtOnce), 0);
  uint32_t* const next = scratch.group_ends.data();
  HWY_ALIGN std::array<uint32_t, kBlockEvents> own;
  HWY_ALIGN std::array<uint32_t, kBlockEvents> words;
  const auto find_groups = [&](Events events) HWY_ATTR {
    for (size_t at = 0; at < kBlockEvents; at += hn::Lanes(tag)) {
      const auto pixel =
          hn::Sub(hn::LoadU(tag, events.pixels + at), hn::Set(tag, grouping.first_pixel));
      hn::Store(hn::ShiftRightSame(pixel, grouping.shift), tag, &own[at]);
    }
  };
  const uint32_t* unfetched = out;
  for_each_block(all, scratch.unpacked, [&](Events events) HWY_ATTR {
    for (size_t at = 0; at < events.size; at += 16) __builtin_prefetch(unfetched + at, 1, 2);
    unfetched += events.size;
    find_groups(events);
    count_buckets(own.data(), events.size, next);
  });
  find_starts(scratch.group_ends, {}, scratch);
  for_each_block(all, scratch.unpacked, [&](Events events) HWY_ATTR {
    find_groups(events);
    const auto* const times = reinterpret_cast<const uint32_t*>(events.tofs_ns);
    for (size_t at = 0; at < kBlockEvents; at += hn::Lanes(tag)) {
      const auto low =
          hn::And(hn::LoadU(tag, events.pixels + at), hn::Set(tag, low_mask(grouping.low_bits)));
      hn::Store(hn::Or(hn::ShiftLeftSame(low, grouping.time_bits),
                       hn::Sub(hn::LoadU(tag, times + at), hn::Set(tag, grouping.earliest))),
                tag, &words[at]);
    }
    fill_buckets(own.data(), words.data(), events.size, next, out);
  });
}

/// Where a run's words begin.
size_t start_of(size_t run, const Grouping& grouping, const Scratch& scratch) {
  return run == 0 ? 0 : scratch.group_ends[run * grouping.groups_in_run() - 1];
}

bool has_crowded_group(size_t run, const Grouping& grouping, const Scratch& scratch) {
  size_t start = start_of(run, grouping, scratch);
  if (start_of(run + 1, grouping, scratch) - start < kCrowdedEvents) return false;
  const size_t groups = grouping.groups_in_run();
  return std::ranges::any_of(
      std::span(scratch.group_ends).subspan(run * groups, groups),
      [&start](size_t end) { return end - std::exchange(start, end) >= kCrowdedEvents; });
}

bool needs_sorting(size_t run, const Grouping& grouping, const Scratch& scratch) {
  if (grouping.is_final && !has_crowded_group(run, grouping, scratch)) return false;
  const size_t start = start_of(run, grouping, scratch);
  return !grouping.is_by_time ||
         count_falls(&scratch.grouped[start], start_of(run + 1, grouping, scratch) - start) > 0;
}

/// Gives back the events of the runs from `first` up to `end`.
Events ungroup(const Grouping grouping, size_t first, size_t end, Scratch& scratch) {
  const Words tag;
  const size_t begin = start_of(first, grouping, scratch);
  const size_t size = start_of(end, grouping, scratch) - begin;
  uint32_t* const pixels = room_for(size + hn::Lanes(tag), scratch.pixels);
  int32_t* const tofs_ns = room_for(size + hn::Lanes(tag), scratch.tofs_ns);
  const uint32_t* const words = &scratch.grouped[begin];
  for (size_t run = first; run < end; ++run) {
    const auto high = hn::Set(tag, grouping.first_pixel + (run << grouping.low_bits));
    const size_t stop = start_of(run + 1, grouping, scratch) - begin;
    for (size_t at = start_of(run, grouping, scratch) - begin; at < stop; at += hn::Lanes(tag)) {
      const auto word = hn::LoadU(tag, words + at);
      const auto time = hn::Add(hn::And(word, hn::Set(tag, low_mask(grouping.time_bits))),
                                hn::Set(tag, grouping.earliest));
      hn::StoreU(hn::Or(high, hn::ShiftRightSame(word, grouping.time_bits)), tag, pixels + at);
      hn::StoreU(hn::BitCast(Times(), time), Times(), tofs_ns + at);
    }
  }
  return {pixels, tofs_ns, size};
}

Bytes sort_in_groups(const Unsorted& all, const Survey& survey, const Grouping grouping,
                     Scratch& scratch) {
  group(all, survey.size, grouping, scratch);
  std::array<int32_t, kBlockEvents> sample{};
  for (size_t at = 0; at < sample.size(); ++at) {
    const uint32_t word = scratch.grouped[at * (survey.size / sample.size())];
    sample[at] = static_cast<int32_t>((word & low_mask(grouping.time_bits)) + grouping.earliest);
  }
  Sorter sorter(survey.size, find_clock(sample), scratch);
  bool is_sorted = true;
  for (size_t first = 0, end = 1; end <= grouping.runs; ++end) {
    is_sorted = is_sorted && !needs_sorting(end - 1, grouping, scratch);
    const size_t done = start_of(end, grouping, scratch);
    const bool is_enough = done - start_of(first, grouping, scratch) >= kGroupedAtOnce &&
                           survey.size - done >= kFewEvents;
    if (end < grouping.runs && !is_enough) continue;
    const Events events = ungroup(grouping, std::exchange(first, end), end, scratch);
    // Dark pixels are sorted as finely as the rest, since blocks in exact order fold faster.
    is_sorted ? sorter.add_sorted(events) : sorter.add(events, grouping.finest);
    is_sorted = true;
  }
  return sorter.finish();
}

Bytes sort_then_pack(Unsorted all) {
  Scratch& scratch = thread_scratch();
  const Survey survey(all, scratch.unpacked);
  const bool has_one_pixel = survey.pixels.first == survey.pixels.second;
  if (survey.size >= kLeastGrouped && survey.size <= kMostGrouped && !survey.is_in_order) {
    if (const auto grouping = Grouping::of(survey))
      return sort_in_groups(all, survey, *grouping, scratch);
  }
  if (!all.parts.empty()) {
    uint32_t* const pixels = room_for(survey.size, scratch.pixels);
    int32_t* const tofs_ns = room_for(survey.size, scratch.tofs_ns);
    size_t done = 0;
    for_each_block(all, scratch.unpacked, [&](Events events) {
      std::copy_n(events.pixels, events.size, pixels + done);
      std::copy_n(events.tofs_ns, events.size, tofs_ns + done);
      done += events.size;
    });
    all = {.pixels = {pixels, done}, .tofs_ns = {tofs_ns, done}};
  }
  if (survey.size < kFewEvents ||
      (has_one_pixel ? std::ranges::is_sorted(all.tofs_ns) : survey.is_in_order)) {
    return pack(all.pixels, all.tofs_ns);
  }
  Sorter sorter(survey.size, find_clock(all.tofs_ns), scratch);
  sorter.add({all.pixels.data(), all.tofs_ns.data(), survey.size});
  return sorter.finish();
}

}  // namespace
}  // namespace halvard::events::sorting::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halvard::events {
namespace sorting {
namespace {

HWY_EXPORT(sort_then_pack);

Bytes run(const Unsorted& all) {
  return HWY_DYNAMIC_DISPATCH(sort_then_pack)(all);
}

}  // namespace
}  // namespace sorting

Bytes sort_and_pack(std::span<const uint32_t> pixels, std::span<const int32_t> tofs_ns) {
  HALVARD_CHECK(pixels.empty() || pixels.size() == tofs_ns.size());
  if (tofs_ns.size() < kBlockEvents) return pack(pixels, tofs_ns);
  if (!pixels.empty()) return sorting::run({.pixels = pixels, .tofs_ns = tofs_ns});
  return sorting::run({.pixels = std::vector<uint32_t>(tofs_ns.size()), .tofs_ns = tofs_ns});
}

Bytes sort_blocks(std::span<const Bytes> parts) {
  return sorting::run({.parts = parts});
}

}  // namespace halvard::events
#endif
