// An archive takes over the files of a real log store on its disk.

#include <gmock/gmock.h>

#include "base/planted.hpp"
#include "sim/world.hpp"
#include "storage/archive/neighbour.hpp"
#include "storage/archive/stream_files.hpp"
#include "store/fixture.hpp"

namespace halvard::archive {
namespace {

class TakingOverTest : public store::StoreTest {
 protected:
  using Disk = std::shared_ptr<sim::MemoryFileSystem>;
  /// Eight fill a file.
  static constexpr size_t kPiece = 30'000;
  static constexpr const char* kDirectory = "archive/bank/stripe-00";

  ~TakingOverTest() override { planted_bug = Bug::kNone; }

  static log::Entry piece(uint64_t number) { return store::make_entry(number, kPiece); }
  static std::unique_ptr<StreamFiles> open_archive(
      const Disk& on, const Path& path = kDirectory,
      FileSystem::Mode mode = FileSystem::Mode::kWrite) {
    return std::make_unique<StreamFiles>(on, path, mode, StreamFiles::Limits());
  }

  void save(uint64_t begin, uint64_t end) {
    for (uint64_t number = begin; number < end; ++number) {
      store->share(stripe, Offset{number});
      append_singly(stripe, number, number + 1, kPiece);
    }
  }

  /// What the log's files do not give intact comes as if fetched.
  void take(StreamFiles& into, uint64_t begin, uint64_t end) {
    std::vector<log::Entry> entries;
    Origins origins;
    std::vector<Pending> reads;
    for (Offset number{begin}; number.value < end; ++number) {
      const uint64_t hash = checksum(entries.emplace_back(piece(number.value)).body.span());
      reads.push_back(neighbour.read({.hash = hash}, store->share(stripe, number).value(),
                                     [&origins, number](const auto& found) {
                                       if (found) origins[number] = found->origin;
                                     }));
    }
    world.run_for(1s);
    into.write(entries, origins);
    into.secure();
  }

  void trim_log() {
    store->trim(stripe, Offset::max());
    ASSERT_TRUE(mailbox.run_until([&] { return disk->find("-stripe.journal").empty(); }));
  }

  static bool has(StreamFiles& in, uint64_t begin, uint64_t end) {
    for (uint64_t number = begin; number < end; ++number) {
      const std::vector<log::Entry> read = in.read(Offset{number}, 3 * kPiece);
      if (read.empty() || encode(read.front()) != encode(piece(number))) return false;
    }
    return true;
  }

  uint64_t bytes_in(std::string_view ending) {
    uint64_t sum = 0;
    for (const Path& path : disk->find(ending))
      sum += disk->open(path, FileSystem::Mode::kRead)->size();
    return sum;
  }

  void damage(uint64_t number) {
    const auto [path, position] = disk->locate("-stripe.journal", store::tag_of(number));
    disk->flip_bit(path, position + 1000);
  }

  void delete_all_but(uint64_t begin, uint64_t end) {
    files->rewrite(files->extent_from({}).value(), [=](log::Entry& entry) {
      if (entry.offset.value < begin || entry.offset.value >= end)
        entry = {entry.offset, entry.reach};
    });
  }

  const store::SegmentId stripe{"powder/bank/stripe-00", Epoch{1}};
  sim::World world{1};
  Neighbour neighbour{world.add_client("archiver"), disk, {"log-0", "log"}};
  std::unique_ptr<StreamFiles> files = open_archive(disk);
};

TEST_F(TakingOverTest, ItWritesNoBodyAgainAndKeepsThemAllThroughAPowerCut) {
  for (uint64_t number = 0; number < 30; number += 5) {
    save(number, number + 5);
    take(*files, number, number + 5);
  }
  EXPECT_LT(bytes_in(".entries"), 2 * kPiece);
  EXPECT_EQ(files->bytes(), bytes_in(".entries") + bytes_in(".pieces"));
  trim_log();
  EXPECT_TRUE(has(*files, 0, 30));
  EXPECT_TRUE(has(*open_archive(disk->after_power_cut(0)), 0, 30));
  EXPECT_TRUE(has(*open_archive(disk, kDirectory, FileSystem::Mode::kRead), 0, 30));
}

TEST_F(TakingOverTest, ABadBlockCostsTheNextProcessOnlyItsOwnEntry) {
  save(0, 7);
  take(*files, 0, 7);
  std::vector<log::Entry> written;
  for (uint64_t number = 7; number < 14; ++number) written.push_back(piece(number));
  files->write(written, {});
  files->secure();
  trim_log();
  for (const auto& [ending, number] : {std::pair{".pieces", 3}, std::pair{".entries", 10}}) {
    const auto [path, position] = disk->locate(ending, store::tag_of(number));
    disk->spoil_block(path, position + kPiece / 2);
    EXPECT_FALSE(has(*files, number, number + 1));
  }
  for (const auto mode : {FileSystem::Mode::kRead, FileSystem::Mode::kWrite}) {
    const auto next = open_archive(disk, kDirectory, mode);
    EXPECT_TRUE(has(*next, 0, 3) && has(*next, 4, 10) && has(*next, 11, 14));
    EXPECT_EQ(log::size_of(next->held()), 12);
  }
}

TEST_F(TakingOverTest, ItVouchesForNothingNewInAFileWhoseLinkHasVanished) {
  save(0, 6);
  take(*files, 0, 3);
  disk->remove(disk->find(".pieces").at(0));
  EXPECT_THROW(take(*files, 3, 6), std::system_error);
  EXPECT_FALSE(log::contains(files->held(), Offset{3}));
  take(*files, 3, 6);
  trim_log();
  EXPECT_TRUE(has(*files, 3, 6));
}

TEST_F(TakingOverTest, OneFileThatHasVanishedHasItLookForAllTheOthers) {
  save(0, 30);
  take(*files, 0, 30);
  ASSERT_GT(disk->find(".pieces").size(), 2U);
  for (const Path& path : disk->find(".pieces")) disk->remove(path);
  EXPECT_FALSE(has(*files, 0, 1));
  EXPECT_THAT(files->held(), testing::IsEmpty());
}

TEST_F(TakingOverTest, AChunkThatWasGivenUpGoesOnceItsEntriesAreHeldAgain) {
  save(0, 4);
  take(*files, 0, 4);
  files = open_archive(disk);
  const std::vector<Path> old = disk->find(".entries");
  disk->remove(disk->find(".pieces").at(0));
  EXPECT_FALSE(has(*files, 0, 1));
  files->replace(std::vector{piece(0), piece(1)});
  EXPECT_THAT(disk->find(".entries"), testing::Contains(old.at(0)));
  files->replace(std::vector{piece(2), piece(3)});
  EXPECT_THAT(disk->find(".entries"), testing::Not(testing::Contains(old.at(0))));
  EXPECT_EQ(files->bytes(), bytes_in(".entries"));
}

TEST_F(TakingOverTest, APieceThatIsDamagedInTheLogIsWrittenAfresh) {
  save(0, 16);
  damage(3);
  take(*files, 0, 8);
  EXPECT_TRUE(has(*files, 0, 8));
  planted_bug = Bug::kTakenOverUnread;
  damage(11);
  take(*files, 8, 16);
  EXPECT_FALSE(has(*files, 8, 16));
}

TEST_F(TakingOverTest, AnEntryThatCameByALinkIsTakenOverOnlyIfTheLogsFileHasIt) {
  save(0, 4);
  const std::vector entries{piece(0), piece(1), piece(2), piece(3)};
  Leads leads{.directory = "log"};
  for (const log::Entry& entry : entries)
    leads.unread[entry.offset] = store->share(stripe, entry.offset).value();
  const store::Whereabouts second = leads.unread[Offset{1}];
  disk->flip_bit("log" / Path(store::file_of(second).name()), second.position + kPiece / 2);
  leads.unread[Offset{2}] = leads.unread[Offset{3}];
  const Origins origins = origins_of(entries, leads, *disk);
  EXPECT_THAT(origins, testing::ElementsAre(testing::Key(Offset{0}), testing::Key(Offset{3})));
  const auto files = open_archive(disk);
  files->write(entries, origins);
  files->secure();
  trim_log();
  EXPECT_TRUE(has(*files, 0, 4));
}

TEST_F(TakingOverTest, ARewritingMayPutAnotherBodyInThePlaceOfOne) {
  save(0, 4);
  const auto files = open_archive(disk);
  take(*files, 0, 4);
  const Bytes other = Bytes::copy_of("expired");
  files->rewrite(files->extent_from({}).value(), [&](log::Entry& entry) {
    if (entry.offset == Offset{3}) entry.body = other;
  });
  EXPECT_TRUE(has(*files, 0, 3));
  EXPECT_TRUE(files->read(Offset{3}, 1).at(0).body == other);
}

TEST_F(TakingOverTest, TwoArchivesNeverShareAFile) {
  const auto second = open_archive(disk, "second/bank/stripe-00");
  for (const uint64_t first : {0U, 8U}) {
    save(first, first + 8);
    take(*files, first, first + 8);
    take(*second, first, first + 8);
    damage(first + 3);
    EXPECT_FALSE(has(*files, first, first + 8));
    EXPECT_EQ(has(*second, first, first + 8), planted_bug == Bug::kNone);
    planted_bug = Bug::kTakenOverTwice;
  }
}

TEST_F(TakingOverTest, DamageCostsOnePieceAndHoldsUpNoDeletion) {
  save(0, 8);
  take(*files, 0, 8);
  damage(3);
  files = open_archive(disk);
  EXPECT_EQ(files->held(), (log::Ranges{store::range(0, 3), store::range(4, 8)}));
  files->replace(std::vector{piece(3)});
  delete_all_but(2, 6);
  EXPECT_TRUE(has(*open_archive(disk), 2, 6));
}

TEST_F(TakingOverTest, ItDoesNotVouchForAFileThatIsShortOrMissing) {
  save(0, 20);
  take(*files, 0, 20);
  trim_log();
  const std::vector<Path> taken = disk->find(".pieces");
  disk->open(taken.at(0), FileSystem::Mode::kWrite)->truncate(5 * kPiece);
  disk->remove(taken.at(1));
  EXPECT_EQ(open_archive(disk)->held(), (log::Ranges{store::range(0, 4), store::range(16, 20)}));
}

TEST_F(TakingOverTest, ADeletionFreesTheBodiesAndLeavesTheLogsFileAlone) {
  save(0, 6);
  take(*files, 0, 6);
  delete_all_but(0, 2);
  EXPECT_LT(bytes_in(".pieces"), 3 * kPiece);
  expect_entries(stripe, 0, 6, kPiece);
  EXPECT_TRUE(has(*open_archive(disk->after_power_cut(0)), 0, 2));
  delete_all_but(0, 0);
  save(6, 8);
  take(*files, 6, 8);
  EXPECT_EQ(bytes_in(".pieces"), 0);
  EXPECT_TRUE(has(*files, 6, 8));
}

TEST_F(TakingOverTest, ABackupHasWhatIsKeptWhicheverFilesItCopiedBeforeADeletion) {
  save(0, 10);
  take(*files, 0, 10);
  const Disk before = disk->after_power_cut(0);
  delete_all_but(3, 6);
  const std::array kinds{".entries", ".pieces", ".table"};
  for (size_t early = 0; early < 1U << kinds.size(); ++early) {
    const auto backup = std::make_shared<sim::MemoryFileSystem>();
    for (size_t kind = 0; kind < kinds.size(); ++kind) {
      const Disk& from = (early >> kind & 1U) != 0 ? before : disk;
      for (const Path& path : from->find(kinds.at(kind))) backup->copy_from(*from, path);
    }
    EXPECT_TRUE(has(*open_archive(backup, kDirectory, FileSystem::Mode::kRead), 3, 6)) << early;
    EXPECT_TRUE(has(*open_archive(backup), 3, 6)) << early;
  }
}

TEST_F(TakingOverTest, AChunkShrinksAsItsBodiesGoAndNeverHasTheSameSizeTwice) {
  for (uint64_t number = 0; number < 8; ++number) {
    save(number, number + 1);
    take(*files, number, number + 1);
  }
  std::set<uint64_t> sizes{bytes_in(".entries")};
  for (uint64_t first = 1; first <= 8; ++first) {
    delete_all_but(first, 8);
    EXPECT_TRUE(sizes.insert(bytes_in(".entries")).second);
    EXPECT_TRUE(has(*open_archive(disk->after_power_cut(0)), first, 8));
  }
  EXPECT_LT(files->bytes(), 2 * store::kBlockBytes);
}

TEST_F(TakingOverTest, WhatTheLogWroteAfterARestartIsCutOffOnceTheLogHasLetGo) {
  save(0, 2);
  take(*files, 0, 2);
  files = open_archive(disk);
  save(2, 8);
  take(*files, 2, 8);
  files->cut_tails();
  expect_entries(stripe, 0, 8, kPiece);
  trim_log();
  files->cut_tails();
  EXPECT_LT(bytes_in(".pieces"), 3 * kPiece);
  EXPECT_TRUE(has(*files, 0, 8));
}

TEST_F(TakingOverTest, WhatIsSetAsideTakesItsBodiesAlong) {
  save(0, 12);
  take(*files, 0, 12);
  files->set_aside(Offset{4}, Pulse::max(), "aside/bank/stripe-00");
  trim_log();
  EXPECT_EQ(files->end(), Offset{4});
  EXPECT_TRUE(has(*files, 0, 4));
  EXPECT_TRUE(has(*open_archive(disk, "aside/bank/stripe-00"), 0, 12));
}

}  // namespace
}  // namespace halvard::archive
