#include <unistd.h>

#include <future>
#include <random>
#include <set>

#include "base/error.hpp"
#include "storage/store/catalog.hpp"
#include "storage/store/journal_reader.hpp"
#include "storage/store/wrapped_file_system.hpp"
#include "store/fixture.hpp"

namespace halvard::store {
namespace {

/// For what no callback announces.
bool eventually(const std::function<bool()>& holds) {
  for (int tries = 0; tries < 3000 && !holds(); ++tries) std::this_thread::sleep_for(10ms);
  return holds();
}

constexpr size_t kLarge = 30000;

/// Whoever opens a file to read it while `places` is above 0 takes one, and waits for `opening`.
struct Turnstile : WrappedFileSystem {
  using WrappedFileSystem::WrappedFileSystem;

  std::unique_ptr<File> open(const Path& path, Mode mode) override {
    if (mode == Mode::kRead && places-- > 0) opened.wait();
    return WrappedFileSystem::open(path, mode);
  }

  std::atomic<int> places = 0;
  std::promise<void> opening;
  std::shared_future<void> opened = opening.get_future();
};

TEST_F(StoreTest, KeepsEntriesAcrossFilesAndRestarts) {
  for (uint64_t offset = 0; offset < 100; offset += 10) {
    append(kBank, offset, offset + 10, kLarge);
    append(kTiming, offset, offset + 10);
  }
  for (int boot = 0; boot < 3; ++boot, open()) {
    EXPECT_EQ(store->segments(), (std::vector{kBank, kTiming}));
    EXPECT_EQ(store->held(kBank), Held{range(0, 100)});
    expect_entries(kBank, 0, 100, kLarge);
    expect_entries(kTiming, 0, 100);
    EXPECT_TRUE(read(kBank, 100).empty());
    EXPECT_EQ(metric("disk_corrupt_total") + metric("disk_torn_tails_total"), 0);
  }
}

TEST_F(StoreTest, AnEntryMayBeLargerThanAFile) {
  append(kBank, 0, 3, 1 << 20);
  open();
  expect_entries(kBank, 0, 3, 1 << 20);
}

TEST_F(StoreTest, AReadOfTinyEntriesIsShortFromMemoryAndFromDisk) {
  options.cache_bytes = options.limit_bytes;
  open();
  append(kBank, 0, 3 * kMaxReadEntries);
  for (int boot = 0; boot < 2; ++boot, open()) {
    EXPECT_EQ(read(kBank, 0, options.limit_bytes).size(), kMaxReadEntries);
    EXPECT_EQ(metric("disk_reads_total"), boot);
  }
}

TEST_F(StoreTest, RecentEntriesComeFromBoundedMemory) {
  options.cache_bytes = 10 * kLarge;
  open();
  append(kBank, 0, 50, kLarge);
  EXPECT_LE(metric("disk_cache_bytes"), options.cache_bytes);
  EXPECT_EQ(read(kBank, 49).size(), 1);
  EXPECT_EQ(metric("disk_reads_total"), 0);
  EXPECT_EQ(read(kBank, 0, 1).size(), 1);
  EXPECT_EQ(metric("disk_reads_total"), 1);
}

TEST_F(StoreTest, ReadersThatFallBehindTogetherLoadEachEntryOnce) {
  append(kBank, 0, 40, kLarge);
  options.cache_bytes = options.limit_bytes;
  open();
  std::vector<Pending> readers(7);
  uint64_t delivered = 0;
  std::function<void(size_t, uint64_t)> read_on = [&](size_t reader, uint64_t from) {
    readers[reader] = store->read(kBank, Offset{from}, (1 + reader) * kLarge,
                                  [&, reader, from](const auto& entries) {
                                    EXPECT_LE(entries.size(), 1 + reader);
                                    uint64_t next = from;
                                    for (const log::Entry& entry : entries)
                                      EXPECT_EQ(entry.head.text(), tag_of(next++));
                                    delivered += entries.size();
                                    if (next < 40) read_on(reader, next);
                                  });
  };
  for (size_t reader = 0; reader < readers.size(); ++reader) read_on(reader, reader);
  ASSERT_TRUE(mailbox.run_until([&] { return delivered == 7 * 40 - 21; }));
  expect_entries(kBank, 0, 40, kLarge);
  EXPECT_LT(metric("disk_read_bytes_total"), 41 * kLarge);
}

TEST_F(StoreTest, ReadsThatAreFarApartInTheQueueShareALoad) {
  constexpr uint64_t kEntries = 1000;
  append(kBank, 0, kEntries);
  options.cache_bytes = 0;
  open();
  std::vector<Pending> reads;
  size_t answered = 0;
  for (uint64_t count = 0; count < 3 * kEntries; ++count) {
    const uint64_t offset = count % kEntries;
    reads.push_back(store->read(kBank, Offset{offset}, 1, [&, offset](const auto& entries) {
      EXPECT_EQ(entries.at(0).head.text(), tag_of(offset));
      ++answered;
    }));
  }
  ASSERT_TRUE(mailbox.run_until([&] { return answered == reads.size(); }));
  EXPECT_EQ(metric("disk_reads_total"), kEntries);
}

TEST_F(StoreTest, CancelledReadsDoNotReachTheDisk) {
  append(kBank, 0, 40, kLarge);
  for (uint64_t offset = 0; offset < 39; ++offset) {
    store->read(kBank, Offset{offset}, 1, [](const auto&) { ADD_FAILURE(); }).cancel();
  }
  EXPECT_EQ(read(kBank, 39).size(), 1);
  EXPECT_LE(metric("disk_reads_total"), 3);
}

TEST_F(StoreTest, TheArchiversReadsWaitForNoOthers) {
  const auto turnstile = std::make_shared<Turnstile>(disk);
  options.file_system = turnstile;
  open();
  append(kBank, 0, 40, kLarge);
  turnstile->places = 2;
  size_t replayed = 0;
  std::vector<Pending> replays;
  for (uint64_t offset = 0; offset < 40; ++offset) {
    replays.push_back(store->read(kBank, Offset{offset}, 1, [&](const auto&) { ++replayed; }));
  }
  EXPECT_TRUE(mailbox.run_until([&] { return turnstile->places <= 0; }));
  const Pending archiving = store->read_to_archive(
      kBank, Offset{}, 1 << 20, [](const auto& entries) { EXPECT_GT(entries.size(), 1); });
  EXPECT_TRUE(mailbox.run_until([&] { return !archiving.waiting(); }));
  EXPECT_EQ(replayed, 0);
  turnstile->opening.set_value();
  EXPECT_TRUE(mailbox.run_until([&] { return replayed == 40; }));
}

TEST_F(StoreTest, QueuedReadsGoInAFewRounds) {
  constexpr uint64_t kEntries = 200;
  append(kBank, 0, kEntries);
  store.reset();
  options.file_system = disk;
  Catalog catalog(options.limit_bytes, [](const JournalFile&) {});
  for (const JournalFile& file : list_journal(*disk, options.directory))
    catalog.hold_all(file, survey_file(*disk, options.directory, file).contents);
  std::atomic<uint64_t> posts = 0;
  JournalReader reader(options, catalog, [&, post = mailbox.post()](std::function<void()> work) {
    ++posts;
    post(std::move(work));
  });

  std::vector<Pending> reads;
  size_t entries_read = 0;
  for (uint64_t offset = 0; offset < kEntries; ++offset) {
    reads.push_back(reader.read(kBank, Offset{offset}, 1,
                                [&](const auto& entries) { entries_read += entries.size(); }));
  }
  ASSERT_TRUE(mailbox.run_until([&] { return entries_read == kEntries; }));
  // One brings each load, one gives each answer, and one ends each round.
  EXPECT_LE(posts, 2 * kEntries + 6);
}

TEST_F(StoreTest, ARestartReadsOnlyTablesAndTheLastFiles) {
  append(kBank, 0, 200, kLarge);
  store.reset();
  const uint64_t before = disk->bytes_read();
  open();
  EXPECT_EQ(store->held(kBank), Held{range(0, 200)});
  EXPECT_LT(disk->bytes_read() - before, 3 * options.limit_bytes / 32);
}

TEST_F(StoreTest, AgreesWithASetUnderDisorderRepeatsAndTrims) {
  std::mt19937_64 random(1);
  std::set<uint64_t> model;
  for (uint64_t step = 0; step < 600; ++step) {
    const uint64_t offset = step / 4 + random() % 40;
    if (random() % 20 == 0) {
      store->trim(kBank, Offset{offset});
      model.erase(model.begin(), model.lower_bound(offset));
    } else {
      ASSERT_EQ(append(kBank, offset, offset + 1), WriteStatus::kSynced);
      model.insert(offset);
    }
    Held expected;
    for (const uint64_t held : model) {
      if (expected.empty() || expected.back().end.value != held)
        expected.push_back(range(held, held));
      ++expected.back().end;
    }
    ASSERT_EQ(store->held(kBank), expected);
    const auto passing = model.upper_bound(offset - 1);
    ASSERT_EQ(store->seek(kBank, Pulse{10 * offset - 10}),
              passing == model.end() ? std::nullopt : std::optional(Offset{*passing}));
    ASSERT_EQ(read(kBank, offset + 1).empty(), !model.contains(offset + 1));
  }
}

TEST_F(StoreTest, FillsToTheReserveThenRefusesThenRecoversByTrimming) {
  uint64_t end = 0;
  for (; store->space() == Space::kPlenty; ++end) append_singly(kBank, end, end + 1, kLarge);
  EXPECT_EQ(store->space(), Space::kReserve);
  const uint64_t reserve_from = end;
  while (append(kBank, end, end + 1, kLarge) == WriteStatus::kSynced) ++end;
  EXPECT_GT(end, reserve_from + 30);
  EXPECT_EQ(append(kBank, end, end + 1, kLarge), WriteStatus::kFull);
  EXPECT_LE(disk->total_bytes(), options.limit_bytes + 32 * kBlockBytes);
  expect_entries(kBank, 0, end, kLarge);

  store->trim(kBank, Offset{end / 2});
  EXPECT_EQ(store->space(), Space::kPlenty);
  append_singly(kBank, end, end + 10, kLarge);
}

TEST_F(StoreTest, AFullDiskIsNotFinal) {
  append(kBank, 0, 1);
  full = true;
  EXPECT_TRUE(mailbox.run_until([&] { return store->space() == Space::kFull; }));
  EXPECT_EQ(append(kBank, 1, 2), WriteStatus::kFull);
  full = false;
  EXPECT_TRUE(mailbox.run_until([&] { return store->space() == Space::kPlenty; }));
  append_singly(kBank, 1, 200);
}

TEST_F(StoreTest, AFullIndexCountsAsAFullDisk) {
  options.max_entries = 100;
  open();
  append(kBank, 0, 80);
  EXPECT_EQ(store->space(), Space::kReserve);
  append(kBank, 80, 100);
  EXPECT_EQ(append(kBank, 100, 101), WriteStatus::kFull);
}

TEST_F(StoreTest, IdleStreamsDoNotPinTrimmedFiles) {
  // Each file gets the last entry of one idle stream, and in all they are four times the limit.
  for (uint64_t round = 0; round < 128; ++round) {
    ASSERT_TRUE(mailbox.run_until([&] { return store->space() == Space::kPlenty; })) << round;
    append_singly({fmt::format("idle/{}", round), Epoch{1}}, round, round + 1);
    ASSERT_EQ(append(kBank, 8 * round, 8 * round + 8, kLarge), WriteStatus::kSynced);
    store->trim(kBank, Offset{8 * round});
  }
  EXPECT_LE(disk->total_bytes(), options.limit_bytes + 32 * kBlockBytes);
  open();
  for (uint64_t round = 0; round < 128; ++round) {
    expect_entries({fmt::format("idle/{}", round), Epoch{1}}, round, round + 1);
  }
}

TEST_F(StoreTest, AStreamThatIsNotTrimmedDoesNotKeepTheOthersBytes) {
  // It has about a ninth of each file, and in all the files are the limit.
  const SegmentId lagging{"lagging", Epoch{1}};
  constexpr uint64_t kRounds = 28;
  for (uint64_t round = 0; round < kRounds; ++round) {
    ASSERT_EQ(append(lagging, round, round + 1, kLarge), WriteStatus::kSynced);
    ASSERT_EQ(append(kBank, 8 * round, 8 * round + 8, kLarge), WriteStatus::kSynced);
    store->trim(kBank, Offset{8 * round + 8});
    const uint64_t most = 2 * (round + 1) * kLarge + options.limit_bytes / 8;
    ASSERT_TRUE(mailbox.run_until([&] { return store->used_bytes() <= most; })) << round;
  }
  open();
  expect_entries(lagging, 0, kRounds, kLarge);
}

TEST_F(StoreTest, NotesSurviveARestart) {
  store->set_note("chain", Bytes::copy_of("first"));
  store->set_note("chain", Bytes::copy_of("second"));
  open();
  store->set_note("other", Bytes::copy_of("third"));
  open();
  EXPECT_EQ(store->notes().at("chain").text(), "second");
  EXPECT_EQ(store->notes().at("other").text(), "third");
}

TEST_F(StoreTest, SyncedNotesSurviveAPowerCutAndAFullDiskSaysSo) {
  const auto sync = [&](const char* value) {
    std::optional<WriteStatus> status;
    store->set_note("chain", Bytes::copy_of(value));
    store->sync_notes([&](WriteStatus got) { status = got; });
    EXPECT_TRUE(mailbox.run_until([&] { return status.has_value(); }));
    return status;
  };
  full = true;
  EXPECT_EQ(sync("first"), WriteStatus::kFull);
  full = false;
  EXPECT_EQ(sync("second"), WriteStatus::kSynced);
  disk = disk->after_power_cut(0);
  open();
  EXPECT_EQ(store->notes().at("chain").text(), "second");
}

TEST_F(StoreTest, FreesAnEmptiedFileOnceItsNotesCanBeWritten) {
  append_singly(kBank, 0, 20, 100'000);
  const Path first = disk->find(".journal").front();
  const auto is_gone = [&] { return disk->find(".journal").front() != first; };
  full = true;
  store->set_note("chain", Bytes::copy_of("trimmed"));
  store->trim(kBank, Offset{19});
  std::optional<WriteStatus> status;
  store->sync_notes([&](WriteStatus got) { status = got; });
  ASSERT_TRUE(mailbox.run_until([&] { return status.has_value(); }));
  ASSERT_EQ(status, WriteStatus::kFull);
  EXPECT_FALSE(is_gone());
  full = false;
  EXPECT_TRUE(eventually(is_gone));
}

TEST_F(StoreTest, SaysSoWhileItsDiskFinishesNoWrite) {
  std::atomic<bool> frozen = false;
  options.file_system = with_faults(disk, [&] {
    frozen.wait(true);
    return DiskFault();
  });
  open();
  const auto complains = [&] {
    Report report;
    store->add_to(report);
    return !report.problems.empty() && report.problems.front().starts_with("Its disk has stalled");
  };
  bool synced = false;
  frozen = true;
  store->append(kBank, make_entry(0), [&](WriteStatus) { synced = true; });
  EXPECT_TRUE(eventually(complains));
  frozen = false;
  frozen.notify_all();
  EXPECT_TRUE(mailbox.run_until([&] { return synced; }));
  EXPECT_FALSE(complains());
  store.reset();
}

TEST_F(StoreTest, MakesNoCallbackOnceDestroyed) {
  bool called = false;
  store->append(kBank, make_entry(0), [&](WriteStatus) { called = true; });
  const Pending reading = store->read(kBank, Offset{}, 1, [&](const auto&) { called = true; });
  store.reset();
  EXPECT_FALSE(mailbox.run_until([&] { return called; }, 50ms));
}

class RealDiskTest : public StoreTest {
 protected:
  RealDiskTest() {
    options.directory = Path(testing::TempDir()) / fmt::format("halvard-store-{}", ::getpid());
    options.file_system = local_file_system();
    open();
  }
  void TearDown() override {
    store.reset();
    remove_all(options.directory);
  }
};

TEST_F(RealDiskTest, KeepsEntries) {
  append(kBank, 0, 100, kLarge);
  open();
  expect_entries(kBank, 0, 100, kLarge);
}

TEST_F(RealDiskTest, RefusesASecondOwner) {
  EXPECT_THROW(open_disk_store(options, mailbox.post()), Error);
}

TEST_F(RealDiskTest, ObeysInjectedFaultsOnlyIfSwitchedOn) {
  ::unsetenv(kFaultSwitch);
  options.file_system = file_system_for(options.directory);
  EXPECT_THROW(inject_fault(options.directory, {.fail_sync = true}), Error);

  ::setenv(kFaultSwitch, "1", 1);
  options.file_system = file_system_for(options.directory);
  ::unsetenv(kFaultSwitch);
  open();
  inject_fault(options.directory, {.delay = 30ms});
  append_singly(kBank, 0, 1);
  EXPECT_GE(metric("disk_sync_seconds_total"), 0.03);
  inject_fault(options.directory, {.fail_sync = true});
  EXPECT_EQ(append(kBank, 1, 2), WriteStatus::kFailed);
}

}  // namespace
}  // namespace halvard::store
