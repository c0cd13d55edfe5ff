// Closed terms are handed on, so that disks fill evenly and many hosts share a repair.

#include <gmock/gmock.h>

#include <random>

#include "archive/many_hosts.hpp"
#include "base/planted.hpp"
#include "storage/archive/repair.hpp"
#include "storage/blobs/messages.hpp"

namespace halvard::archive {
namespace {

using testing::IsEmpty;

TEST(Evening, TheFullestHostEndsNearTheMeanThoughItsPlanIsUneven) {
  for (const bool hands_on : {false, true}) {
    ManyHosts hosts(
        {.hosts = 40, .instruments = 1, .racks = 4, .term_entries = 2, .hands_on = hands_on});
    hosts.play(20, 3s);
    ASSERT_TRUE(hosts.settle());
    EXPECT_EQ(hosts.fullest_over_mean() <= 1.25, hands_on) << hosts.fullest_over_mean();
    EXPECT_EQ(hosts.entries_with_fewer_copies_than(2), 0U);
    EXPECT_EQ(hosts.entries_with_fewer_copies_than(3), hosts.entries()) << "none has a third";
    EXPECT_THAT(hosts.problems(), IsEmpty());
  }
}

TEST(Evening, AReaderFindsEveryPulseOfTheTermsThatWereHandedOn) {
  ManyHosts hosts({.hosts = 6, .instruments = 1, .term_entries = 4});
  hosts.play(12, 3s);
  ASSERT_TRUE(hosts.settle());
  ASSERT_GT(hosts.part_moved(), 0);
  EXPECT_THAT(hosts.refusals_by_pulse(), IsEmpty());
}

TEST(Evening, ManyHostsShareARepair) {
  std::map<bool, double> bytes_per_second;
  size_t host = 0;
  for (const bool hands_on : {false, true}) {
    ManyHosts hosts({.hosts = 48,
                     .instruments = 1,
                     .term_entries = 2,
                     .hands_on = hands_on,
                     .chunk_entries = 1});
    hosts.play(20, 3s);
    ASSERT_TRUE(hosts.settle());
    hosts.weigh_bytes(20'000);
    // One that the plan gives a single stream.
    while (!hands_on && (hosts.bytes_on(host) == 0 || hosts.partners_of(host) > 1)) ++host;
    const auto bytes = static_cast<double>(hosts.weighed_bytes_on(host));
    bytes_per_second[hands_on] = bytes / to_seconds(hosts.lose(host, 600s).value());
    EXPECT_EQ(hosts.entries_with_fewer_copies_than(2), 0U);
  }
  EXPECT_GT(bytes_per_second[true], 2 * bytes_per_second[false]);
}

TEST(Evening, HeirsThatAnswerButCopyNothingArePassedOver) {
  ManyHosts hosts({.hosts = 6, .instruments = 1, .term_entries = 2});
  hosts.play(6, 4s);
  ASSERT_TRUE(hosts.settle());
  // No heir learns what it is handed, so the takers must repair in the end.
  for (size_t host = 0; host < 6; ++host) {
    hosts.world().tamper(hosts.archiver(host), [](Message& message) {
      if (message.type != Holding::kType) return;
      Holding word = decode<Holding>(message.body).value();
      word.hands.clear();
      message.body = encode(word);
    });
  }
  EXPECT_TRUE(hosts.lose(0, 400s));
  EXPECT_EQ(hosts.entries_with_fewer_copies_than(2), 0U);
}

TEST(Evening, NoStatusIsCleanUntilAnEmptiedArchivesTermsHaveTwoCopies) {
  // With no more hosts than nodes, every host would be some stream's planned archiver.
  ManyHosts hosts({.hosts = 48, .instruments = 1, .term_entries = 2});
  hosts.play(8, 3s);
  ASSERT_TRUE(hosts.settle());
  size_t mere_heirs = 0;
  for (size_t host = 0; host < 48 && mere_heirs < 3; ++host) {
    if (hosts.bytes_on(host) == 0 || hosts.is_planned(host)) continue;
    ++mere_heirs;
    hosts.kill_with_disk(host);
    hosts.world().restart(hosts.archiver(host));
    for (int looks = 0; !hosts.problems().empty(); hosts.world().run_for(50ms))
      ASSERT_LT(++looks, 1200);
    EXPECT_EQ(hosts.entries_with_fewer_copies_than(2), 0U) << host;
    ASSERT_TRUE(hosts.settle());
  }
  EXPECT_EQ(mere_heirs, 3);
}

void lose_waymarks(ManyHosts& hosts, size_t count) {
  for (size_t host = 0; host < count; ++host) {
    hosts.world().tamper(hosts.archiver(host), [](Message& message) {
      if (message.type != blobs::Put::kType) return;
      blobs::Put put = decode<blobs::Put>(message.body).value();
      ++put.sum;
      message.body = encode(put);
    });
  }
}

/// Some archivers are paused or down after a restore, while the new history goes on. The seed
/// chooses which, and for how long. With an odd one, the log nodes keep no waymarks.
class ScatteredRestore : public testing::TestWithParam<size_t> {};

INSTANTIATE_TEST_SUITE_P(Seeds, ScatteredRestore, testing::Range<size_t>(0, 11));

TEST_P(ScatteredRestore, SetsAsideWhatIsUndoneAndNothingElse) {
  std::mt19937_64 random(GetParam());
  const ManyHosts::Shape shape{.hosts = 7, .instruments = 1, .term_entries = 4};
  ManyHosts undone(shape);
  ManyHosts hosts(shape);
  for (const size_t common = 1 + random() % 4; ManyHosts * one : {&undone, &hosts}) {
    if (GetParam() % 2 == 1) lose_waymarks(*one, shape.hosts);
    one->play(common, 3s);
    ASSERT_TRUE(one->settle());
  }
  undone.fork();
  undone.play(6, 3s);
  ASSERT_TRUE(undone.settle());
  ASSERT_GT(undone.part_moved(), 0);
  hosts.take_archives_of(undone);
  ASSERT_GE(hosts.entries_of_another_history(), 2 * (undone.entries() - hosts.entries()));

  std::vector<size_t> order{0, 1, 2, 3, 4, 5, 6};
  for (size_t place = 1; place < order.size(); ++place)
    std::swap(order[place], order[random() % (place + 1)]);
  sim::World& world = hosts.world();
  const std::span late = std::span(order).first(2 + random() % 3);
  const bool paused = random() % 2 == 0;
  for (const size_t host : std::span(order).subspan(paused ? 0 : late.size()))
    world.restart(hosts.archiver(host));
  world.run_for(random() % 2 == 0 ? 1ms : 1s);
  for (const size_t host : paused ? late : late.first(0))
    world.set_paused(hosts.archiver(host), true);
  world.run_for(15s);
  hosts.play(1 + random() % 8, 10s);
  for (const size_t host : late) {
    paused ? world.set_paused(hosts.archiver(host), false) : world.restart(hosts.archiver(host));
    world.run_for(random() % 2 == 0 ? 1ms : 15s);
  }
  hosts.play(1, 30s);
  ASSERT_TRUE(hosts.settle());
  EXPECT_EQ(hosts.entries_of_another_history(), 0U);
  EXPECT_EQ(hosts.entries_with_fewer_copies_than(2), 0U);
  EXPECT_THAT(hosts.problems(), IsEmpty());
}

TEST(PlantedBug, ACopyDroppedOutOfTurnIsCaught) {
  planted_bug = Bug::kDroppedOutOfTurn;
  ManyHosts hosts({.hosts = 24, .instruments = 1, .term_entries = 2});
  hosts.play(4, 2s);
  hosts.world().run_for(1500ms);
  // Repair hides most losses of one copy within a second.
  uint64_t most = 0;
  for (int look = 0; look < 50 && most == 0; ++look, hosts.world().run_for(100ms))
    most = hosts.entries_with_fewer_copies_than(2);
  planted_bug = Bug::kNone;
  EXPECT_GT(most, 0U);
}

TEST(Evening, ScrubbingTakesAWeekOrHalfOfTheDisksTime) {
  constexpr uint64_t kRead = 1 << 20;
  const auto days = [](double archive_bytes, Duration took) {
    const Duration rest = scrub_rest(static_cast<uint64_t>(archive_bytes), kRead, took);
    return to_seconds(took + rest) * archive_bytes / kRead / 86400;
  };
  EXPECT_LT(days(1e12, 2ms), 1.2);
  EXPECT_NEAR(days(16e12, 2ms), 7, 0.01);
  EXPECT_NEAR(days(150e12, 2ms), 7, 0.01);
  EXPECT_EQ(scrub_rest(150e12, kRead, 10ms), 10ms);
}

}  // namespace
}  // namespace halvard::archive
