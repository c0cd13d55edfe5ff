// A reader takes a piece for gone only once every host has said that it lacks it.

#include "storage/pieces/fetcher.hpp"

#include <gtest/gtest.h>

#include "sim/world.hpp"

namespace halvard::pieces {
namespace {

/// Answers each fetch after the same delay.
class AnsweringHost {
 public:
  AnsweringHost(Env& env, Duration delay, bool has_piece) : env_(env), delay_(delay) {
    if (has_piece) parts_.emplace_back();
    env.listen([this](std::unique_ptr<Link> link) {
      link->on_message = std::bind_front(&AnsweringHost::answer, this, link.get());
      links_.push_back(std::move(link));
    });
  }

  Lack lack = Lack::kAbsent;

 private:
  void answer(Link* link, const Message& message) {
    std::ignore = dispatch(message, [&](const Fetch& fetch) {
      answers_.push_back(env_.after(delay_, [this, link, id = fetch.id] {
        link->send(Fetched{id, parts_, lack});
      }));
    });
  }

  Env& env_;
  Duration delay_;
  std::vector<Bytes> parts_;
  std::vector<std::unique_ptr<Link>> links_;
  std::vector<Pending> answers_;
};

TEST(PieceFetcher, AStandInDoesNotWaitForTheHostThatItStandsInFor) {
  for (const char* failed : {"log-0", "log-1"}) {
    sim::World world(1);
    AnsweringHost first(world.add_client("log-0"), {}, true);
    AnsweringHost second(world.add_client("log-1"), {}, true);
    log::Roster roster;
    roster.logs = {"log-0", "log-1"};
    Fetcher fetcher(world.add_client("reader"), roster);
    world.set_paused(failed, true);
    bool found = false;
    const Fetcher::Ticket ticket =
        fetcher.fetch({.fetch = {.name = {"one/bank"}, .ranges = {{0, 1}}},
                       .keepers = {0, 1},
                       .on_parts = [&](const std::vector<Bytes>& /*parts*/) { found = true; },
                       .stood_in_for = failed});
    world.run_for(kLeastPatience - 1ms);
    EXPECT_TRUE(found) << failed;
  }
}

TEST(PieceFetcher, WaitsForAKeeperThatItDoesNotKnowUntilThatIsGivenUp) {
  for (const bool by_archiver : {true, false}) {
    sim::World world(1);
    AnsweringHost keeper(world.add_client("log-0"), {}, false);
    AnsweringHost archiver(world.add_client("archiver-0"), {}, false);
    Fetcher fetcher(world.add_client("reader"), {{"log-0"}, {"archiver-0"}});
    bool gone = false;
    bool given_up = false;
    const Fetcher::Ticket ticket =
        fetcher.fetch({.fetch = {.name = {"one/bank"}, .ranges = {{0, 1}}},
                       .keepers = {0, 1},
                       .on_gone = [&](bool deleted) { gone = !deleted; },
                       .gives_up_unknown = [&] { return given_up; }});
    world.run_for(60s);
    EXPECT_FALSE(gone);
    given_up = !by_archiver;
    if (by_archiver) archiver.lack = Lack::kWrittenOff;
    world.run_for(1s);
    EXPECT_TRUE(gone) << by_archiver;
  }
}

TEST(PieceFetcher, ALateAnswerDoesNotKeepAStandInFromBeingAsked) {
  for (const bool has_piece : {true, false}) {
    sim::World world(1);
    AnsweringHost keeper(world.add_client("log-0"), {}, false);
    AnsweringHost planned(world.add_client("archiver-0"), 150ms, false);
    AnsweringHost stand_in(world.add_client("archiver-1"), {}, has_piece);
    log::Roster roster;
    roster.logs = {"log-0"};
    roster.archivers = {"archiver-0", "archiver-1"};
    roster.keepers["one/bank/stripe-00"] = {"archiver-0"};
    Fetcher fetcher(world.add_client("reader"), roster);
    bool found = false;
    bool gone = false;
    const Fetcher::Ticket ticket =
        fetcher.fetch({.fetch = {.name = {"one/bank"}, .ranges = {{0, 1}}},
                       .keepers = {0},
                       .on_parts = [&](const std::vector<Bytes>& /*parts*/) { found = true; },
                       .on_gone = [&](bool /*deleted*/) { gone = true; }});
    world.run_for(2s);
    EXPECT_EQ(found, has_piece);
    EXPECT_EQ(gone, !has_piece);
  }
}

}  // namespace
}  // namespace halvard::pieces
