#pragma once

#include <map>
#include <optional>
#include <set>
#include <tuple>
#include <vector>

#include "storage/store/store.hpp"

namespace halvard::store {

/// Reads that wait for a disk, in order of coming. Readers that have fallen behind queue tens of
/// thousands, so those that one load answers are found without looking at the others.
/// A `Read` has a `segment`, an offset `from`, and `wanted`, which expires when it is cancelled.
/// Cancelled reads are dropped, so the queue is bounded by those that callers have under way.
template <class Read>
class ReadQueue {
 public:
  void push(Read read) {
    if (by_turn_.size() >= sweep_at_size_) {
      take_if([](const Read& /*read*/) { return false; });
      sweep_at_size_ = 2 * by_turn_.size();
    }
    by_place_.emplace(read.segment, read.from, ++last_turn_);
    by_turn_.emplace_hint(by_turn_.end(), last_turn_, std::move(read));
  }

  std::optional<Read> take_first() {
    while (!by_turn_.empty()) {
      if (Read read = take(by_turn_.begin()->first); !read.wanted.expired()) return read;
    }
    return std::nullopt;
  }

  /// Those that begin within `range`.
  std::vector<Read> take_within(const SegmentId& segment, OffsetRange range) {
    std::vector<Read> taken;
    const auto end = by_place_.lower_bound({segment, range.end, 0});
    for (auto place = by_place_.lower_bound({segment, range.begin, 0}); place != end;) {
      if (Read read = take(std::get<Turn>(*place++)); !read.wanted.expired())
        taken.push_back(std::move(read));
    }
    return taken;
  }

  /// It looks at every read.
  template <class Chosen>
  std::vector<Read> take_if(Chosen chosen) {
    std::vector<Read> taken;
    for (auto next = by_turn_.begin(); next != by_turn_.end();) {
      const auto& [turn, read] = *next++;
      if (read.wanted.expired()) {
        take(turn);
      } else if (chosen(read)) {
        taken.push_back(take(turn));
      }
    }
    return taken;
  }

 private:
  using Turn = uint64_t;

  Read take(Turn turn) {
    Read read = std::move(by_turn_.extract(turn).mapped());
    by_place_.erase({read.segment, read.from, turn});
    return read;
  }

  std::map<Turn, Read> by_turn_;
  std::set<std::tuple<SegmentId, Offset, Turn>> by_place_;
  Turn last_turn_ = 0;
  size_t sweep_at_size_ = 0;
};

}  // namespace halvard::store
