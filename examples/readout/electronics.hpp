#pragma once

// Stands in for a detector's electronics. Replace it with your sockets.

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <optional>
#include <random>
#include <thread>
#include <vector>

inline constexpr uint64_t kPulseHz = 60;
/// Each link sends so many packets for each pulse.
inline constexpr uint32_t kPacketsInPulse = 8;
/// A packet comes at most this many pulses after its own.
inline constexpr uint64_t kLongestDelay = 2;

struct Packet {
  uint64_t pulse = 0;
  std::vector<uint32_t> pixels;
  std::vector<int32_t> tofs_ns;
};

/// A pulse's ID is its time on the system clock, in periods.
inline std::chrono::system_clock::time_point time_of(uint64_t pulse) {
  const std::chrono::duration<int64_t, std::ratio<1, kPulseHz>> periods(pulse);
  return std::chrono::system_clock::time_point(
      std::chrono::ceil<std::chrono::nanoseconds>(periods));
}

/// One of the detector's links. It delivers packets in real time and out of order, and cannot
/// replay.
class ElectronicsLink {
 public:
  ElectronicsLink(uint64_t seed, uint64_t first_pulse, uint64_t end_pulse, size_t packet_events,
                  uint32_t pixel_count)
      : random_(seed), now_(first_pulse), end_(end_pulse) {
    for (size_t event = 0; event < packet_events; ++event) {
      pattern_.pixels.push_back(static_cast<uint32_t>(1 + random_() % pixel_count));
      pattern_.tofs_ns.push_back(static_cast<int32_t>(random_() % 16'000'000));
    }
  }

  /// Waits for the next packet. Nothing at the end.
  std::optional<Packet> receive() {
    while (due_[0].empty()) {
      if (now_ >= end_ + kLongestDelay) return std::nullopt;
      std::ranges::rotate(due_, due_.begin() + 1);
      for (uint32_t packet = 0; now_ < end_ && packet < kPacketsInPulse; ++packet) {
        due_[random_() % due_.size()].push_back(now_);
      }
      std::ranges::shuffle(due_[0], random_);
      std::this_thread::sleep_until(time_of(++now_));
    }
    pattern_.pulse = due_[0].back();
    due_[0].pop_back();
    return pattern_;
  }

 private:
  std::mt19937_64 random_;
  uint64_t now_;
  uint64_t end_;
  Packet pattern_;
  /// The pulses of the packets that come now, in the next period, and so on.
  std::vector<std::vector<uint64_t>> due_{kLongestDelay + 1};
};
