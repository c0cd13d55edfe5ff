#include "pipeline/catalogue/reductions.hpp"

#include <gmock/gmock.h>

namespace halvard::catalogue {
namespace {

Reduction ordered_by(uint64_t command) {
  return {.spec = {.name = "r"}, .command = command};
}

TEST(ARepeatedReduction, HasNoEffectAfterItWasReplacedOrRemoved) {
  Record record;
  std::vector<HistogramId> ids{0};
  for (uint64_t command = 1; command <= 3; ++command) {
    ASSERT_TRUE(order(record, ordered_by(command), ids.back(), Offset{2 * command}));
    ids.push_back(record.reductions.back().spec.id);
    // The first is replaced while it is pending.
    ASSERT_TRUE(command == 1 || conclude(record, ids.back(), 0, "", Offset{2 * command + 1}, ""));
  }
  ASSERT_TRUE(remove_reduction(record, ids.back()));

  record = decode<Record>(encode(record)).value();
  for (uint64_t command = 1; command <= 3; ++command) {
    EXPECT_FALSE(order(record, ordered_by(command), ids[command - 1], Offset{9}));
    EXPECT_EQ(made_by(record, command), ids[command]);
  }
  EXPECT_TRUE(record.reductions.empty());
}

TEST(ARepeatedReduction, IsKnownAmongOnlySoManyThatAreGone) {
  Record record;
  for (uint64_t command = 1; command <= kMaxPastReductions + 1; ++command) {
    ASSERT_TRUE(order(record, ordered_by(command), 0, Offset{command}));
    ASSERT_TRUE(remove_reduction(record, record.reductions.back().spec.id));
  }
  EXPECT_FALSE(made_by(record, 1));
  EXPECT_TRUE(made_by(record, 2));
}

}  // namespace
}  // namespace halvard::catalogue
