#pragma once

#include <cstdint>
#include <span>

#include "compute/fold/page.hpp"

namespace halvard::bins {

/// What a page's low bytes could not hold.
class Carries {
 public:
  /// `count` is not 0.
  void add(uint32_t place, uint64_t count) {
    if (counts_[place] == 0 && size_ < places_.size())
      places_[size_++] = static_cast<uint16_t>(place);
    counts_[place] += count;
  }
  std::span<const uint16_t> places() const { return std::span(places_).first(size_); }
  const WideCounts& counts() const { return counts_; }
  void clear() {
    for (const uint16_t place : places()) counts_[place] = 0;
    size_ = 0;
  }

  /// This thread's instance, which is too large to clear for each use. Leave it empty.
  static Carries& spare();

 private:
  size_t size_ = 0;
  Places places_{};
  WideCounts counts_{};
};

/// Encodes pages, which come in rising order. A page of zeros is left out.
class PageWriter {
 public:
  explicit PageWriter(size_t expected_bytes = 0);

  void copy(const Page& page);
  /// The bytes depend only on the counts.
  void write(uint32_t number, std::span<const uint64_t, kPageBins> counts);
  /// Empties `carries`. With none, the bytes are those that the other overload gives.
  void write(uint32_t number, std::span<const uint8_t, kPageBins> low, Carries& carries);
  /// Writes a page's header, and returns where the caller must write the rest.
  uint8_t* start(const PageHeader& header);

  Bytes finish();

 private:
  void make_room(size_t bytes);
  template <class Count>
  void add_entries(PageHeader header, std::span<const Count, kPageBins> counts,
                   std::span<const uint16_t> misfits, const Carries& carries);

  size_t capacity_;
  OutputBuffer buffer_;
  size_t size_ = 0;
};

}  // namespace halvard::bins
