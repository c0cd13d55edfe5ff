#include "serve/recount/remote_count.hpp"

#include <gmock/gmock.h>

#include <list>

#include "base/error.hpp"
#include "sim/world.hpp"

namespace halvard::recount {
namespace {

constexpr uint64_t kPieces = 200;

/// Counts each piece that it does not lack as one event, in the bin of its number.
struct ScriptedArchiver {
  ScriptedArchiver(Env& env, std::set<uint64_t> lacked) : lacks(std::move(lacked)) {
    env.listen([this](std::unique_ptr<Link> accepted) {
      Link& link = *links.emplace_back(std::move(accepted));
      link.on_close = [](const std::string& /*reason*/) {};
      link.on_message = [this, &link](const Message& message) {
        EXPECT_TRUE(dispatch(
            message, [](const CountRules& /*rules*/) {},
            [&](const CountRequest& request) { link.send(count(request.list)); }));
      };
    });
  }

  static Sums zero() { return {{Tallies()}, {{std::vector<uint64_t>(kPieces), 0, {Tallies()}}}}; }

  CountReply count(const PieceList& list) const {
    Sums sums = zero();
    std::vector<ListedPiece> uncounted;
    for (const ListedPiece& piece : list.pieces) {
      if (lacks.contains(piece.number.value)) {
        uncounted.push_back(piece);
      } else {
        ++sums.histograms[0].bins[piece.number.value];
      }
    }
    CountReply reply = reply_with(sums, 0);
    reply.uncounted = std::move(uncounted);
    return reply;
  }

  std::set<uint64_t> lacks;
  std::list<std::unique_ptr<Link>> links;
};

TEST(AReply, CarriesPartialSumsExactlyAndIsRefusedIfItDoesNotFit) {
  Sums part{{Tallies()}, {{.tallies = {Tallies()}}}};
  *part.histograms[0].cover(150, 160) = INT32_MAX;
  *part.histograms[0].cover(20, 30) = 3;
  *part.histograms[0].cover(199, 200) = 1;
  Sums expected = ScriptedArchiver::zero();
  std::vector<uint64_t>& bins = expected.histograms[0].bins;
  std::tie(bins[20], bins[150], bins[199]) = std::tuple(3, INT32_MAX, 1);
  Sums sums = ScriptedArchiver::zero();
  ASSERT_TRUE(add_reply(reply_with(part, 0), 0, sums));
  EXPECT_EQ(sums.histograms[0].bins, bins);

  *part.histograms[0].cover(kPieces, kPieces + 1) = 1;
  EXPECT_FALSE(add_reply(reply_with(part, 0), 0, sums));
  EXPECT_EQ(sums.histograms[0].bins, bins);
  ++*part.histograms[0].cover(150, 151);
  EXPECT_THROW(reply_with(part, 0), Error);
}

TEST(ARemoteCount, CountsEachPieceOnceOrHandsItBackWhateverOneArchiverDoes) {
  for (uint64_t seed = 1; seed <= 200; ++seed) {
    sim::World world(seed);
    std::vector<RunningArchiver> archivers;
    std::vector<std::set<uint64_t>> lacks(2);
    for (size_t index = 0; index < lacks.size(); ++index) {
      while (lacks[index].size() < 20) lacks[index].insert(world.below(kPieces));
      archivers.push_back({fmt::format("archiver-{}", index), {{"stripe", {{{0}, {kPieces}}}}}});
      world.add(archivers.back().address, [own = lacks[index]](Env& env) {
        return std::make_shared<ScriptedArchiver>(env, own);
      });
    }
    const uint64_t fault = seed % 4;
    world.after(world.between(0ms, 2ms), [&] {
      if (fault == 1) world.kill("archiver-1");
      if (fault == 2) world.set_paused("archiver-1", true);
      if (fault == 3) world.set_slow("archiver-1", 50ms);
    });
    PieceList list{0, "stripe"};
    for (Offset number; number.value < kPieces; ++number)
      list.pieces.push_back({.number = number, .blocks = 10'000});

    Sums sums = ScriptedArchiver::zero();
    RemoteCount count(world.add_client("recount"), archivers, {}, sums);
    count.add({list});
    ASSERT_TRUE(world.run_until([&] { return count.done(); }, 2 * RemoteCount::kPatience));
    world.run_for(1s);

    std::vector<uint64_t> times = sums.histograms[0].bins;
    for (const PieceList& left : count.take_uncounted()) {
      for (const ListedPiece& piece : left.pieces) {
        const uint64_t number = piece.number.value;
        ++times[number];
        EXPECT_TRUE(lacks[0].contains(number)) << seed;
        EXPECT_TRUE(lacks[1].contains(number) || fault == 1 || fault == 2) << seed;
      }
    }
    ASSERT_THAT(times, testing::Each(1)) << seed;
  }
}

TEST(ARemoteCount, DoesNotWaitForAPausedArchiverWhoseTwinHasEverything) {
  sim::World world(1);
  std::vector<RunningArchiver> archivers;
  for (const char* address : {"archiver-0", "archiver-1"}) {
    archivers.push_back({address, {{"stripe", {{{0}, {kPieces}}}}}});
    world.add(address, [](Env& env) {
      return std::make_shared<ScriptedArchiver>(env, std::set<uint64_t>());
    });
  }
  world.run_for(10ms);
  world.set_paused("archiver-0", true);
  Sums sums = ScriptedArchiver::zero();
  RemoteCount count(world.add_client("recount"), archivers, {}, sums);
  count.add({{0, "stripe", {{.number = {7}, .blocks = 1}}}});
  ASSERT_TRUE(world.run_until([&] { return count.done(); }, 1s));
  world.set_paused("archiver-0", false);
  world.run_for(1s);
  EXPECT_EQ(sums.histograms[0].bins[7], 1);
}

}  // namespace
}  // namespace halvard::recount
