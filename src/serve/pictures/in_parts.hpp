#pragma once

#include <cstdint>
#include <functional>

namespace halvard::gateway {

struct WorkPart {
  uint32_t index = 0;
  uint32_t count = 1;

  /// Its own stretch of `size` things.
  uint32_t begin(uint32_t size) const {
    return static_cast<uint32_t>(uint64_t{size} * index / count);
  }
  uint32_t end(uint32_t size) const { return WorkPart{index + 1, count}.begin(size); }
};

/// Does all parts of a job that passes over so many bins, and then returns. A large job is bound by
/// how fast one core reads memory, so its parts run on several threads. `work` must not throw.
void in_parts(uint64_t bins, const std::function<void(WorkPart)>& work);

}  // namespace halvard::gateway
