#include <cstring>

#include "base/error.hpp"
#include "storage/store/record.hpp"
#include "store/fixture.hpp"

namespace halvard::store {
namespace {

/// Ten entries in one file, each in a batch of two blocks.
class DamageTest : public StoreTest {
 protected:
  static constexpr size_t kBody = 5000;
  static constexpr size_t kBatch = 2 * kBlockBytes;

  DamageTest() {
    append_singly(kBank, 0, 10, kBody);
    file = disk->locate(".journal", tag_of(0)).first;
  }

  void expect_after_restart(const Held& held, int corrupt, int torn) {
    open();
    EXPECT_EQ(store->held(kBank), held);
    EXPECT_EQ(metric("disk_corrupt_total"), corrupt);
    EXPECT_EQ(metric("disk_torn_tails_total"), torn);
    for (const OffsetRange& part : held)
      expect_entries(kBank, part.begin.value, part.end.value, kBody);
    append_singly(kBank, 0, 11, kBody);
    EXPECT_EQ(store->held(kBank), Held{range(0, 11)});
  }

  Path file;
};

TEST_F(DamageTest, ATornTailLosesOnlyTheLastWrite) {
  disk->zero(file, 9 * kBatch + kBlockBytes, kBlockBytes);
  expect_after_restart({range(0, 9)}, 0, 1);
}

TEST_F(DamageTest, AFileCutShortIsATornTail) {
  disk->open(file, FileSystem::Mode::kWrite)->truncate(7 * kBatch + 100);
  expect_after_restart({range(0, 7)}, 0, 1);
}

TEST_F(DamageTest, AFlippedBitInAPayloadIsCorruption) {
  disk->flip_bit(file, 4 * kBatch + 1000);
  expect_after_restart({range(0, 4), range(5, 10)}, 1, 0);
}

TEST_F(DamageTest, AFlippedBitInALengthDoesNotHideWhatFollows) {
  disk->flip_bit(file, 4 * kBatch + 10);
  expect_after_restart({range(0, 4), range(5, 10)}, 1, 0);
}

TEST_F(DamageTest, ALostWriteIsCorruption) {
  disk->zero(file, 0, 2 * kBatch);
  expect_after_restart({range(2, 10)}, 1, 0);
}

TEST_F(DamageTest, AWriteInTheWrongPlaceIsNoRecord) {
  const auto opened = disk->open(file, FileSystem::Mode::kWrite);
  const std::shared_ptr<uint8_t> blocks = allocate_blocks(kBatch);
  std::memcpy(blocks.get(), opened->read(kBatch, kBatch).data(), kBatch);
  opened->write(6 * kBatch, {blocks.get(), kBatch});
  expect_after_restart({range(0, 6), range(7, 10)}, 1, 0);
}

TEST_F(DamageTest, ADamagedTableOnlyCostsAScan) {
  open();
  store.reset();
  disk->flip_bit(disk->find(".table").at(0), 40);
  expect_after_restart({range(0, 10)}, 0, 0);
}

TEST_F(DamageTest, DamageFoundByAReadLeavesWhatIsHeld) {
  disk->flip_bit(file, 4 * kBatch + 1000);
  EXPECT_EQ(read(kBank, 0).size(), 4);
  EXPECT_TRUE(read(kBank, 4).empty());
  EXPECT_EQ(store->held(kBank), (Held{range(0, 4), range(5, 10)}));
  EXPECT_EQ(metric("disk_corrupt_total"), 1);
  append_singly(kBank, 4, 5, kBody);
  expect_entries(kBank, 0, 10, kBody);
}

TEST_F(DamageTest, AFileThatVanishesIsDamage) {
  disk->remove(file);
  EXPECT_TRUE(read(kBank, 0).empty());
  EXPECT_EQ(store->held(kBank), Held{range(1, 10)});
}

TEST_F(DamageTest, DamagedNotesAreLostAndNothingElse) {
  store->set_note("chain", Bytes::copy_of("value"));
  store.reset();
  disk->flip_bit("log/notes", 36);
  expect_after_restart({range(0, 10)}, 0, 0);
  EXPECT_TRUE(store->notes().empty());
}

TEST_F(DamageTest, AFailedSyncIsFinal) {
  std::vector<std::string> failures;
  options.on_failure = [&](const std::string& reason) { failures.push_back(reason); };
  open();
  fail_sync = true;
  EXPECT_EQ(append(kBank, 10, 11, kBody), WriteStatus::kFailed);
  fail_sync = false;
  EXPECT_EQ(append(kBank, 11, 100, kBody), WriteStatus::kFailed);
  EXPECT_EQ(failures.size(), 1);
  EXPECT_EQ(store->held(kBank), Held{range(0, 10)});
  expect_entries(kBank, 0, 10, kBody);
}

TEST_F(DamageTest, WhatAKilledProcessLeftUnsyncedIsSyncedBeforeItIsHeld) {
  fail_sync = true;
  ASSERT_EQ(append(kBank, 10, 11, kBody), WriteStatus::kFailed);
  fail_sync = false;
  open();
  ASSERT_EQ(store->held(kBank), Held{range(0, 11)});
  disk = disk->after_power_cut(0);
  expect_after_restart({range(0, 11)}, 0, 0);
}

TEST_F(StoreTest, AReusedFileDoesNotShowItsOldEntries) {
  // Sixteen files are filled and trimmed. The next 200 batches reuse some of them.
  append(kTiming, 0, 192, 21000);
  // Too large to share a file with them, however they were batched. A file that is still in use may
  // show its trimmed entries again.
  append_singly(kBank, 0, 1, 250'000);
  store->trim(kTiming, Offset{192});
  store->trim(kBank, Offset{1});
  ASSERT_TRUE(mailbox.run_until([&] { return disk->find(".spare").size() >= 15; }));
  append_singly(kBank, 1, 200);
  ASSERT_LT(disk->find(".spare").size(), 15);
  open();
  expect_entries(kBank, 1, 200);
  EXPECT_EQ(metric("disk_corrupt_total") + metric("disk_torn_tails_total"), 0);
  EXPECT_EQ(store->segments(), std::vector{kBank});
}

TEST_F(StoreTest, PowerCutsLoseNothingAcknowledged) {
  constexpr size_t kBody = 9000;
  uint64_t acknowledged = 0;
  for (uint64_t seed = 0; seed < 60; ++seed) {
    const uint64_t begin = acknowledged;
    for (uint64_t offset = begin; offset < begin + 60; ++offset) {
      store->append(kBank, make_entry(offset, kBody), [&](WriteStatus status) {
        EXPECT_EQ(status, WriteStatus::kSynced);
        ++acknowledged;
      });
    }
    ASSERT_TRUE(mailbox.run_until([&] { return acknowledged > begin + seed % 30; }));
    store->trim(kBank, Offset{begin});
    disk = disk->after_power_cut(seed);
    open();
    EXPECT_EQ(metric("disk_corrupt_total"), 0);
    expect_entries(kBank, begin, acknowledged, kBody);
    store->trim(kBank, Offset{begin});
  }
}

TEST(RecordTest, ALaterFormatIsRefusedAndNotTakenForDamage) {
  const auto disk = std::make_shared<sim::MemoryFileSystem>();
  const auto file = disk->open("file", FileSystem::Mode::kWrite);
  Batch batch;
  batch.add({Bytes::copy_of("payload")});
  batch.write_to(*file);
  const Bytes written = file->read(0, kBlockBytes);
  EXPECT_EQ(parse_record(written, 0, 0)->text(), "payload");

  std::vector<uint8_t> later(written.span().begin(), written.span().end());
  later[4] = 2;
  const uint64_t sum = checksum({later.data(), kHeaderBytes - sizeof(uint64_t)});
  std::memcpy(&later[kHeaderBytes - sizeof(sum)], &sum, sizeof(sum));
  EXPECT_THROW((void)parse_record(Bytes(later), 0, 0), Error);
}

}  // namespace
}  // namespace halvard::store
