#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "compute/events/blocks.hpp"
#include "compute/fold/page_writer.hpp"
#include "model/instrument/instrument.hpp"

namespace halvard {

/// Counts events into a stretch of one histogram, and encodes the result. Where events are dense
/// it counts into a scratch byte for each bin. Where they are sparse it sorts them by page.
/// Either way it pays only for the pages between the least and the greatest bin of a fold.
class Collector {
 public:
  /// Every event will be in a bin from `first` up to, but not including, `end`.
  Collector(uint32_t first, uint32_t end);

  /// The bin that events are counted from, at or before `first`.
  uint32_t origin() const { return first_page_ * bins::kPageBins; }

  /// Forgets any earlier events. The estimate affects only speed.
  void begin(size_t expected_events);
  /// Adds an event at each of these distances from `origin()`, which all lie within `reach`.
  /// They are at most a block's worth. `stair` is theirs, if it has any bits.
  void add(std::span<const uint32_t> offsets, PixelRange reach,
           const events::PixelStair& stair = {});
  uint64_t events() const { return events_; }
  Bytes finish();

 private:
  void clear_scratch(uint32_t begin, uint32_t end);
  void widen(PixelRange reach);
  void count(std::span<const uint32_t> offsets, const events::PixelStair& stair);
  void count_same(uint32_t offset, size_t events);
  void sort_list();
  void write_sparse_page(uint32_t page, std::span<const uint16_t> entries,
                         bins::PageWriter& writer) const;

  uint32_t first_page_;
  uint32_t pages_;
  uint64_t events_ = 0;
  size_t last_bytes_ = 0;
  bool dense_ = false;
  /// The pages that this fold has reached, counted from the first. Only they are cleared.
  uint32_t begin_ = 0;
  uint32_t end_ = 0;
  std::unique_ptr<uint8_t[]> scratch_;
  /// The events, or if dense, the bins whose scratch byte carried.
  std::vector<uint32_t> list_;
  /// The list as small entries in order of page, and where each page's end.
  std::vector<uint16_t> entries_;
  std::vector<uint32_t> ends_;
};

}  // namespace halvard
