// Late events go with their own pulse, however much later they came.

#include "archive/site.hpp"
#include "base/error.hpp"
#include "formats/source_record.hpp"
#include "pipeline/deletion/export_cover.hpp"
#include "serve/offline/late.hpp"
#include "storage/archive/deletion_summary.hpp"

namespace halvard::archive {
namespace {

class LateDeletionTest : public testing::Test, public Site {
 protected:
  /// Of the first two runs. Both came in one chunk of the fourth, many chunks after their own.
  static constexpr size_t kOfFirst = 702;
  static constexpr size_t kOfSecond = 705;

  void SetUp() override {
    for (const size_t windows : {9, 9, 9, 300}) story.run(windows);
    make_late(kOfFirst, 0);
    make_late(kOfSecond, 12 * 7);
    commit();
    ASSERT_TRUE(trimmed());
    ASSERT_TRUE(has_events(0, kOfFirst, 1) && has_events(1, kOfFirst, 1));
  }

  Record record_at(size_t entry) {
    return decode<Record>(story.streams[kBank][entry].head).value();
  }

  Deletion order_given_last(RunId run) {
    Deletion order = order_to_delete(run);
    order.given_at = record_at(story.streams[kBank].size() - 1).closed;
    return order;
  }

  void make_late(size_t entry, size_t of_entry) {
    std::vector<log::Entry>& bank = story.streams[kBank];
    Record record = decode<Record>(bank[entry].head).value();
    record.pulse = decode<Record>(bank[of_entry].head).value().pulse;
    record.gaps.late = std::exchange(record.events, 0);
    record.gaps_at = record.closed;
    ASSERT_GT(record.gaps.late, 0U);
    bank[entry].head = encode(record);
  }
};

TEST_F(LateDeletionTest, TheyGoWithTheirRunAndNoOthersDo) {
  ASSERT_TRUE(give(order_given_last(1)).done);
  world.run_for(5s);
  for (const size_t archiver : {0, 1}) {
    EXPECT_FALSE(has_events(archiver, kOfFirst, 1));
    EXPECT_TRUE(has_events(archiver, kOfFirst + 1, 1) && has_events(archiver, kOfSecond, 1));
  }
  ASSERT_TRUE(give(order_given_last(2)).done);
  world.run_for(5s);
  EXPECT_FALSE(has_events(0, kOfSecond, 1) || has_events(1, kOfSecond, 1));
  EXPECT_TRUE(calm());
  EXPECT_TRUE(recounts(3));
}

// As 14da856 and the releases before it gave them.
TEST_F(LateDeletionTest, AnOrderWithNeitherBoundNorTimeSparesThem) {
  ASSERT_TRUE(give(order_to_delete(1)).done);
  const size_t later = story.streams[kBank].size() + 2;
  story.run(9);
  make_late(later, 0);
  commit();
  ASSERT_TRUE(trimmed());
  for (const size_t archiver : {0, 1}) {
    EXPECT_FALSE(has_events(archiver, 0, 1));
    EXPECT_TRUE(has_events(archiver, later, 1));
  }
}

TEST_F(LateDeletionTest, ThoseBeyondItsBoundStayUntilALaterOrder) {
  Deletion order = order_to_delete(1);
  for (const size_t end : {kOfFirst, kOfFirst + 1}) {
    order.late = LateBound{order.begin, {{std::string(kBank), {.end = {end}}}}};
    ASSERT_TRUE(give(order).done);
    world.run_for(5s);
    for (const size_t archiver : {0, 1}) {
      EXPECT_FALSE(has_events(archiver, 0, 1));
      EXPECT_EQ(has_events(archiver, kOfFirst, 1), end == kOfFirst);
    }
  }
}

/// Run 1's first late events are deleted, and the entries around them written off. More came later.
class AWriteOffAmongDeletedLateEvents : public LateDeletionTest {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(LateDeletionTest::SetUp());
    later = story.streams[kBank].size() + 2;
    story.run(9);
    make_late(later, 0);
    commit();
    ASSERT_TRUE(trimmed());
    gone = record_at(kOfFirst);
    const Record kept = record_at(later);
    filed = {{kOfFirst + 1}, gone.gaps_at + 1};
    while (instrument.stream_of(source) != kBank) ++source;
    // Those that trickle in share one range.
    tally = {gone.gaps.late + kept.gaps.late, {{gone.gaps_at, kept.gaps_at + 1}}};
  }

  /// As the command does, when the run has only the first ones. So many other orders follow.
  void delete_them(const catalogue::Record& record, size_t later_orders = 0) {
    std::vector orders{order_to_delete(1)};
    const RunPlan plan{.id = 1, .begin = orders[0].begin, .end = orders[0].end};
    const RunSummary then{.plan = plan,
                          .totals_at = load().landmark.offset,
                          .late = {{source, {gone.gaps.late, {{gone.gaps_at, gone.gaps_at + 1}}}}}};
    orders[0].late =
        deletion::late_bound(instrument, plan, deletion::cover_of(instrument, then, record), {});
    for (Pulse pulse{1}; orders.size() <= later_orders; ++pulse)
      orders.push_back({.begin = pulse, .end = pulse + 1, .given_at = pulse});
    ASSERT_TRUE(give_all(orders).done);
    run = load();
    offline::update_late(record, run);
    run.summary.late[source] = tally;
    run.written_off[kBank] = {{{kOfFirst - 2}, {kOfFirst + 23}}};
  }

  offline::Run load() {
    history = std::make_unique<offline::History>(
        instrument, offline::Directories{.archives = {{"archive", disks[0]}}});
    return load_run(*history, 1, Duration::zero());
  }

  catalogue::Record with_a_file() {
    return {.exported = {{.landmark = load().landmark,
                          .sources = {{source, {.late = gone.gaps.late, .reach = filed}}}}}};
  }

  /// The later ones are read, unless one more is missing than was deleted.
  void expect_exactly_the_later_ones() {
    EXPECT_EQ(read(), gone.gaps.late);
    EXPECT_THAT(found, testing::ElementsAre(Offset{later}));
    ++run.summary.late[source].events;
    EXPECT_THAT([&] { read(); }, testing::ThrowsMessage<Error>(testing::HasSubstr("it has lost")));
  }

  uint64_t read() {
    return read_late(*history, run, source,
                     [&](Offset at, const Record&, const Bytes&) { found.push_back(at); });
  }

  size_t later = 0;
  Record gone;
  LateReach filed;
  LateTally tally;
  std::unique_ptr<offline::History> history;
  offline::Run run;
  SourceIndex source = 0;
  std::vector<Offset> found;
};

TEST_F(AWriteOffAmongDeletedLateEvents, DoesNotKeepLaterOnesFromTheirFile) {
  delete_them(with_a_file());
  expect_exactly_the_later_ones();
}

TEST_F(AWriteOffAmongDeletedLateEvents, LetsLaterOnesBeReadThoughNoFileHadTheDeleted) {
  delete_them({});
  expect_exactly_the_later_ones();
}

TEST_F(AWriteOffAmongDeletedLateEvents, LetsLaterOnesBeReadThoughTheOrderIsFolded) {
  delete_them(with_a_file(), kOrdersKept);
  ASSERT_TRUE(run.has_folded_deletion);
  expect_exactly_the_later_ones();
}

TEST_F(AWriteOffAmongDeletedLateEvents, LetsLaterOnesBeReadHoweverManyOrdersFollowOneWithoutAFile) {
  delete_them({}, kOrdersKept);
  expect_exactly_the_later_ones();
}

TEST_F(LateDeletionTest, LaterChunksAreSearchedOnlyOnce) {
  const auto bytes_read_to_delete = [this](RunId run) {
    const Deletion order = order_given_last(run);
    const uint64_t before = disks[0]->bytes_read();
    EXPECT_TRUE(give(order).done);
    return disks[0]->bytes_read() - before;
  };
  const uint64_t first = bytes_read_to_delete(1);
  EXPECT_LT(bytes_read_to_delete(3), first / 2);
}

}  // namespace
}  // namespace halvard::archive
