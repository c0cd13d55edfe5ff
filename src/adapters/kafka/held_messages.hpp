#pragma once

#include <set>
#include <vector>

#include "adapters/kafka/yield.hpp"

namespace halvard::kafka {

/// When a held message says that something happened, and when it was written.
struct HeldTime {
  Origin origin;
  int64_t time_ns = 0;
  int64_t written_ns = 0;
};

/// Works out which messages a new bridge must read again: in each partition, all from the first
/// that is still needed. `Progress` tells it which of those are done with, apart from the few that
/// are skipped here. So the cursor stays small, however many are held.
class HeldMessages {
 public:
  explicit HeldMessages(const std::vector<Place>& places) {
    for (const Place& place : places) skipped_.push_back(place.skipped());
  }

  void skip(Origin origin) { skipped_[origin.partition].insert(origin.offset); }
  /// For one that `Progress` now tells of.
  void unskip(Origin origin) { skipped_[origin.partition].erase(origin.offset); }
  size_t skipped_in(size_t partition) const { return skipped_[partition].size(); }
  bool is_skipped(Origin origin) const {
    return skipped_[origin.partition].contains(origin.offset);
  }

  /// Sets what each place holds.
  void update(const std::vector<HeldTime>& needed, std::vector<Place>& places) {
    std::vector<int64_t> firsts;
    firsts.reserve(places.size());
    for (const Place& place : places) firsts.push_back(place.next);
    for (const HeldTime& held : needed) {
      const auto [partition, offset] = held.origin;
      firsts[partition] = std::min(firsts[partition], offset);
    }
    for (size_t partition = 0; partition < places.size(); ++partition) {
      std::set<int64_t>& skipped = skipped_[partition];
      skipped.erase(skipped.begin(), skipped.lower_bound(firsts[partition]));
      places[partition].hold(firsts[partition], skipped);
    }
  }

 private:
  std::vector<std::set<int64_t>> skipped_;
};

}  // namespace halvard::kafka
