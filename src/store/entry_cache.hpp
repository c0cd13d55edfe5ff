#pragma once

#include <deque>

#include "base/time.hpp"
#include "log/entry.hpp"
#include "store/index.hpp"

namespace halvard::store {

/// The entries written last, by where they lie. It shares their bytes with the message that
/// brought them, so keeping one copies nothing.
class EntryCache {
 public:
  explicit EntryCache(size_t limit_bytes) : limit_bytes_(limit_bytes) {}

  /// Slots come in the order written. The oldest entries leave to make room.
  void add(const Slot& slot, log::Entry entry, Instant now);
  const log::Entry* find(const Slot& slot) const;
  size_t bytes() const { return bytes_; }

 private:
  struct Item {
    std::pair<uint32_t, uint32_t> file_and_position;
    size_t bytes = 0;
    Instant added;
    log::Entry entry;
  };

  size_t limit_bytes_;
  size_t bytes_ = 0;
  std::deque<Item> items_;
};

}  // namespace halvard::store
