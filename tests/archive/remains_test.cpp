// What stays on the disks for good is small.

#include "archive/site.hpp"
#include "formats/summary_stream.hpp"
#include "storage/archive/deletion_walk.hpp"
#include "storage/archive/stream_files.hpp"

namespace halvard::archive {
namespace {

class RemainsTest : public testing::Test, public Site {
 protected:
  static constexpr RunId kShortRuns = 40;
  static constexpr size_t kEntriesPerShortRun = 14;

  /// Each is shorter than a chunk. It returns the orders that would delete them, by run.
  std::map<RunId, Deletion> archive_short_runs() {
    for (RunId run = 1; run <= kShortRuns; ++run) story.run(2);
    commit();
    EXPECT_TRUE(trimmed());
    std::map<RunId, Deletion> orders;
    for (RunId run = 1; run <= kShortRuns; ++run) orders[run] = order_to_delete(run);
    return orders;
  }

  StreamFiles files_of(const std::string& stream, size_t archiver) {
    return {disks.at(archiver)->after_power_cut(0),
            stream_directory("archive", stream),
            FileSystem::Mode::kRead,
            {}};
  }

  size_t count_files(const std::string& stream, size_t archiver) {
    return disks.at(archiver)->list(stream_directory("archive", stream)).size();
  }

  void add_summary(Offset frame) {
    std::vector<log::Entry>& all = story.streams[summary_stream(instrument)];
    all.push_back({.offset = Offset{all.size()}, .head = encode(SummaryHead{.at = frame})});
  }
};

TEST_F(RemainsTest, ShortRunsInARowLeaveNoMoreThanOneLongRun) {
  for (const auto& [run, order] : archive_short_runs()) {
    if (run > 1 && run < kShortRuns) {
      ASSERT_TRUE(give(order).done);
    }
  }
  world.run_for(5s);
  // Two chunks at either edge and one mark, each with its table.
  EXPECT_LE(std::max(count_files(kBank, 0), count_files(kBank, 1)), 10);
  EXPECT_TRUE(recounts(1) && recounts(kShortRuns));
  restart_all();
  world.run_for(5s);
  EXPECT_TRUE(calm());
}

TEST_F(RemainsTest, AShortRunAmongDeletedOnesStaysWhateverTheirOrder) {
  std::vector<Deletion> orders;
  for (auto [run, order] : archive_short_runs()) {
    if (run == 30) order.only = "story/right";
    if (run != 15) orders.push_back(order);
  }
  std::ranges::sort(orders, {}, [](const Deletion& one) { return one.run * 17 % 41; });
  for (const Deletion& order : orders) ASSERT_TRUE(give(order, order.run % 2).done);
  restart_with(1, empty_disk());
  world.run_for(15s);
  EXPECT_TRUE(calm());
  EXPECT_TRUE(recounts(15));
  for (size_t entry = 0; entry < story.streams[kBank].size(); ++entry) {
    const size_t run = entry / kEntriesPerShortRun + 1;
    const bool stays = (run == 15 || run == 30) && !story.streams[kBank][entry].body.empty();
    for (const size_t keeper : {0, 1}) EXPECT_EQ(has_events(keeper, entry, 1), stays) << entry;
  }
}

// A recount trusts the first archiver that also holds the entry after the one that it names.
TEST_F(RemainsTest, ACopyThatEndsInDeletedEntriesSaysThatAllOfThemAreBeforeALaterPulse) {
  StreamFiles files(empty_disk(), "stream", FileSystem::Mode::kWrite, {});
  const log::Entry mark{.reach = {500}, .deleted = 400};
  files.replace({&mark, 1});
  EXPECT_EQ(files.last_within({900}), Offset{399});
}

TEST_F(RemainsTest, AReaderPassesOverAChunkThatWasDeletedSinceItsListing) {
  const auto disk = empty_disk();
  StreamFiles files(disk, "stream", FileSystem::Mode::kWrite, {});
  std::vector<log::Entry> entries;
  for (uint64_t at = 0; at < 10; ++at) entries.push_back({.offset = {at}, .reach = {at}});
  files.replace(entries);
  StreamFiles reader(disk, "stream", FileSystem::Mode::kRead, {});
  files.remove(files.extent_from({}).value());
  EXPECT_EQ(reader.last_within({900}), Offset{9});
}

TEST_F(RemainsTest, ADeletionThatEndsInAnothersTermLeavesNoHole) {
  StreamFiles files(empty_disk(), "stream", FileSystem::Mode::kWrite, {});
  for (const uint64_t term : {0, 1, 3}) {
    std::vector<log::Entry> entries;
    for (uint64_t at = 10 * term; at < 10 * (term + 1); ++at)
      entries.push_back({.offset = {at}, .reach = {at}});
    files.replace(entries);
  }
  const log::Ranges before = files.held();
  const Deletion order{.end = {25}};
  Deletions all;
  all.add(order);
  DeletionWalk::Ground ground{"stream", &files};
  for (const auto pass : {DeletionWalk::Pass::kRemove, DeletionWalk::Pass::kRewrite}) {
    DeletionWalk walk(ground, order, pass);
    while (walk.advance(all, log::Ranges(), [] { return true; }) != DeletionWalk::Step::kOver) {
    }
  }
  EXPECT_EQ(files.held(), before);
  EXPECT_EQ(files.read({}, 1).at(0).deleted, 10U);
}

TEST_F(RemainsTest, SummariesGoWithTheBinsOfTheirFramesAndNoSooner) {
  const std::string summaries = summary_stream(instrument);
  for (uint64_t frame = 1000; frame < 1200; ++frame) add_summary(Offset{frame});
  ASSERT_TRUE(archive_runs({9}));
  const auto expire = [&](uint64_t begin, uint64_t end, uint64_t gone) {
    ASSERT_TRUE(
        give({.entries = {Offset{begin}, Offset{end}}, .only = instrument.frame_stream()}).done);
    world.run_for(5s);
    for (const size_t keeper : {0, 1}) {
      const auto left = files_of(summaries, keeper).read_all({Offset{}, Offset{200}});
      EXPECT_EQ(left.front().deleted, gone);
      EXPECT_EQ(left.size(), 1 + 200 - gone);
    }
  };
  expire(0, 1099, 75);
  expire(1099, 1100, 100);
  expire(1100, 1200, 175);
  EXPECT_LE(count_files(summaries, 0), 4);
  restart_with(1, empty_disk());
  world.run_for(15s);
  EXPECT_TRUE(calm());
}

TEST_F(RemainsTest, AFinishedChunkLosesItsPaddingAndNoEntry) {
  chunk_entries = 40;
  restart_all();
  const std::string summaries = summary_stream(instrument);
  const auto write = [&](size_t count) {
    for (; count > 0; --count, world.run_for(1s)) {
      add_summary(Offset{count});
      commit();
    }
  };
  write(39);
  StreamFiles early(disks[0], stream_directory("archive", summaries), FileSystem::Mode::kRead, {});
  ASSERT_GT(early.bytes(), 32 * store::kBlockBytes);
  write(1);
  world.run_for(5s);
  EXPECT_LT(files_of(summaries, 0).bytes(), 2 * store::kBlockBytes);
  const auto kept = files_of(summaries, 0).read_all({Offset{}, Offset{40}});
  EXPECT_TRUE(
      std::ranges::equal(kept, story.streams[summaries], {}, &log::Entry::head, &log::Entry::head));
  EXPECT_EQ(early.read_all({Offset{}, Offset{32}}).size(), 32);
}

TEST_F(RemainsTest, ASlowStreamKeepsTheBlocksOfOnlyItsLastFewMinutes) {
  StreamFiles files(empty_disk(), "stream", FileSystem::Mode::kWrite, {});
  for (uint64_t at = 0; at < 650; ++at) {
    const log::Entry entry{.offset = {at}, .reach = {at}};
    files.write({&entry, 1});
    files.secure();
    files.compact();
  }
  EXPECT_LT(files.bytes(), 60 * store::kBlockBytes);
  EXPECT_EQ(files.read_all({Offset{}, Offset{650}}).size(), 650);
}

TEST_F(RemainsTest, AListThatSlidesThroughTheEntriesIsStoredAboutOnce) {
  constexpr size_t kEntries = 500;
  constexpr size_t kListBytes = 2000;
  constexpr size_t kStepBytes = 10;
  std::vector<uint8_t> noise(kListBytes + kEntries * kStepBytes);
  for (uint64_t at = 0; uint8_t & byte : noise) byte = static_cast<uint8_t>(checksum({}, at++));
  const Bytes all(std::move(noise));
  std::vector<log::Entry> entries;
  for (uint64_t at = 0; at < kEntries; ++at)
    entries.push_back({.offset = {at}, .state = all.slice(at * kStepBytes, kListBytes)});
  const auto disk = empty_disk();
  StreamFiles files(disk, "stream", FileSystem::Mode::kWrite, {});
  files.replace(entries);
  files.rewrite(files.extent_from({}).value(), [](log::Entry& /*entry*/) {});
  EXPECT_LT(files.bytes(), 3 * all.size());
  StreamFiles reader(disk, "stream", FileSystem::Mode::kRead, {});
  EXPECT_EQ(encode(reader.read_all({Offset{}, Offset{kEntries}})), encode(entries));
}

}  // namespace
}  // namespace halvard::archive
