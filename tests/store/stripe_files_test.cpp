// A stripe that an archiver wants has files of its own.

#include <gmock/gmock.h>

#include <random>

#include "storage/store/journal_file.hpp"
#include "storage/store/wrapped_file_system.hpp"
#include "store/fixture.hpp"

namespace halvard::store {
namespace {

const SegmentId kStripe{"powder/bank/stripe-00", Epoch{1}};

class StripeFilesTest : public StoreTest {
 protected:
  static constexpr size_t kPiece = 30'000;

  void append_wanted(uint64_t begin, uint64_t end) {
    for (uint64_t offset = begin; offset < end; ++offset) {
      EXPECT_FALSE(store->share(kStripe, Offset{offset}));
      append_singly(kStripe, offset, offset + 1, kPiece);
    }
  }
  Bytes contents_of(const Path& path) {
    const auto file = disk->open(path, FileSystem::Mode::kRead);
    return file->read(0, file->size());
  }
};

TEST_F(StripeFilesTest, OnlyAStripeThatWasAskedForHasThem) {
  append(kStripe, 0, 2, kPiece);
  EXPECT_THAT(disk->find("-stripe.journal"), testing::IsEmpty());
  append_wanted(2, 30);
  append(kBank, 0, 5);
  EXPECT_FALSE(store->share(kStripe, Offset{1}));
  const Whereabouts where = store->share(kStripe, Offset{20}).value();
  const Bytes record =
      contents_of("log" / Path(file_of(where).name())).slice(where.position, where.length);
  EXPECT_EQ(parse_record(record, where.salt, where.position),
            encode(StoredEntry{kStripe, make_entry(20, kPiece)}));
}

/// Writes to a stripe's own files hang while `frozen` is set.
class FreezingDisk : public WrappedFileSystem {
 public:
  using WrappedFileSystem::WrappedFileSystem;

  std::unique_ptr<File> open(const Path& path, Mode mode) override {
    auto file = WrappedFileSystem::open(path, mode);
    if (!path.string().ends_with("-stripe.journal")) return file;
    return std::make_unique<FreezingFile>(std::move(file), frozen);
  }

  std::atomic<bool> frozen = false;

 private:
  struct FreezingFile : WrappedFile {
    FreezingFile(std::unique_ptr<File> inner, const std::atomic<bool>& now)
        : WrappedFile(std::move(inner)), frozen(now) {}

    void write(uint64_t position, std::span<const uint8_t> blocks) override {
      frozen.wait(true);
      WrappedFile::write(position, blocks);
    }

    const std::atomic<bool>& frozen;
  };
};

TEST_F(StripeFilesTest, AWriterThatHangsIsReportedThoughOthersGoOn) {
  const auto freezing = std::make_shared<FreezingDisk>(disk);
  options.file_system = freezing;
  open();
  append_wanted(0, 1);
  freezing->frozen = true;
  bool synced = false;
  store->append(kStripe, make_entry(1, kPiece), [&](WriteStatus) { synced = true; });
  Report report;
  for (uint64_t offset = 0; offset < 100 && report.problems.empty(); ++offset) {
    EXPECT_FALSE(mailbox.run_until([&] { return synced; }, 200ms));
    append(kBank, offset, offset + 1);
    store->add_to(report);
  }
  EXPECT_THAT(report.problems, testing::Contains(testing::StartsWith("Its disk has stalled")));
  freezing->frozen = false;
  freezing->frozen.notify_all();
  EXPECT_TRUE(mailbox.run_until([&] { return synced; }));
}

TEST_F(StripeFilesTest, WhatWasSyncedOutlastsAPowerCut) {
  append(kStripe, 0, 2, kPiece);
  append_wanted(2, 30);
  disk = disk->after_power_cut(0);
  open();
  EXPECT_EQ(store->held(kStripe), Held{range(0, 30)});
  expect_entries(kStripe, 0, 30, kPiece);
  EXPECT_TRUE(store->share(kStripe, Offset{29}));
}

TEST_F(StripeFilesTest, TrimmingFreesThemAllAndChangesNoneThatWasTakenOver) {
  append_wanted(0, 30);
  disk->link(disk->find("-stripe.journal").front(), "archive/taken");
  const Bytes taken = contents_of("archive/taken");
  store->trim(kStripe, Offset{30});
  EXPECT_EQ(store->used_bytes(), 0);
  EXPECT_TRUE(mailbox.run_until([&] { return disk->find("-stripe.journal").empty(); }));
  append(kBank, 0, 60, kPiece);
  append_wanted(30, 60);
  EXPECT_TRUE(contents_of("archive/taken") == taken);
  expect_entries(kStripe, 30, 60, kPiece);
}

TEST_F(StripeFilesTest, AFullDiskRefusesPiecesOnlyWhileItLasts) {
  append_wanted(0, 2);
  full = true;
  EXPECT_EQ(append(kStripe, 2, 3, kPiece), WriteStatus::kFull);
  full = false;
  ASSERT_TRUE(mailbox.run_until([&] { return store->space() == Space::kPlenty; }));
  append_wanted(2, 5);
  open();
  expect_entries(kStripe, 0, 5, kPiece);
  EXPECT_EQ(metric("disk_corrupt_total"), 0);
}

TEST_F(StripeFilesTest, OneFailedSyncFailsEveryStream) {
  append(kBank, 0, 1);
  append_wanted(0, 2);
  fail_sync = true;
  EXPECT_EQ(append(kStripe, 2, 3, kPiece), WriteStatus::kFailed);
  fail_sync = false;
  EXPECT_EQ(append(kBank, 1, 2), WriteStatus::kFailed);
  EXPECT_FALSE(store->share(kStripe, Offset{2}));
}

/// A stream that is no stripe, and that an archiver wants.
class LargeEntriesTest : public StoreTest {
 protected:
  static constexpr size_t kLarge = 140'000;

  LargeEntriesTest() {
    options.limit_bytes = 256 << 20;
    open();
    store->share(kBank, Offset{});
  }
};

TEST_F(LargeEntriesTest, OnlyTheyGoApartAndTheyOutlastAPowerCut) {
  append_singly(kBank, 0, 2);
  append_singly(kBank, 2, 4, kLarge);
  append_singly(kBank, 4, 6);
  append_singly(kTiming, 0, 1, kLarge);
  disk = disk->after_power_cut(0);
  open();
  for (uint64_t offset = 0; offset < 6; ++offset) {
    EXPECT_EQ(store->share(kBank, Offset{offset}).has_value(), offset / 2 == 1) << offset;
  }
  EXPECT_FALSE(store->share(kTiming, Offset{}));
  expect_entries(kBank, 2, 4, kLarge);
}

TEST_F(LargeEntriesTest, TheyFinishInOrderAmongSmallOnes) {
  std::mt19937_64 random(1);
  uint64_t finished = 0;
  size_t large = 0;
  size_t apart = 0;
  for (uint64_t offset = 0; offset < 600; ++offset) {
    const bool is_large = random() % 2 == 0;
    large += is_large ? 1 : 0;
    store->append(kBank, make_entry(offset, is_large ? kLarge : 100),
                  [&, offset, is_large](WriteStatus status) {
                    EXPECT_EQ(status, WriteStatus::kSynced);
                    EXPECT_EQ(offset, finished++);
                    apart += store->share(kBank, Offset{offset}) && is_large ? 1 : 0;
                  });
    if (random() % 3 != 0 && offset < 599) continue;
    ASSERT_TRUE(mailbox.run_until([&] { return finished > offset; }));
  }
  EXPECT_GT(apart, large / 4);
  EXPECT_LT(apart, large);
}

TEST_F(LargeEntriesTest, OnAFullDiskTheyGoOnInTheSharedJournal) {
  append_singly(kBank, 0, 1);
  append_singly(kBank, 1, 2, kLarge);
  full = true;
  EXPECT_EQ(append(kBank, 2, 3, kLarge), WriteStatus::kFull);
  full = false;
  ASSERT_TRUE(mailbox.run_until([&] { return store->space() == Space::kPlenty; }));
  append_singly(kBank, 2, 3, kLarge);
  EXPECT_FALSE(store->share(kBank, Offset{2}));
}

TEST_F(LargeEntriesTest, TheLastEntryKeepsNoFileOpen) {
  append_singly(kBank, 0, 3, kLarge);
  store->trim(kBank, Offset{2});
  append_singly(kBank, 3, 4, kLarge);
  EXPECT_NE(store->share(kBank, Offset{2}).value().file,
            store->share(kBank, Offset{3}).value().file);
  store->trim(kBank, Offset{3});
  EXPECT_TRUE(mailbox.run_until([&] { return disk->find("-stripe.journal").size() == 1; }));
}

}  // namespace
}  // namespace halvard::store
