// Copy this to tests/log/probe_test.cpp and run log_tests --gtest_filter='Probe*'. It gives, in
// simulated time, the wait from an append until the last of 40 readers has the entry.

#include <algorithm>

#include "log/fixture.hpp"

namespace halvard::log {

class Probe : public LogTest, public testing::WithParamInterface<std::string> {};

TEST_P(Probe, Delay) {
  TestWriter& writer = open_writer("writer");
  std::vector<TestReader*> readers;
  for (int reader = 0; reader < 40; ++reader) {
    readers.push_back(&start_reader(fmt::format("reader-{}", reader)));
  }
  world.run_for(50ms);
  if (GetParam() == "slow disk") logs.disk(0).slowness = 20ms;
  std::vector<Duration> waits;
  for (size_t entry = 0; entry < 3000; ++entry) {
    if (GetParam() == "pauses" && entry % 50 == 0) {
      world.set_paused(logs.address(entry / 50 % 3), true);
    }
    if (entry % 50 == 10) world.heal();
    writer.append("entry");
    waits.push_back(time_until([&] {
      return std::ranges::all_of(readers, [&](auto* one) { return one->deliveries.size() > entry; });
    }));
    world.run_for(100ms - waits.back());
  }
  std::ranges::sort(waits);
  fmt::print("{}: p50 {} ms, p99 {} ms, max {} ms\n", GetParam(), waits[1500] / 1ms,
             waits[2970] / 1ms, waits.back() / 1ms);
}

INSTANTIATE_TEST_SUITE_P(Probe, Probe, testing::Values("healthy", "slow disk", "pauses"));

}  // namespace halvard::log
