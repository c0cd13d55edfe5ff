#include "serve/queries/turns.hpp"

#include <gmock/gmock.h>

namespace halvard::gateway {
namespace {

TEST(Turns, GoToAFewAtOnceAndThenToTheOldestThatStillWaits) {
  Turns turns;
  auto first = turns.take(1);
  const auto second = turns.take(2);
  ASSERT_TRUE(first && second);
  for (const uint64_t question : {5U, 3U, 4U}) EXPECT_FALSE(turns.take(question));
  EXPECT_THAT(turns.next(), testing::IsEmpty());
  first.reset();
  EXPECT_THAT(turns.next(), testing::ElementsAre(3));
  turns.forget(3);
  EXPECT_FALSE(turns.take(5));
  EXPECT_TRUE(turns.take(4));
}

}  // namespace
}  // namespace halvard::gateway
