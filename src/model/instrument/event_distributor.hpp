#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "model/instrument/instrument.hpp"

namespace halvard {

struct EventList {
  /// Empty for a monitor.
  std::vector<uint32_t> ids;
  std::vector<int32_t> tofs_ns;

  void append(std::span<const uint32_t> more_ids, std::span<const int32_t> more_tofs_ns) {
    ids.insert(ids.end(), more_ids.begin(), more_ids.end());
    tofs_ns.insert(tofs_ns.end(), more_tofs_ns.begin(), more_tofs_ns.end());
  }
};

/// Deals events from anywhere to the detector sources that have their pixels.
class EventDistributor {
 public:
  explicit EventDistributor(const Instrument& instrument);

  /// The first detector source.
  SourceIndex first_source() const { return first_source_; }
  /// Nothing if no bank has the id.
  std::optional<SourceIndex> source_of(uint32_t id) const;
  /// The source that `deal` gives them all to, if they lie in one stretch of its ids.
  std::optional<SourceIndex> only_source(std::span<const uint32_t> ids, SourceIndex fallback) const;
  /// Appends each event to its source's. Those that no bank has go to `fallback`, which will count
  /// them as unknown.
  void deal(std::span<const uint32_t> ids, std::span<const int32_t> tofs_ns, SourceIndex fallback,
            std::vector<EventList>& by_source) const;

 private:
  size_t stretch_of(uint32_t id) const;

  SourceIndex first_source_ = 0;
  /// Ids from `starts_[i]` up to the next start belong to `sources_[i]`.
  std::vector<uint32_t> starts_;
  std::vector<std::optional<SourceIndex>> sources_;
};

}  // namespace halvard
