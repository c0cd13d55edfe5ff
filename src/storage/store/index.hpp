#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "storage/store/store.hpp"

namespace halvard::store {

/// Where one entry lies.
struct Slot {
  Pulse reach;
  uint32_t file = 0;
  uint32_t position = 0;
  uint32_t length = 0;
  bool operator==(const Slot&) const = default;
};

/// One segment's held entries, as runs of consecutive offsets.
class SegmentIndex {
 public:
  /// Returns the slot that it replaces.
  std::optional<Slot> put(Offset offset, const Slot& slot);
  const Slot* find(Offset offset) const;
  /// The entry must be held.
  Slot erase(Offset offset);
  void trim(Offset end, const std::function<void(const Slot&)>& released);

  std::vector<OffsetRange> held() const;
  std::optional<Offset> seek(Pulse pulse) const;
  void for_each(const std::function<void(Offset, const Slot&)>& visit) const;
  bool empty() const { return runs_.empty(); }

 private:
  /// By first offset. None is empty, and two may touch.
  std::map<Offset, std::deque<Slot>> runs_;
};

}  // namespace halvard::store
