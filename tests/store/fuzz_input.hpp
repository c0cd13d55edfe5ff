#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

#include "base/bytes.hpp"

namespace halvard::sim {

/// Turns a fuzzer's bytes into choices. Once they run out, every choice is the least.
/// libFuzzer's own provider comes only with Clang, and GCC compiles the targets too.
class FuzzInput {
 public:
  FuzzInput(const uint8_t* data, size_t size) : left_(data, size) {}

  /// From `least` to `most`, both included.
  uint64_t number(uint64_t least, uint64_t most) {
    uint64_t value = 0;
    for (uint64_t range = most - least; range > 0 && !left_.empty(); range >>= 8) {
      value = value << 8 | take(1).front();
    }
    return most - least == UINT64_MAX ? value : least + value % (most - least + 1);
  }
  bool flag() { return number(0, 1) == 1; }
  Bytes bytes(size_t most) { return Bytes::copy_of(take(number(0, most))); }

 private:
  std::span<const uint8_t> take(size_t size) {
    const std::span<const uint8_t> taken = left_.first(std::min(size, left_.size()));
    left_ = left_.subspan(taken.size());
    return taken;
  }

  std::span<const uint8_t> left_;
};

}  // namespace halvard::sim
