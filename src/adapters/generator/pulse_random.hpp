#pragma once

#include <cstdint>
#include <initializer_list>

namespace halvard::generator {

/// SplitMix64. It is seeded at no cost, so every pulse of every bank has numbers of its own, and a
/// source's events are the same whichever process plays it, from whichever pulse.
class PulseRandom {
 public:
  explicit PulseRandom(std::initializer_list<uint64_t> keys) {
    for (const uint64_t key : keys) state_ = next() ^ key;
  }

  uint64_t next() {
    uint64_t bits = state_ += 0x9e3779b97f4a7c15;
    bits = (bits ^ (bits >> 30)) * 0xbf58476d1ce4e5b9;
    bits = (bits ^ (bits >> 27)) * 0x94d049bb133111eb;
    return bits ^ (bits >> 31);
  }
  /// From 0 up to, but not including, 1.
  double uniform() { return static_cast<double>(next() >> 11) * 0x1p-53; }
  /// Close to a normal distribution with mean 0 and variance 1, and always within 3 of 0.
  double bell() { return 2 * (uniform() + uniform() + uniform()) - 3; }

 private:
  uint64_t state_ = 0;
};

}  // namespace halvard::generator
