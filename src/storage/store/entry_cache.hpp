#pragma once

#include <deque>
#include <unordered_map>

#include "base/time.hpp"
#include "formats/log_entry.hpp"
#include "storage/store/index.hpp"

namespace halvard::store {

/// The entries added in the last few seconds, by where they lie. It shares their bytes with the
/// message or the read that brought them, so keeping one copies nothing.
class EntryCache {
 public:
  explicit EntryCache(size_t limit_bytes) : limit_bytes_(limit_bytes) {}

  /// The oldest entries leave to make room.
  void add(const Slot& slot, log::Entry entry, Instant now);
  void expire(Instant now);
  const log::Entry* find(const Slot& slot) const;
  size_t bytes() const { return bytes_; }

 private:
  struct Arrival {
    uint64_t key = 0;
    size_t bytes = 0;
    Instant time;
  };

  size_t limit_bytes_;
  size_t bytes_ = 0;
  std::unordered_map<uint64_t, log::Entry> entries_;
  std::deque<Arrival> arrivals_;
};

}  // namespace halvard::store
