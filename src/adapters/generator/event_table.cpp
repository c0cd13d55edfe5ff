#include "adapters/generator/event_table.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "adapters/generator/pulse_random.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "adapters/generator/event_table.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace halvard::generator::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

using Words = hn::CappedTag<uint32_t, 16>;
using Numbers = hn::RebindToSigned<Words>;
using Reals = hn::Rebind<float, Words>;

/// Chris Wellons's lowbias32.
HWY_INLINE hn::Vec<Words> mix(hn::Vec<Words> bits) {
  const Words tag;
  bits = hn::Mul(hn::Xor(bits, hn::ShiftRight<16>(bits)), hn::Set(tag, 0x7feb352d));
  bits = hn::Mul(hn::Xor(bits, hn::ShiftRight<15>(bits)), hn::Set(tag, 0x846ca68b));
  return hn::Xor(bits, hn::ShiftRight<16>(bits));
}

/// The rows of `soon` are fetched meanwhile. No product is added to anything, since only some CPUs
/// would round that once.
void fill_run(const EventTable::Columns& table, EventTable::Run run, EventTable::Run soon,
              float stretch, uint32_t* HWY_RESTRICT pixels, int32_t* HWY_RESTRICT tofs_ns) {
  const Words tag;
  const Numbers numbers;
  const Reals reals;
  for (size_t at = 0; at < table.run_events; at += hn::Lanes(tag)) {
    __builtin_prefetch(&table.splits[soon.slot + at]);
    for (const size_t side : {0, 1}) {
      __builtin_prefetch(&table.ids[side][soon.slot + at]);
      __builtin_prefetch(&table.longest_ns[side][soon.slot + at]);
    }
    __builtin_prefetch(&table.beginnings[soon.quantile + at]);
    __builtin_prefetch(&table.widths[soon.quantile + at]);
    const size_t slot = run.slot + at;
    const auto lane = hn::Add(hn::Iota(tag, 0), hn::Set(tag, at));
    const auto where = mix(hn::Add(lane, hn::Set(tag, run.dice)));
    const auto is_first = hn::Lt(hn::BitCast(numbers, hn::ShiftRight<1>(where)),
                                 hn::LoadU(numbers, &table.splits[slot]));
    hn::StoreU(hn::IfThenElse(hn::RebindMask(tag, is_first), hn::LoadU(tag, &table.ids[0][slot]),
                              hn::LoadU(tag, &table.ids[1][slot])),
               tag, pixels + at);
    const auto longest_ns = hn::IfThenElse(hn::RebindMask(reals, is_first),
                                           hn::LoadU(reals, &table.longest_ns[0][slot]),
                                           hn::LoadU(reals, &table.longest_ns[1][slot]));
    const auto between = hn::ConvertTo(reals, hn::BitCast(numbers, hn::ShiftRight<1>(mix(where))));
    const auto beyond = hn::Mul(between, hn::LoadU(reals, &table.widths[run.quantile + at]));
    const auto below = hn::LoadU(numbers, &table.beginnings[run.quantile + at]);
    const auto place = hn::ConvertTo(reals, hn::Add(below, hn::ConvertTo(numbers, beyond)));
    const auto tof_ns = hn::Mul(hn::Mul(place, hn::Set(reals, stretch * 0x1p-30F)), longest_ns);
    hn::StoreU(hn::ConvertTo(numbers, tof_ns), numbers, tofs_ns + at);
  }
}

}  // namespace
}  // namespace halvard::generator::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halvard::generator {
namespace {

HWY_EXPORT(fill_run);

constexpr uint64_t kOrderPurpose = 201;
constexpr size_t kLeastRunEvents = 16;
constexpr size_t kMostRunEvents = 256;
/// A run is a small part of the table, or counts would spread less than they do by chance.
constexpr size_t kLeastRuns = 64;

/// The numbers below `count` in no order, each as often as makes `least` or more.
std::vector<size_t> shuffled(size_t count, size_t least) {
  std::vector<size_t> all((least + count - 1) / count * count);
  for (size_t at = 0; at < all.size(); ++at) all[at] = at % count;
  PulseRandom order({kOrderPurpose, count});
  for (size_t left = all.size(); left > 1; --left)
    std::swap(all[left - 1], all[order.next() % left]);
  return all;
}

}  // namespace

EventTable::EventTable(std::span<const AliasSlot<Pixel>> slots, std::span<const float> quantiles) {
  const std::vector<size_t> rows = shuffled(slots.size(), kLeastRuns * kLeastRunEvents);
  columns_.slots = rows.size();
  columns_.run_events =
      std::min(rows.size() / kLeastRuns / kLeastRunEvents * kLeastRunEvents, kMostRunEvents);
  for (size_t at = 0; at < rows.size() + columns_.run_events; ++at) {
    const AliasSlot<Pixel>& slot = slots[rows[at % rows.size()]];
    columns_.splits.push_back(static_cast<int32_t>(slot.split >> 1));
    for (const size_t side : {0, 1}) {
      columns_.ids[side].push_back(slot.items[side].id);
      columns_.longest_ns[side].push_back(slot.items[side].longest_ns);
    }
  }
  const std::vector<size_t> steps =
      shuffled(quantiles.size() - 1, kLeastRuns * columns_.run_events);
  columns_.quantiles = steps.size();
  for (size_t at = 0; at < steps.size() + columns_.run_events; ++at) {
    const size_t step = steps[at % steps.size()];
    columns_.beginnings.push_back(static_cast<int32_t>(std::ldexp(quantiles[step], 30)));
    columns_.widths.push_back((quantiles[step + 1] - quantiles[step]) / 2);
  }
}

EventTable::Run EventTable::draw_run(uint64_t key, size_t number) const {
  PulseRandom random({key, number});
  const auto below = [&random](size_t end) {
    return static_cast<uint32_t>(((random.next() >> 32) * end) >> 32);
  };
  return {below(columns_.slots), below(columns_.quantiles), static_cast<uint32_t>(random.next())};
}

void EventTable::fill(uint64_t key, float stretch, size_t first, std::span<uint32_t> pixels,
                      std::span<int32_t> tofs_ns) const {
  const size_t length = columns_.run_events;
  size_t number = first / length;
  Run next = draw_run(key, number);
  for (size_t done = 0, skipped = first % length; done < pixels.size(); skipped = 0) {
    const size_t wanted = std::min(length - skipped, pixels.size() - done);
    const Run run = std::exchange(next, draw_run(key, ++number));
    const auto fill_at = [&](uint32_t* ids, int32_t* times) {
      HWY_DYNAMIC_DISPATCH(fill_run)(columns_, run, next, stretch, ids, times);
    };
    if (wanted == length) {
      fill_at(&pixels[done], &tofs_ns[done]);
    } else {
      std::array<uint32_t, kMostRunEvents> ids{};
      std::array<int32_t, kMostRunEvents> times{};
      fill_at(ids.data(), times.data());
      std::copy_n(&ids[skipped], wanted, &pixels[done]);
      std::copy_n(&times[skipped], wanted, &tofs_ns[done]);
    }
    done += wanted;
  }
}

}  // namespace halvard::generator
#endif
