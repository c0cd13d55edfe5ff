#include "storage/store/entry_cache.hpp"

namespace halvard::store {
namespace {

/// Long enough for a restarted worker to replay from its last snapshot without the disk.
constexpr Duration kKeepFor = 10s;

uint64_t key_of(const Slot& slot) {
  return uint64_t{slot.file} << 32 | slot.position;
}

}  // namespace

void EntryCache::add(const Slot& slot, log::Entry entry, Instant now) {
  if (!entries_.try_emplace(key_of(slot), std::move(entry)).second) return;
  arrivals_.push_back({key_of(slot), slot.length + sizeof(log::Entry), now});
  bytes_ += arrivals_.back().bytes;
  expire(now);
}

void EntryCache::expire(Instant now) {
  while (!arrivals_.empty() && (bytes_ > limit_bytes_ || now - arrivals_.front().time > kKeepFor)) {
    bytes_ -= arrivals_.front().bytes;
    entries_.erase(arrivals_.front().key);
    arrivals_.pop_front();
  }
}

const log::Entry* EntryCache::find(const Slot& slot) const {
  const auto found = entries_.find(key_of(slot));
  return found == entries_.end() ? nullptr : &found->second;
}

}  // namespace halvard::store
