// A deletion takes nothing but what it names, and hides nothing.

#include "archive/site.hpp"
#include "base/error.hpp"
#include "formats/source_record.hpp"
#include "ops/cli/duties.hpp"
#include "ops/cli/failure_patience.hpp"
#include "serve/offline/late.hpp"
#include "storage/archive/deleter.hpp"

namespace halvard::archive {
namespace {

/// Once it is filled, it has only the room that its files give back, as they are removed and
/// closed.
class FillableDisk : public sim::MemoryFileSystem {
 public:
  void fill() { capacity_ = used(); }

  std::unique_ptr<store::File> open(const Path& path, Mode mode) override {
    auto file = std::make_unique<File>(MemoryFileSystem::open(path, mode), *this, path);
    const std::lock_guard lock(open_mutex_);
    open_.insert(file.get());
    return file;
  }
  void remove(const Path& path) override {
    const std::lock_guard lock(open_mutex_);
    for (File* file : open_) file->nameless = file->nameless || file->path == path;
    MemoryFileSystem::remove(path);
  }
  uint64_t free_bytes(const Path& /*directory*/) override { return capacity_ - used(); }

 private:
  struct File : store::WrappedFile {
    File(std::unique_ptr<store::File> inner, FillableDisk& owner, Path name)
        : WrappedFile(std::move(inner)), disk(owner), path(std::move(name)) {}
    File(const File&) = delete;
    File& operator=(const File&) = delete;
    ~File() override {
      const std::lock_guard lock(disk.open_mutex_);
      disk.open_.erase(this);
    }

    void write(uint64_t position, std::span<const uint8_t> blocks) override {
      reserve(position + blocks.size());
      WrappedFile::write(position, blocks);
    }
    void reserve(uint64_t bytes) override {
      if (bytes > size() + disk.free_bytes({})) {
        throw std::system_error(std::make_error_code(std::errc::no_space_on_device));
      }
      WrappedFile::reserve(bytes);
    }

    FillableDisk& disk;
    Path path;
    bool nameless = false;
  };

  uint64_t used() const {
    uint64_t sum = total_bytes();
    const std::lock_guard lock(open_mutex_);
    for (File* file : open_) sum += file->nameless ? file->size() : 0;
    return sum;
  }

  uint64_t capacity_ = uint64_t{1} << 40;
  /// A recount lists the streams from several threads.
  mutable std::mutex open_mutex_;
  std::set<File*> open_;
};

class DeletionTest : public testing::Test, public Site {
 protected:
  /// In the middle of run 2, and at the start of a chunk.
  static constexpr size_t kLateEntry = 200;

  /// Archives three runs. One entry that came during the second has late events of the first.
  void archive_with_late_events() {
    for (const size_t windows : {9, 40, 9}) story.run(windows);
    std::vector<log::Entry>& bank = story.streams[kBank];
    Record record = decode<Record>(bank[kLateEntry].head).value();
    record.pulse = decode<Record>(bank[0].head).value().pulse;
    record.gaps.late = std::exchange(record.events, 0);
    record.gaps_at = record.closed;
    ASSERT_GT(record.gaps.late, 0U);
    bank[kLateEntry].head = encode(record);
    late_.events = record.gaps.late;
    late_.came_in = {{record.closed - 12, record.closed + 12}};
    commit();
    ASSERT_TRUE(trimmed());
  }

  Deletion order_after_late_events() {
    Deletion order = order_to_delete(1);
    order.given_at = late_.came_in.back().end;
    return order;
  }

  /// Whether an export of run 1 from that archive gets them.
  bool gives_late_events(size_t archiver) {
    offline::History history(instrument, {.archives = {{"archive", disks.at(archiver)}}});
    offline::Run run = load_run(history, 1, Duration::zero());
    SourceIndex source = 0;
    while (instrument.stream_of(source) != kBank) ++source;
    run.summary.late[source] = late_;
    meanwhile();
    history.refresh();
    Bytes found;
    const uint64_t gone = read_late(
        history, run, source, [&](Offset, const Record&, const Bytes& blocks) { found = blocks; });
    return gone == 0 && found == story.streams[kBank][kLateEntry].body;
  }

  /// It happens after the run has been loaded.
  std::function<void()> meanwhile = [] {};

 private:
  LateTally late_;
};

TEST_F(DeletionTest, LateEventsOfARunThatIsKeptStay) {
  archive_with_late_events();
  ASSERT_TRUE(give(order_to_delete(2)).done);
  world.run_for(5s);
  EXPECT_TRUE(gives_late_events(0) && gives_late_events(1));
  EXPECT_FALSE(has_events(0, 9 * 7, kLateEntry - 9 * 7));
  EXPECT_FALSE(has_events(0, kLateEntry + 1, 49 * 7 - kLateEntry - 1));
  EXPECT_TRUE(calm(0s));
}

// No entry lies before the mark, so the reader meets it before it has an offset.
TEST_F(DeletionTest, AReaderThatSeeksAPulseAmongTheFirstEntriesLearnsThatTheyAreDeleted) {
  ASSERT_TRUE(archive_runs({40, 9}));
  Deletion order = order_to_delete(1);
  const Pulse first = std::exchange(order.begin, {});
  ASSERT_TRUE(give(order, 0).done && give(order, 1).done);
  const auto client = log::make_client(world.add_client("seeker"), logs.roster());
  for (const Pulse pulse : {Pulse{}, first, first + 100}) {
    std::optional<log::Gap> gap;
    const auto reader = client->read(
        {.stream = kBank, .from = pulse, .on_gap = [&](const log::Gap& told) { gap = told; }},
        [](const log::Delivery& entry) { ADD_FAILURE() << "it got " << entry.offset.value; });
    ASSERT_TRUE(world.run_until([&] { return gap.has_value(); }, 5s));
    EXPECT_TRUE(gap.value().deleted);
    EXPECT_GE(replay(gap.value().reach), gap.value().end);
  }
}

// A restore leaves such a mark, whose reach is less than the next entry's.
TEST_F(DeletionTest, AReaderThatSeeksAPulseJustPastAMarkBeginsBehindIt) {
  ASSERT_TRUE(archive_runs({40}));
  const std::vector<log::Entry>& bank = story.streams[kBank];
  size_t kept = chunk_entries;
  while (bank.at(kept - 1).reach == bank.at(kept).reach) kept += chunk_entries;
  const log::Entry mark{.reach = bank[kept - 1].reach, .deleted = kept};
  for (const size_t archiver : {0, 1}) {
    world.kill(kArchivers[archiver]);
    StreamFiles files(disks[archiver], stream_directory("archive", kBank), FileSystem::Mode::kWrite,
                      {});
    files.replace({&mark, 1});
  }
  restart_all();
  EXPECT_EQ(replay(mark.reach), Offset{kept});
}

TEST_F(DeletionTest, AChunkThatWasRepairedInTwoPlacesLeavesNeitherAHoleNorEvents) {
  chunk_entries = 1000;
  restart_all();
  ASSERT_TRUE(archive_runs({9, 40, 9}));
  for (const size_t archiver : {0, 1}) {
    for (const size_t entry : {150 + 20 * archiver, 250 + 20 * archiver}) damage(archiver, entry);
    const auto repaired = [&] {
      return report(archiver).metrics["archive_repaired_entries_total"];
    };
    ASSERT_TRUE(world.run_until([&] { return repaired() == 2; }, 60s));
    ASSERT_TRUE(calm());
  }
  ASSERT_TRUE(give(order_to_delete(2)).done);
  world.run_for(15s);
  EXPECT_THAT(problems(0), testing::IsEmpty());
  EXPECT_FALSE(has_events(0, 9 * 7, 40 * 7) || has_events(1, 9 * 7, 40 * 7));
  EXPECT_TRUE(recounts(1) && recounts(3));
}

TEST_F(DeletionTest, AChunkThatCannotBeReadGoesOnceItsEntriesAreCopiedAgain) {
  ASSERT_TRUE(archive_runs({1}));
  world.kill(kArchivers[0]);
  world.kill(kArchivers[1]);
  const Path chunk = disks[0]->locate(".entries", story.streams[kBank][0].body.text()).first;
  disks[0]->open(chunk, FileSystem::Mode::kWrite)->truncate(store::kBlockBytes);
  disks[0]->spoil_block(chunk, 0);
  world.restart(kArchivers[0]);
  world.run_for(30s);
  EXPECT_THAT(disks[0]->find(".entries"), testing::Contains(chunk)) << "it may be the last copy";
  world.restart(kArchivers[1]);
  world.run_for(30s);
  EXPECT_THAT(disks[0]->find(".entries"), testing::Not(testing::Contains(chunk)));
  EXPECT_TRUE(calm() && recounts(1));
}

// The others have compared their entries with the log's, and have yet to show them.
TEST_F(DeletionTest, AHoleIsNotMarkedAsDeletedWhileOthersHideWhatTheyHave) {
  archive_with_late_events();
  const Deletion order = order_to_delete(2);
  bool hidden = true;
  const auto hide = [&hidden](Message& message) {
    if (message.type != Holding::kType || !hidden) return;
    Holding word = decode<Holding>(message.body).value();
    word.held.clear();
    word.hides = true;
    message.body = encode(word);
  };
  for (const size_t other : {1, 2}) world.tamper(kArchivers[other], hide);
  world.kill(kArchivers[0]);
  disks[0]->remove(
      disks[0]->locate(".entries", story.streams[kBank][kLateEntry].body.text()).first);
  world.restart(kArchivers[0]);
  world.run_for(1s);
  ASSERT_TRUE(give(order).done);
  hidden = false;
  world.run_for(30s);
  EXPECT_TRUE(gives_late_events(0) && gives_late_events(1));
}

TEST_F(DeletionTest, AHoleIsNotMarkedAsDeletedWhileItsLastCopyIsAway) {
  archive_with_late_events();
  const Deletion order = order_to_delete(2);
  for (const size_t keeper : {0, 1}) world.kill(kArchivers[keeper]);
  disks[0]->remove(
      disks[0]->locate(".entries", story.streams[kBank][kLateEntry].body.text()).first);
  // By an earlier release's list, it cannot tell the hole from one of its own.
  Deletions begun;
  begun.add(order);
  save_deletions(*disks[0], "archive", "story", begun);
  world.restart(kArchivers[0]);
  world.run_for(15s);
  ASSERT_TRUE(give(order).done);
  world.restart(kArchivers[1]);
  world.run_for(30s);
  EXPECT_TRUE(gives_late_events(0) && gives_late_events(1));
}

TEST_F(DeletionTest, OneThatMeetsAHoleEndsThoughTheLogIsSilent) {
  archive_with_late_events();
  const Deletion order = order_to_delete(2);
  world.kill(kArchivers[0]);
  disks[0]->remove(
      disks[0]->locate(".entries", story.streams[kBank][kLateEntry].body.text()).first);
  Deletions begun;
  begun.add(order);
  save_deletions(*disks[0], "archive", "story", begun);
  for (const Address& node : logs.roster().logs) world.cut(node, kArchivers[0]);
  world.restart(kArchivers[0]);
  world.run_for(15s);
  EXPECT_TRUE(give(order).done);
}

TEST_F(DeletionTest, AnInterruptedOneMarksItsHolesOnceEveryArchiverHasSpoken) {
  ASSERT_TRUE(archive_runs({9, 40, 9}));
  Deletions begun;
  begun.add(order_to_delete(2));
  for (const size_t archiver : {0, 1, 2}) world.kill(kArchivers[archiver]);
  for (const size_t keeper : {0, 1}) {
    disks[keeper]->remove(
        disks[keeper]->locate(".entries", story.streams[kBank][kLateEntry].body.text()).first);
    save_deletions(*disks[keeper], "archive", "story", begun);
    world.restart(kArchivers[keeper]);
  }
  world.run_for(20s);
  ASSERT_GT(report(0).metrics["archive_missing_entries"], 0);
  world.restart(kArchivers[2]);
  world.run_for(30s);
  EXPECT_EQ(report(0).metrics["archive_missing_entries"], 0);
  EXPECT_TRUE(calm());
}

TEST_F(DeletionTest, LateEventsThatHaveLostBothCopiesAreNotDeletedWithAnotherRun) {
  archive_with_late_events();
  const Deletion order = order_to_delete(2);
  for (const size_t keeper : {0, 1}) {
    world.kill(kArchivers[keeper]);
    disks[keeper]->remove(
        disks[keeper]->locate(".entries", story.streams[kBank][kLateEntry].body.text()).first);
  }
  for (const size_t keeper : {0, 1}) world.restart(kArchivers[keeper]);
  world.run_for(15s);
  ASSERT_TRUE(give(order).done);
  world.run_for(15s);
  EXPECT_GT(report(0).metrics["archive_lost_entries"], 0);
  EXPECT_THROW(gives_late_events(0), Error);
}

TEST_F(DeletionTest, AnInterruptedOneMarksItsOwnHolesAndNoLoss) {
  archive_with_late_events();
  const Deletion order = order_to_delete(2);
  const size_t earlier = kLateEntry - 2 * chunk_entries;
  world.kill(kArchivers[1]);
  const std::unique_ptr<Link> link = world.add_client("operator").dial(kArchivers[0]);
  link->on_message = [](const Message& /*reply*/) {};
  link->on_close = [](const std::string& /*reason*/) {};
  link->send(DeleteRequest{"story", {order}});
  ASSERT_TRUE(world.run_until([&] { return !has_events(0, earlier, 7); }, 10s));
  world.kill(kArchivers[0]);
  ASSERT_FALSE(load_deletions(*disks[0], "archive", "story").pending.empty());
  for (const size_t keeper : {0, 1}) {
    disks[keeper]->remove(
        disks[keeper]->locate(".entries", story.streams[kBank][kLateEntry].body.text()).first);
    world.restart(kArchivers[keeper]);
  }
  world.run_for(30s);
  ASSERT_TRUE(give(order).done);
  for (const size_t keeper : {0, 1})
    EXPECT_EQ(report(keeper).metrics["archive_lost_entries"], static_cast<double>(chunk_entries));
  EXPECT_THROW(gives_late_events(0), Error);
}

TEST_F(DeletionTest, LateEventsThatCannotBeReadAreNotTakenForDeleted) {
  archive_with_late_events();
  ASSERT_TRUE(give(order_to_delete(2)).done);
  ASSERT_TRUE(gives_late_events(0));
  damage(0, kLateEntry);
  EXPECT_THAT([&] { gives_late_events(0); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("missing or damaged")));
}

TEST_F(DeletionTest, LateEventsThatWentWithTheirRunAreTakenForDeleted) {
  archive_with_late_events();
  ASSERT_TRUE(give(order_after_late_events()).done);
  EXPECT_FALSE(gives_late_events(0)) << "their entry is left without them";
  ASSERT_TRUE(give(order_to_delete(2)).done);
  EXPECT_FALSE(gives_late_events(0)) << "their chunk is gone";
}

TEST_F(DeletionTest, AReadThatADeletionOvertakesSaysSo) {
  archive_with_late_events();
  meanwhile = [this] { ASSERT_TRUE(give(order_after_late_events()).done); };
  EXPECT_THAT([&] { gives_late_events(0); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("deleted meanwhile")));
}

TEST_F(DeletionTest, AnOrderForOneSourceLeavesTheOthersTheirEvents) {
  ASSERT_TRUE(archive_runs({9, 40, 9}));
  Deletion order = order_to_delete(2);
  order.only = "story/right";
  ASSERT_TRUE(give(order).done);
  // An empty disk takes the events in again under that order.
  world.kill(kArchivers[1]);
  disks[1] = empty_disk();
  world.restart(kArchivers[1]);
  world.run_for(15s);
  EXPECT_TRUE(calm());
  EXPECT_TRUE(has_events(0, kLateEntry, 7) && has_events(1, kLateEntry, 7));

  order.only = kBank;
  ASSERT_TRUE(give(order).done);
  world.run_for(5s);
  EXPECT_FALSE(has_events(0, 9 * 7, 40 * 7) || has_events(1, 9 * 7, 40 * 7));
  EXPECT_TRUE(calm());
}

TEST_F(DeletionTest, AKeeperThatLackedThemWhenItDeletedStillCopiesThem) {
  archive_with_late_events();
  const Deletion order = order_to_delete(2);
  world.kill(kArchivers[1]);
  ASSERT_TRUE(give(order).done);
  for (const Path& file : disks[1]->find("")) {
    if (file.string().find("left/000000000000200") != std::string::npos) disks[1]->remove(file);
  }
  Deletions known;
  known.add(order);
  save_deletions(*disks[1], "archive", "story", known);
  world.restart(kArchivers[1]);
  world.run_for(15s);
  EXPECT_TRUE(calm());
  EXPECT_TRUE(gives_late_events(1));
}

TEST_F(DeletionTest, WhileItDeletesAnArchiverStillSaysWhatItLacks) {
  ASSERT_TRUE(archive_runs({9, 40, 9}));
  const Deletion order = order_to_delete(2);
  faults[1].fail_sync = true;
  restart_with(1, empty_disk());
  ASSERT_FALSE(give(order, 1, 30).done);
  EXPECT_GT(report(1).metrics["archive_missing_entries"], 0);
  EXPECT_THAT(problems(1), testing::Contains(testing::HasSubstr("entries of story/left")));
}

TEST_F(DeletionTest, AnArchiverWhoseDiskHangsSaysThatItIsNotGettingOn) {
  Env& env = world.add_client("hung");
  const auto client = log::make_client(env, logs.roster());
  Deleter deleter(env, *client, open_directory(empty_disk(), "archive", {}, {}), instrument, {},
                  {});
  world.set_slow("hung", 3600s);
  deleter.add({{1, Pulse{100}, Pulse{200}, "ada"}});
  world.run_for(20s);
  EXPECT_FALSE(deleter.progress().done);
  EXPECT_THAT(deleter.progress().failure, testing::HasSubstr("stalled"));
}

TEST_F(DeletionTest, RunsWithinOneChunkAreDeletedFromADiskThatSomethingElseKeepsFilling) {
  const auto disk = std::make_shared<FillableDisk>();
  restart_with(0, disk);
  ASSERT_TRUE(archive_runs({1, 1, 1}));
  for (const RunId run : {2, 3}) {
    world.run_for(2s);
    disk->fill();
    const DeleteReply reply = give(order_to_delete(run));
    EXPECT_TRUE(reply.done) << reply.failure;
    EXPECT_FALSE(has_events(0, (run - 1) * 7, 7));
  }
  EXPECT_TRUE(recounts(1));
}

TEST(ALongDeletion, CountsAnArchiverThatWentOffDutyBeforeItWasDone) {
  cli::Duties duties;
  duties.add("archiver-0", {.taken = {kBank}});
  EXPECT_THAT(duties.add("archiver-2", {.done = true}).taken, testing::IsEmpty());
  EXPECT_THAT(duties.add("archiver-0", {.done = true}).taken, testing::ElementsAre(kBank));
}

TEST(ALongDeletion, WaitsAnewForEachArchiverThatBeginsToFail) {
  cli::FailurePatience patience(20s);
  const Instant start;
  EXPECT_FALSE(patience.has_run_out("archiver-0", true, start));
  EXPECT_FALSE(patience.has_run_out("archiver-0", false, start + 1s));
  EXPECT_FALSE(patience.has_run_out("archiver-1", true, start + 15s));
  EXPECT_FALSE(patience.has_run_out("archiver-0", true, start + 30s));
  EXPECT_TRUE(patience.has_run_out("archiver-1", true, start + 35s));
  EXPECT_FALSE(patience.has_run_out("archiver-0", true, start + 49s));
  EXPECT_TRUE(patience.has_run_out("archiver-0", true, start + 50s));
}

}  // namespace
}  // namespace halvard::archive
