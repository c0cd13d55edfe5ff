// A stripe that an archiver wants has files of its own.

#include <gmock/gmock.h>

#include "storage/store/journal_file.hpp"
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

}  // namespace
}  // namespace halvard::store
