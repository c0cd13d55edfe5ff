#include "storage/log/replica.hpp"

#include <algorithm>

#include "formats/log_slicing.hpp"

namespace halvard::log {

std::optional<store::SegmentId> Replica::segment_at(Offset offset) const {
  const Segment* segment = view.chain.segment_at(offset);
  if (segment == nullptr) return std::nullopt;
  return store::SegmentId{view.chain.stream, segment->epoch};
}

Offset Replica::synced_end() const {
  const bool current = member() && acknowledged_epoch == view.chain.open_epoch();
  return current ? run_end(acknowledged, view.committed) : view.committed;
}

Offset Replica::woken_end() const {
  const Epoch epoch = view.chain.open_epoch();
  for (auto item = std::reverse_iterator(recent.lower_bound({epoch, synced_end()}));
       item != recent.rend() && item->first >= std::pair(epoch, released); ++item) {
    if (item->second.entry.wakes) return item->first.second + 1;
  }
  return released;
}

const Entry* Replica::find_recent(Offset offset) const {
  const Segment* segment = view.chain.segment_at(offset);
  const auto found = segment == nullptr ? recent.end() : recent.find({segment->epoch, offset});
  return found == recent.end() ? nullptr : &found->second.entry;
}

bool Replica::unsynced(Epoch epoch, Offset offset) const {
  const auto found = recent.find({epoch, offset});
  return found != recent.end() && !found->second.synced;
}

void Replica::note_written(Epoch epoch, Offset offset, bool synced) {
  const auto found = recent.find({epoch, offset});
  if (found == recent.end()) return;
  found->second.synced = synced;
  if (!synced || offset < std::min(released, view.committed)) recent.erase(found);
}

void Replica::release(Offset end) {
  for (auto item = recent.begin(); item != recent.end();) {
    const auto [epoch, offset] = item->first;
    if (offset >= std::min(released, view.committed)) {
      item = recent.lower_bound({epoch + 1, Offset{}});
    } else {
      item = item->second.synced ? recent.erase(item) : std::next(item);
    }
  }
  released = end;
}

void Replica::add_recent(store::OffsetRange range, Epoch epoch, size_t max_bytes,
                         std::vector<Entry>& entries) const {
  size_t bytes = 0;
  for (Offset offset = range.begin + entries.size(); offset < range.end; ++offset) {
    const auto found = recent.find({epoch, offset});
    if (found == recent.end()) return;
    bytes += weight(found->second.entry);
    if (bytes > max_bytes && !entries.empty()) return;
    entries.push_back(found->second.entry);
  }
}

Offset Replica::first_held_past(const store::Store& store, Pulse pulse) const {
  const Chain& chain = view.chain;
  for (const Segment& segment : chain.segments) {
    const std::optional<Offset> found = store.seek({chain.stream, segment.epoch}, pulse);
    if (found && *found < chain.end_of(segment)) return std::min(view.committed, *found);
  }
  return view.committed;
}

Offset Replica::seek_floor(const store::Store& store, Pulse pulse) const {
  const Chain& chain = view.chain;
  const Offset first = first_held_past(store, pulse);
  Offset floor;
  for (const Segment& segment : chain.segments) {
    for (const store::OffsetRange& held : store.held({chain.stream, segment.epoch})) {
      const Offset end = std::min({held.end, chain.end_of(segment), first});
      if (std::max(held.begin, segment.begin) < end) floor = end;
    }
  }
  return floor;
}

std::optional<Offset> Replica::seek(const store::Store& store, Pulse pulse, Offset floor) const {
  const Offset first = first_held_past(store, pulse);
  if (first == floor && first < view.committed) return first;
  // An archive names the hole before the place, and another node may have all of that hole.
  if (first < floor && floor < view.committed) {
    const std::optional<store::SegmentId> segment = segment_at(floor);
    if (segment && contains(store.held(*segment), floor)) return floor;
  }
  if (first == view.committed && is_left_behind) return std::nullopt;
  // No held entry before `first` passes the pulse, so the nearest one shows that none does.
  for (Offset start = first; start > Offset{}; start = start - 1) {
    const std::optional<store::SegmentId> segment = segment_at(start - 1);
    if (!segment) return std::nullopt;
    if (contains(store.held(*segment), start - 1)) return std::min(start, view.committed - 1);
    if (!unsynced(segment->epoch, start - 1)) return std::nullopt;
  }
  return Offset{};
}

Ranges Replica::holes(const store::Store& store, const Address& node, Offset end) const {
  const Chain& chain = view.chain;
  Ranges holes;
  for (const Segment& segment : chain.segments) {
    if (std::ranges::count(segment.nodes, node) == 0) continue;
    const store::OffsetRange range{std::max(segment.begin, view.kept_from()),
                                   std::min(chain.end_of(segment), end)};
    std::ranges::copy(gaps(store.held({chain.stream, segment.epoch}), range),
                      std::back_inserter(holes));
  }
  return holes;
}

}  // namespace halvard::log
