#include "store/entry_cache.hpp"

#include <algorithm>

namespace halvard::store {
namespace {

/// Long enough for a stand-in or a restarted process to catch up from memory.
constexpr Duration kKeepFor = 2s;

}  // namespace

void EntryCache::add(const Slot& slot, log::Entry entry, Instant now) {
  items_.push_back({{slot.file, slot.position}, slot.length + sizeof(Item), now, std::move(entry)});
  bytes_ += items_.back().bytes;
  while (!items_.empty() && (bytes_ > limit_bytes_ || now - items_.front().added > kKeepFor)) {
    bytes_ -= items_.front().bytes;
    items_.pop_front();
  }
}

const log::Entry* EntryCache::find(const Slot& slot) const {
  const std::pair key{slot.file, slot.position};
  const auto item = std::ranges::lower_bound(items_, key, {}, &Item::file_and_position);
  return item != items_.end() && item->file_and_position == key ? &item->entry : nullptr;
}

}  // namespace halvard::store
