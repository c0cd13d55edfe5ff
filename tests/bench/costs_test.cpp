#include "ops/bench/costs.hpp"

#include <gmock/gmock.h>

namespace halvard::bench {
namespace {

using testing::ElementsAre;

TEST(Costs, ALongMeasurementShowsTheMostOfEachTenth) {
  constexpr int64_t kSecondNs = 1'000'000'000;
  Records records;
  std::vector<Usage>& series = records.usage.emplace_back();
  for (int64_t second = 0; second < 200; ++second) {
    series.push_back({second * kSecondNs,
                      {{"largest_private_bytes/log", second == 45 ? 9e6 : 2e6},
                       {"largest_disk_bytes/archiver", static_cast<double>(second + 1) * 1e6}}});
  }
  const Costs costs = measure_costs(records, 0, 200 * kSecondNs);
  EXPECT_THAT(costs.memory_mb_over_time.at("log"), ElementsAre(2, 2, 9, 2, 2, 2, 2, 2, 2, 2));
  EXPECT_THAT(costs.disk_mb_over_time.at("archiver"),
              ElementsAre(20, 40, 60, 80, 100, 120, 140, 160, 180, 200));
  EXPECT_TRUE(measure_costs(records, 0, 50 * kSecondNs).memory_mb_over_time.empty());
}

}  // namespace
}  // namespace halvard::bench
