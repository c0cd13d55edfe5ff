#include "storage/pieces/sender.hpp"

#include <gtest/gtest.h>

#include "compute/events/blocks.hpp"
#include "log/log_nodes.hpp"
#include "runtime/durations.hpp"
#include "storage/pieces/receipts.hpp"

namespace halvard::pieces {
namespace {

constexpr const char* kStream = "sim/bank";
constexpr Duration kPulse = 16'667us;
/// What a piece takes here when nothing is wrong, at most.
constexpr Duration kPrompt = 12ms;
/// One wait of the hedge, and the piece's second journey, for which a link may have to be made.
constexpr Duration kHedged = kLeastPatience + 4 * kPrompt;

using Counts = std::map<Address, size_t>;

/// A source of one stripe at 60 Hz, whose keepers are the first three of eight log nodes.
class PieceSender : public testing::Test {
 protected:
  struct Played {
    std::vector<Duration> waits;
    /// Pieces that the source sent, duplicates included.
    size_t sent = 0;
    /// How many of those it asked their relays to pass on to each host.
    Counts passed_to;
    /// The copies that each host passed on, and the receipts that it gave.
    Counts passed_by;
    Counts receipts;

    size_t duplicates() const { return sent - waits.size(); }
    Duration longest() const { return std::ranges::max(waits); }
    auto late() const {
      return std::ranges::count_if(waits, [](Duration wait) { return wait > kPrompt; });
    }
  };

  PieceSender() {
    world.set_latency(1ms, 1200us);
    world.tamper("source", [this](const Message& message) {
      std::ignore = dispatch(message, [&](const Put& put) {
        ++played.sent;
        for (const Address& host : put.others) ++played.passed_to[host];
      });
    });
    for (const Address& host : logs.roster().logs) {
      world.tamper(host, [this, host](const Message& message) {
        if (message.type == Put::kType) ++played.passed_by[host];
        if (message.type == Receipt::kType) ++played.receipts[host];
      });
    }
    play(30);
  }

  /// Sends so many batches, and waits until all are stored.
  Played play(size_t batches) {
    played = {};
    for (size_t batch = 0; batch < batches; ++batch) {
      EXPECT_TRUE(world.run_until([&] { return sender.has_room(); }, 10s));
      offered_at[++sequence] = world.now();
      sender.offer(sequence, blocks);
      world.run_for(kPulse);
    }
    EXPECT_TRUE(world.run_until([&] { return offered_at.empty(); }, 30s));
    return played;
  }

  void note_stored() {
    std::erase_if(offered_at, [this](const auto& item) {
      if (sender.progress(item.first) != Sender::Progress::kStored) return false;
      played.waits.push_back(world.now() - item.second);
      return true;
    });
  }

  sim::World world{1};
  Env& archiver = world.add_client("archiver-0");
  sim::LogNodes logs{world, 8, {"archiver-0"}, [](log::Roster& roster) {
                       const std::vector keepers(roster.logs.begin(),
                                                 roster.logs.begin() + kCopies);
                       roster.layouts[kStream] = {1, {{Share{}, keepers}}, roster.logs, 1};
                       roster.keepers["sim/bank/stripe-00"] = roster.archivers;
                       roster.keepers["sim/bank/stripe-01"] = roster.archivers;
                     }};
  const Bytes blocks = events::pack(std::vector<uint32_t>(2000, 1), std::vector<int32_t>(2000, 5));
  uint64_t sequence = 0;
  std::map<uint64_t, Instant> offered_at;
  Played played;
  Sender sender{world.add_client("source"), kStream, 7, logs.roster().layouts.at(kStream),
                [this] { note_stored(); }};
};

TEST_F(PieceSender, APieceGoesOnceAndOnlyToItsKeepers) {
  const Played all = play(120);
  EXPECT_EQ(all.late(), 0);
  EXPECT_EQ(all.passed_by, (Counts{{"log-0", 240}}));
  EXPECT_EQ(all.receipts, (Counts{{"log-0", 120}, {"log-1", 120}, {"log-2", 120}}));
}

TEST_F(PieceSender, ASilentRelayCostsOneWaitAndIsThenSentNothing) {
  world.set_paused("log-0", true);
  const Played onset = play(12);
  EXPECT_GE(onset.duplicates(), 1U);
  EXPECT_LE(onset.late(), 2);
  EXPECT_LT(onset.longest(), kHedged);

  Played rest = play(108);
  EXPECT_EQ(rest.late(), 0);
  EXPECT_EQ(rest.duplicates(), 0U);
  EXPECT_EQ(rest.passed_to["log-0"], 0U);
  EXPECT_EQ(rest.passed_by, (Counts{{"log-1", 216}})) << "each piece still has three copies";

  world.set_paused("log-0", false);
  EXPECT_EQ(play(6).late(), 0);
  EXPECT_EQ(play(60).passed_to, (Counts{{"log-0", 60}, {"log-2", 60}}));
}

TEST_F(PieceSender, AKeeperWhosePiecesWereLostGetsItsCopiesAgain) {
  world.kill("log-2", true);
  EXPECT_EQ(play(60).late(), 0);
  world.restart("log-2");
  EXPECT_EQ(play(120).late(), 0);
  EXPECT_EQ(play(60).receipts["log-2"], 60U);
}

TEST_F(PieceSender, ABatchThatOutwaitsTheHostsOfItsPiecesGoesInline) {
  play(1);
  world.run_for(20s);
  ASSERT_EQ(sender.progress(1), Sender::Progress::kStored);
  world.kill("log-1");
  world.run_for(5s);
  EXPECT_EQ(sender.progress(1), Sender::Progress::kInline);
}

TEST_F(PieceSender, ADeadLinkToAHostBehindTheRelayCostsABacklogOneWait) {
  world.kill("log-1", true);
  world.restart("log-1");
  played = {};
  while (sender.has_room()) {
    offered_at[++sequence] = world.now();
    sender.offer(sequence, blocks, SIZE_MAX);
  }
  ASSERT_EQ(played.passed_to, (Counts{{"log-1", offered_at.size()}}));
  world.run_for(2 * kHedged);
  EXPECT_EQ(offered_at.size(), 0U);
}

TEST_F(PieceSender, DuplicatesThatAreStoredAtOnceDoNotUseUpTheBudget) {
  world.cut("log-0", "log-1");
  played = {};
  while (sender.has_room()) {
    offered_at[++sequence] = world.now();
    sender.offer(sequence, blocks, SIZE_MAX);
  }
  ASSERT_EQ(played.passed_to, (Counts{{"log-1", offered_at.size()}}));
  world.run_for(4 * kHedged);
  EXPECT_EQ(offered_at.size(), 0U);
}

TEST_F(PieceSender, PiecesLostWithTheirLinksGoAgainAsSoonAsAHostIsBack) {
  Layout three = logs.roster().layouts.at(kStream);
  three.hosts.resize(kCopies);
  sender.set_layout(three);
  for (const char* host : {"log-0", "log-1"}) world.set_paused(host, true);
  while (sender.has_room()) {
    offered_at[++sequence] = world.now();
    sender.offer(sequence, blocks);
  }
  const size_t lost = offered_at.size();
  world.run_for(500ms);
  for (const char* host : {"log-0", "log-1"}) world.kill(host, true);
  world.run_for(300ms);
  for (const char* host : {"log-0", "log-1"}) world.restart(host);
  ASSERT_TRUE(world.run_until([&] { return offered_at.size() < lost; }, 2 * Links::kAliveInterval));
  world.run_for(kHedged);
  EXPECT_EQ(offered_at.size(), 0U);
}

TEST_F(PieceSender, ReceiptsOfHostsThatTheLayoutNoLongerCountsAreNotUsed) {
  sender.offer(++sequence, blocks);
  ASSERT_TRUE(
      world.run_until([&] { return sender.progress(sequence) == Sender::Progress::kStored; }, 1s));
  Layout grown = logs.roster().layouts.at(kStream);
  grown.hosts = {"log-0", "log-3", "log-4"};
  grown.stripes = {{Share{0}, {"log-0", "log-3", "log-4"}}};
  sender.set_layout(grown);
  EXPECT_EQ(sender.progress(sequence), Sender::Progress::kInline);
  sender.forget_through(sequence);
  EXPECT_EQ(play(10).receipts, (Counts{{"log-0", 10}, {"log-3", 10}, {"log-4", 10}}));
}

TEST_F(PieceSender, ItsTroubleTellsAFullDiskFromSilence) {
  Layout three = logs.roster().layouts.at(kStream);
  three.hosts.resize(kCopies);
  sender.set_layout(three);
  logs.disk(1).space = store::Space::kFull;
  world.set_paused("log-2", true);
  sender.offer(++sequence, blocks);
  ASSERT_TRUE(world.run_until([&] { return !sender.trouble().empty(); }, 5s));
  EXPECT_EQ(sender.trouble(),
            "Events are saved once two log nodes have them, and log-1 refused them, as for a full "
            "disk, and log-2 did not answer.");
}

TEST_F(PieceSender, ASlowKeeperIsNeverWaitedForAndStillGetsItsCopies) {
  world.set_slow("log-0", 25ms);
  play(30);
  Played all = play(600);
  EXPECT_EQ(all.late(), 0);
  EXPECT_EQ(all.passed_to["log-0"], 600U);
}

TEST_F(PieceSender, TwoSlowKeepersDoNotBecomeWhatIsUsual) {
  Layout layout = logs.roster().layouts.at(kStream);
  layout.shares = 2;
  layout.stripes.push_back({Share{1}, {"log-3", "log-4", "log-5"}});
  sender.set_layout(layout);
  for (const char* host : {"log-1", "log-2"}) world.set_slow(host, 30ms);
  play(60);
  Played all = play(300);
  EXPECT_EQ(all.late(), 0);
  EXPECT_GT(all.passed_to["log-1"] + all.passed_to["log-2"], 0U) << "they still get last copies";
}

TEST_F(PieceSender, SlowKeepersThatFoldGetEveryPieceAndASilentOneNone) {
  Layout layout = logs.roster().layouts.at(kStream);
  layout.shares = 3;
  layout.stripes.push_back({Share{2}, {"log-3", "log-4", "log-5"}});
  layout.folding = {{Share{0}, "log-1"}, {Share{1}, "log-2"}, {Share{2}, "log-3"}};
  sender.set_layout(layout);
  for (const char* host : {"log-1", "log-2"}) world.set_slow(host, 30ms);
  play(60);
  world.run_for(100ms);
  EXPECT_EQ(play(300).late(), 0);
  world.run_for(100ms);
  EXPECT_EQ(played.receipts["log-1"], 300U);
  EXPECT_EQ(played.receipts["log-2"], 300U);

  world.set_paused("log-2", true);
  play(30);
  size_t copies = 0;
  for (const auto& [host, count] : play(60).passed_by) copies += count;
  EXPECT_EQ(copies, 60 * layout.stripes.size() * (kCopies - 1));
}

/// Each batch takes a spare stripe too, and all is folded beside `log-2`.
class HotPieceSender : public PieceSender {
 protected:
  void spread(std::vector<uint64_t> racks) {
    Layout layout = logs.roster().layouts.at(kStream);
    layout.stripes.push_back({Share{1}, {"log-3", "log-4", "log-5"}});
    layout.most_piece_bytes = 1;
    layout.folding = {{Share{0}, "log-2"}};
    layout.racks = std::move(racks);
    sender.set_layout(layout);
    play(60);
    world.run_for(100ms);
    EXPECT_EQ(play(100).late(), 0);
    world.run_for(100ms);
  }
};

TEST_F(HotPieceSender, TheFoldingHostTakesTheThirdKeepersPlaceHoweverTheOthersRank) {
  world.set_slow("log-3", 25ms);
  spread({});
  EXPECT_EQ(
      played.receipts,
      (Counts{{"log-0", 100}, {"log-1", 100}, {"log-2", 200}, {"log-3", 100}, {"log-4", 100}}));
}

TEST_F(HotPieceSender, AFoldingHostInAKeepersRackGetsAFourthCopy) {
  spread({0, 1, 2, 2, 0, 1, 0, 1});
  EXPECT_EQ(played.receipts["log-2"], 200U);
  EXPECT_EQ(played.receipts["log-5"], 100U);
}

TEST_F(PieceSender, ASpareStandsInForOneOfTwoSilentKeepers) {
  for (const char* host : {"log-1", "log-2"}) world.set_paused(host, true);
  EXPECT_LT(play(12).longest(), kHedged);
  const Played rest = play(108);
  EXPECT_EQ(rest.late(), 0);
  EXPECT_EQ(rest.duplicates(), 0U);
}

TEST_F(PieceSender, ASpareIsInTheRackOfTheKeeperThatItStandsInFor) {
  Layout layout = logs.roster().layouts.at(kStream);
  layout.racks = {0, 1, 2, 0, 0, 0, 1, 2};
  sender.set_layout(layout);
  world.kill("log-2");
  play(12);
  EXPECT_EQ(play(60).receipts, (Counts{{"log-0", 60}, {"log-1", 60}, {"log-7", 60}}));

  world.set_paused("log-1", true);
  play(60);
  const Played both = play(60);
  EXPECT_EQ(both.receipts, (Counts{{"log-0", 60}, {"log-6", 60}, {"log-7", 60}}));
  EXPECT_EQ(both.late(), 0);

  // With two racks away, the third has no say.
  world.kill("log-6");
  world.kill("log-7");
  sender.offer(++sequence, blocks);
  EXPECT_FALSE(
      world.run_until([&] { return sender.progress(sequence) == Sender::Progress::kStored; }, 5s));
  EXPECT_EQ(sender.progress(sequence), Sender::Progress::kInline);
}

TEST_F(PieceSender, OneRackOfTwoTakesAllCopiesWhileTheOtherIsAway) {
  Layout layout = logs.roster().layouts.at(kStream);
  layout.racks = {0, 1, 1, 0, 0, 0, 1, 1};
  sender.set_layout(layout);
  for (const char* host : {"log-1", "log-2", "log-6", "log-7"}) world.kill(host);
  play(12);
  EXPECT_EQ(play(60).receipts.size(), kCopies);
}

TEST_F(PieceSender, APieceLeavesARackThatIsSplitOffFromTheOthers) {
  log::Roster roster = logs.roster();
  roster.racks = {0, 1, 2, 0, 0, 0, 0, 0};
  Layout layout = roster.layouts.at(kStream);
  layout.racks = roster.racks;
  sender.set_layout(layout);
  for (const char* inside : {"log-0", "log-3", "log-4", "log-5", "log-6", "log-7"}) {
    for (const char* outside : {"log-1", "log-2"}) {
      world.cut(inside, outside);
      world.cut(outside, inside);
    }
  }
  const uint64_t before = sequence;
  EXPECT_LT(play(600).longest(), kHedged);
  for (uint64_t batch = before + 1; batch <= sequence; ++batch) {
    Manifest manifest = sender.manifest(batch);
    ASSERT_TRUE(list(manifest, kStream, {7, batch}, roster));
    ASSERT_TRUE(std::ranges::any_of(manifest.pieces[0].copies, [](const Copy& copy) {
      return copy.signature != 0 && (copy.host == "log-1" || copy.host == "log-2");
    }));
  }
}

TEST_F(PieceSender, IngestListsNoPieceOnOneRacksReceipts) {
  log::Roster roster = logs.roster();
  ASSERT_TRUE(list(sender.manifest(1), kStream, {7, 1}, roster));
  roster.racks = {0, 0, 0, 1, 1, 1, 2, 2};
  EXPECT_FALSE(list(sender.manifest(1), kStream, {7, 1}, roster));

  Layout layout = roster.layouts.at(kStream);
  layout.racks = roster.racks;
  sender.set_layout(layout);
  EXPECT_EQ(sender.progress(1), Sender::Progress::kInline);
}

TEST_F(PieceSender, ARelayThatAnswersButPassesNothingOnCostsOneWait) {
  for (const Address& host : logs.roster().logs) world.cut("log-0", host);
  const Played onset = play(12);
  EXPECT_GE(onset.duplicates(), 1U);
  EXPECT_LT(onset.longest(), kHedged);
  EXPECT_EQ(play(600).late(), 0);
}

TEST_F(PieceSender, HostsThatDoNotHearTheSourceAreEachTriedOnce) {
  for (const Address& host : logs.roster().logs) {
    if (host != "log-5") world.cut("source", host);
  }
  EXPECT_GE(play(30).duplicates(), 1U);
  Played rest = play(600);
  EXPECT_LE(rest.duplicates(), 2U);
  EXPECT_EQ(rest.passed_by["log-5"], 1200U);
}

TEST_F(PieceSender, ARelayThatCannotPassAPieceOnSaysSoAndCostsNoWait) {
  for (const Address& host : logs.roster().logs) world.cut("log-0", host);
  world.reset_links("log-0");
  world.run_for(10s);
  // It is the first keeper again for a source that has yet to learn.
  Layout layout = logs.roster().layouts.at(kStream);
  layout.hosts.pop_back();
  sender.set_layout(layout);
  const Played all = play(60);
  EXPECT_EQ(all.duplicates(), 1U);
  EXPECT_LT(all.longest(), kLeastPatience);
}

TEST_F(PieceSender, ARelayWhoseQueueMovesTooSlowlyIsLeft) {
  world.set_bandwidth("log-0", 90.0 * static_cast<double>(blocks.size()));
  EXPECT_LT(play(600).longest(), kHedged + kPulse);
}

TEST_F(PieceSender, ASourcesOwnQueueCausesFewDuplicates) {
  world.set_bandwidth("source", 50.0 * static_cast<double>(blocks.size()));
  const Played all = play(1000);
  EXPECT_GT(all.longest(), 300ms);
  EXPECT_LT(all.duplicates(), 50U);
}

/// The same source, whose pieces have two copies.
class TwoCopySender : public PieceSender {
 protected:
  TwoCopySender() {
    layout.copies = kQuorum;
    layout.folding = {{Share{0}, "log-0"}};
    settle();
  }

  void settle() {
    sender.set_layout(layout);
    play(30);
  }
  /// With the receipts that nobody waits for.
  Counts receipts_of(size_t batches) {
    world.run_for(100ms);
    EXPECT_EQ(play(batches).late(), 0);
    world.run_for(100ms);
    return played.receipts;
  }

  Layout layout = logs.roster().layouts.at(kStream);
};

TEST_F(TwoCopySender, APieceGoesOnlyToItsFirstTwoKeepersAndItsRecordNamesAllThree) {
  EXPECT_EQ(receipts_of(120), (Counts{{"log-0", 120}, {"log-1", 120}}));
  EXPECT_EQ(played.passed_by, (Counts{{"log-0", 120}}));
  const auto listing = list(sender.manifest(sequence), kStream, {7, sequence}, logs.roster());
  ASSERT_TRUE(listing);
  EXPECT_EQ(listing.value_or(Listing()).pieces.at(0).keepers, (std::vector<uint16_t>{0, 1, 2}));
}

TEST_F(TwoCopySender, EitherKeepersPauseCostsOneWaitAndThenNoCopy) {
  for (const auto& [paused, other] : {std::pair{"log-0", "log-1"}, {"log-1", "log-0"}}) {
    SCOPED_TRACE(paused);
    world.set_paused(paused, true);
    const Played onset = play(12);
    EXPECT_GE(onset.duplicates(), 1U);
    EXPECT_LE(onset.late(), 2);
    EXPECT_LT(onset.longest(), kHedged);
    EXPECT_EQ(receipts_of(108), (Counts{{other, 108}, {"log-2", 108}}));
    EXPECT_EQ(played.duplicates(), 0U);

    world.set_paused(paused, false);
    EXPECT_EQ(play(300).late(), 0);
    EXPECT_EQ(receipts_of(60), (Counts{{"log-0", 60}, {"log-1", 60}}));
  }
}

TEST_F(TwoCopySender, PiecesThatFollowALateOneShareItsWait) {
  world.set_latency(5ms, 5ms);
  for (const char* paused : {"log-1", "log-0"}) {
    play(600);
    world.set_paused(paused, true);
    std::vector<Duration> waits = play(12).waits;
    std::ranges::sort(waits, std::greater());
    EXPECT_GT(waits[0], 3 * kPulse) << paused;
    EXPECT_LT(waits[1], waits[0] - kPulse / 2) << paused;
    EXPECT_LT(waits[2], waits[1] - kPulse / 2) << paused;
    world.set_paused(paused, false);
  }
}

TEST_F(TwoCopySender, BothKeepersPauseCostsOneWaitMore) {
  for (const char* host : {"log-0", "log-1"}) world.set_paused(host, true);
  EXPECT_LT(play(12).longest(), 2 * kHedged);
  EXPECT_EQ(receipts_of(108), (Counts{{"log-2", 108}, {"log-3", 108}}));
}

TEST_F(TwoCopySender, ASlowKeeperIsNotWaitedForAndStillGetsItsCopies) {
  for (const char* slow : {"log-0", "log-1"}) {
    world.set_slow(slow, 25ms);
    play(30);
    EXPECT_EQ(receipts_of(600), (Counts{{"log-0", 600}, {"log-1", 600}, {"log-2", 600}})) << slow;
    world.set_slow(slow, 0ms);
    play(300);
    EXPECT_EQ(receipts_of(60), (Counts{{"log-0", 60}, {"log-1", 60}})) << slow;
  }
}

TEST_F(TwoCopySender, ARelayThatPassesNothingOnIsLeft) {
  for (const Address& host : logs.roster().logs) world.cut("log-0", host);
  EXPECT_LT(play(12).longest(), kHedged);
  EXPECT_EQ(play(600).late(), 0);
}

TEST_F(TwoCopySender, HostsThatDoNotHearTheSourceAreLeft) {
  for (const Address& host : logs.roster().logs) {
    if (host != "log-5") world.cut("source", host);
  }
  EXPECT_GE(play(60).duplicates(), 1U);
  EXPECT_LE(play(600).duplicates(), 8U);
}

TEST_F(TwoCopySender, TheThirdKeeperGetsOnlyThePiecesThatItFolds) {
  layout.shares = 3;
  layout.stripes.push_back({Share{2}, {"log-3", "log-4", "log-1"}});
  layout.folding = {{Share{0}, "log-1"}, {Share{1}, "log-2"}, {Share{2}, "log-3"}};
  settle();
  EXPECT_EQ(
      receipts_of(100),
      (Counts{{"log-0", 100}, {"log-1", 100}, {"log-2", 100}, {"log-3", 100}, {"log-4", 100}}));
}

TEST_F(TwoCopySender, AKeepersStandInIsNotInTheOthersRack) {
  layout.racks = {0, 1, 2, 0, 0, 0, 1, 2};
  settle();
  for (const char* host : {"log-1", "log-2"}) world.kill(host);
  play(12);
  const Counts receipts = receipts_of(60);
  EXPECT_EQ(receipts.size(), kQuorum);
  EXPECT_TRUE(receipts.contains("log-6") || receipts.contains("log-7"));
}

TEST_F(TwoCopySender, ASourcesOwnQueueCausesFewThirdCopies) {
  world.set_bandwidth("source", 50.0 * static_cast<double>(blocks.size()));
  Played all = play(1000);
  EXPECT_GT(all.longest(), 300ms);
  size_t copies = 0;
  for (const auto& [host, count] : all.receipts) copies += count;
  EXPECT_LT(copies, 2200U);
}

}  // namespace
}  // namespace halvard::pieces
