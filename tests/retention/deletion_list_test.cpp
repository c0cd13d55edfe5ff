#include <gtest/gtest-spi.h>

#include "pipeline/deletion/rules.hpp"

namespace halvard::retention {
namespace {

TEST(Deletions, OpenBugOfNeighbouringRunsTakeBoundedRoom) {
  archive::Deletions list;
  for (RunId run = 1; run <= 10'000; ++run) {
    const PulseRange pulses{Pulse{100 * uint64_t{run}}, Pulse{100 * uint64_t{run} + 100}};
    const RunPlan plan{.id = run, .begin = pulses.begin, .end = pulses.end};
    for (const auto& order : deletion::orders_for_run(plan, {{"", pulses}}, {})) list.add(order);
    list.pending.clear();
  }
  const size_t bytes = encode(list).size();
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(bytes, 100'000U), "bytes");
}

}  // namespace
}  // namespace halvard::retention
