#include <gmock/gmock.h>

#include "ingest/rig.hpp"

namespace halvard::sim {
namespace {

class APlayer : public testing::Test {
 protected:
  std::optional<SourceHolder> holder() {
    const CommandReply reply =
        rig.command({.kind = Command::Kind::kAskForHolder, .name = "left", .wants_ticket = true});
    EXPECT_EQ(reply.error, "");
    return reply.holder;
  }
  Life& join(uint64_t replaced) {
    return rig.connect("left", {.follow_timing = false, .plays = true, .only_replaces = replaced});
  }

  IngestRig rig{1};
};

TEST_F(APlayer, DoesNotDisplaceASourceThatCameAfterItAsked) {
  ASSERT_FALSE(holder());
  Life& readout = rig.connect("left");
  EXPECT_THAT(join(0).failure.value_or(""), testing::HasSubstr("another source has connected"));
  EXPECT_EQ(rig.send(readout, tagged_batch(0, 1, 1, 1)).reason, "");
}

TEST_F(APlayer, AsksWithoutMovingTheSource) {
  Life& readout = rig.connect("left");
  const double takeovers = rig.metric("left", "source_takeovers_total");
  EXPECT_FALSE(holder().value().away_ns);
  EXPECT_FALSE(holder().value().plays);
  EXPECT_EQ(rig.metric("left", "source_takeovers_total"), takeovers);
  rig.send(readout, {.sign_off = true});
  EXPECT_FALSE(holder());
  EXPECT_EQ(join(0).failure, std::nullopt);
}

TEST_F(APlayer, IsFollowedByOnlyOneOfTwoThatFoundItGone) {
  join(0).core->abandon("killed");
  rig.world.run_for(2s);
  const SourceHolder gone = holder().value();
  EXPECT_TRUE(gone.plays);
  EXPECT_GT(Duration(gone.away_ns.value()), 1s);
  Life& first = join(gone.session);
  EXPECT_NE(join(gone.session).failure, std::nullopt);
  EXPECT_EQ(rig.send(first, {}).reason, "");
}

}  // namespace
}  // namespace halvard::sim
