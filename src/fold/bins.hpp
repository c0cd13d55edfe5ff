#pragma once

#include <cstdint>
#include <map>

#include "fold/counts.hpp"

namespace halvard::bins {

/// Encodes the non-zero bins as varints: the gap from the bin before, then the count.
class Writer {
 public:
  /// Bins come in rising order.
  void add(uint32_t bin, uint64_t count) {
    if (count == 0) return;
    put(bin - next_);
    put(count);
    next_ = bin + 1;
  }
  Bytes finish() { return Bytes(std::move(out_)); }

 private:
  void put(uint64_t value) {
    for (; value >= 128; value >>= 7) out_.push_back(static_cast<uint8_t>(value | 128));
    out_.push_back(static_cast<uint8_t>(value));
  }

  std::vector<uint8_t> out_;
  uint32_t next_ = 0;
};

/// Calls `visit(bin, count)` for each non-zero bin. Returns false if the bins are malformed.
template <class Visit>
bool read(const HistogramCounts& histogram, Visit visit) {
  const std::span<const uint8_t> in = histogram.bins.span();
  size_t at = 0;
  const auto get = [&](uint64_t& value) {
    value = 0;
    for (int shift = 0; shift < 64 && at < in.size(); shift += 7) {
      value |= uint64_t{in[at] & 127U} << shift;
      if (in[at++] < 128) return true;
    }
    return false;
  };
  for (uint64_t next = 0, gap = 0, count = 0; at < in.size(); next += gap + 1) {
    if (!get(gap) || !get(count) || gap >= histogram.size - next) return false;
    visit(static_cast<uint32_t>(next + gap), count);
  }
  return true;
}

}  // namespace halvard::bins
