#pragma once

#include <ctime>

namespace halvard {

/// The processor time that `work` takes. Its ratio to that of other work holds on a busy machine.
template <class Work>
std::clock_t cpu_time_of(Work work) {
  const std::clock_t began = std::clock();
  work();
  return std::clock() - began;
}

}  // namespace halvard
