#include "adapters/nexus/log_times.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <random>

namespace halvard::nexus {
namespace {

TEST(LogTimes, OfASteadyClockAreKeptWhateverLiesAmongThem) {
  for (uint64_t seed = 0; seed < 500; ++seed) {
    std::mt19937_64 random(seed);
    const double lag = std::array{0.0, 0.5, 37.0, -37.0, 3600.0}.at(random() % 5);
    std::vector<PointTime> points;
    std::vector<size_t> sound;
    for (uint64_t at = 0; at < 200; ++at) {
      PointTime point{Pulse{at * 12}, static_cast<double>(at) * 0.2};
      const uint64_t kind = random() % 10;
      if (kind == 0) point.stated = point.of_pulse + (random() % 2 == 0 ? 9e4 : -9e4);
      if (kind > 1 || (at > 0 && at < 20) || at >= 180) {
        point.stated = point.of_pulse - lag;
        sound.push_back(at);
      }
      points.push_back(point);
    }
    const std::vector<double> times = log_times(points);
    ASSERT_TRUE(std::ranges::is_sorted(times)) << seed;
    for (const size_t at : sound) ASSERT_EQ(times[at], points[at].stated) << seed << " at " << at;
  }
}

TEST(LogTimes, NeverFallWhilePulsesRise) {
  for (uint64_t seed = 0; seed < 2000; ++seed) {
    std::mt19937_64 random(seed);
    std::vector<PointTime> points;
    for (uint64_t pulse = 0; pulse < 8; pulse += random() % 2) {
      points.push_back({Pulse{pulse}, static_cast<double>(pulse)});
      if (random() % 3 != 0) points.back().stated = static_cast<double>(random() % 20) - 10;
    }
    const std::vector<double> times = log_times(points);
    ASSERT_EQ(times.size(), points.size());
    ASSERT_TRUE(std::ranges::is_sorted(times)) << seed;
  }
}

}  // namespace
}  // namespace halvard::nexus
