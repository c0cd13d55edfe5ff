#include "storage/store/index.hpp"

#include <algorithm>
#include <utility>

namespace halvard::store {

std::optional<Slot> SegmentIndex::put(Offset offset, const Slot& slot) {
  const auto next = runs_.upper_bound(offset);
  if (next != runs_.begin()) {
    auto& [first, slots] = *std::prev(next);
    if (offset - first < slots.size()) return std::exchange(slots[offset - first], slot);
    if (offset - first == slots.size()) {
      slots.push_back(slot);
      return std::nullopt;
    }
  }
  runs_[offset].push_back(slot);
  return std::nullopt;
}

const Slot* SegmentIndex::find(Offset offset) const {
  const auto next = runs_.upper_bound(offset);
  if (next == runs_.begin()) return nullptr;
  const auto& [first, slots] = *std::prev(next);
  return offset - first < slots.size() ? &slots[offset - first] : nullptr;
}

Slot SegmentIndex::erase(Offset offset) {
  const auto run = std::prev(runs_.upper_bound(offset));
  std::deque<Slot>& slots = run->second;
  const auto place = slots.begin() + static_cast<ptrdiff_t>(offset - run->first);
  const Slot erased = *place;
  if (place + 1 != slots.end()) runs_[offset + 1].assign(place + 1, slots.end());
  slots.erase(place, slots.end());
  if (slots.empty()) runs_.erase(run);
  return erased;
}

void SegmentIndex::trim(Offset end, const std::function<void(const Slot&)>& released) {
  while (!runs_.empty() && runs_.begin()->first < end) {
    auto run = runs_.extract(runs_.begin());
    std::deque<Slot>& slots = run.mapped();
    for (; !slots.empty() && run.key() < end; ++run.key()) {
      released(slots.front());
      slots.pop_front();
    }
    if (!slots.empty()) runs_.insert(std::move(run));
  }
}

std::vector<OffsetRange> SegmentIndex::held() const {
  std::vector<OffsetRange> ranges;
  for (const auto& [first, slots] : runs_) {
    if (ranges.empty() || ranges.back().end != first) ranges.push_back({first, first});
    ranges.back().end = first + slots.size();
  }
  return ranges;
}

std::optional<Offset> SegmentIndex::seek(Pulse pulse) const {
  for (const auto& [first, slots] : runs_) {
    const auto slot = std::ranges::upper_bound(slots, pulse, {}, &Slot::reach);
    if (slot != slots.end()) return first + static_cast<uint64_t>(slot - slots.begin());
  }
  return std::nullopt;
}

void SegmentIndex::for_each(const std::function<void(Offset, const Slot&)>& visit) const {
  for (const auto& [first, slots] : runs_) {
    Offset offset = first;
    for (const Slot& slot : slots) visit(std::exchange(offset, offset + 1), slot);
  }
}

}  // namespace halvard::store
