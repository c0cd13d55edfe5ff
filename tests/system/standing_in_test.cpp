// What slow nodes, slow parents and a shortage of cores cost.

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "formats/tree_messages.hpp"
#include "storage/pieces/messages.hpp"
#include "system/cluster.hpp"

namespace halvard::system {
namespace {

using testing::IsEmpty;

class WithoutMergers : public testing::Test {
 protected:
  void SetUp() override {
    spdlog::set_level(spdlog::level::off);
    ASSERT_TRUE(cluster.start());
    cluster.command({.kind = Command::Kind::kStartRun});
    world.run_for(1s);
  }

  void TearDown() override {
    world.heal();
    EXPECT_TRUE(cluster.finish(30s));
    EXPECT_THAT(cluster.verdict(), IsEmpty());
  }

  /// Runs, and returns the longest wait for a frame meanwhile, in seconds.
  double longest_wait(Duration length) {
    const size_t before = cluster.arrivals().size();
    world.run_for(length);
    EXPECT_GE(cluster.arrivals().size() - before, length / 100ms - 1);
    Duration longest{};
    for (const auto& [at, frame] : std::span(cluster.arrivals()).subspan(before)) {
      longest = std::max(longest, at - cluster.closed_at(frame.window));
    }
    return to_seconds(longest);
  }

  Cluster cluster{seeds_with(true, 1).front(), size_t{60} * 9,
                  [](Instrument& flat) { flat.processes.mergers = 0; }};
  sim::World& world = cluster.world();
};

TEST_F(WithoutMergers, ASlowNodeCostsOneHedgeIsNamedAndReplaysNothing) {
  world.set_slow("sim/node-01", 80ms);
  EXPECT_LE(longest_wait(500ms), 0.06);
  EXPECT_LE(longest_wait(2s), 0.025);
  const std::vector<Report> late = world.find<Role>(cluster.leader().value())->report().parts;
  EXPECT_THAT(late, testing::AllOf(testing::Not(IsEmpty()),
                                   testing::Each(testing::Field(&Report::name, "sim/node-01"))));
  world.heal();
  EXPECT_LE(longest_wait(5s), 0.025);
  EXPECT_THAT(cluster.tree_problems(), IsEmpty());
  EXPECT_EQ(cluster.metric("node", "replayed_windows_total"), 0);
}

TEST_F(WithoutMergers, ASecondNodeThatFailsCostsOneMoreHedge) {
  world.set_paused("sim/node-00", true);
  EXPECT_LE(longest_wait(1s), 0.06);
  world.set_paused("sim/node-00", false);
  world.run_for(300ms);
  world.set_paused("sim/node-01", true);
  EXPECT_LE(longest_wait(2s), 0.06);
}

TEST_F(WithoutMergers, AWorkerThatLivesOnlyForMomentsHasItsSharesAdopted) {
  const auto kept_by_sibling = [&] {
    return world.find<Role>("sim/worker-003")->report().metrics["shares_kept"];
  };
  const double before = kept_by_sibling();
  for (int life = 0; life < 4; ++life) {
    world.restart("sim/worker-002");
    world.run_for(300ms);
    world.kill("sim/worker-002");
    world.run_for(1500ms);
  }
  EXPECT_GT(kept_by_sibling(), before);
}

TEST_F(WithoutMergers, AShortageOfCoresAddsLittleWork) {
  const double before = cluster.metric("node", "stand_in_tasks_total");
  for (const char* role : {"node", "worker"}) {
    for (const Address& process : cluster.processes().at(role)) world.set_slow(process, 60ms);
  }
  world.run_for(7s);
  // A tenth of the tasks: each window has seven.
  EXPECT_LE(cluster.metric("node", "stand_in_tasks_total") - before, 49);
}

TEST_F(WithoutMergers, SlowWorkersNeverSlowIngest) {
  const auto acknowledged_in = [&](Duration length) {
    const auto sum = [&](const std::string& metric) {
      double total = 0;
      for (const Address& ingest : cluster.processes().at("ingest")) {
        for (Report& source : world.find<Role>(ingest)->report().parts)
          total += source.metrics[metric];
      }
      return total;
    };
    const double count = sum("source_acknowledgements_total");
    const double seconds = sum("source_acknowledgement_seconds_total");
    world.run_for(length);
    return std::pair(sum("source_acknowledgements_total") - count,
                     sum("source_acknowledgement_seconds_total") - seconds);
  };
  const auto [usual_count, usual_seconds] = acknowledged_in(3s);
  for (const char* role : {"node", "worker"}) {
    for (const Address& process : cluster.processes().at(role)) world.set_paused(process, true);
  }
  const auto [count, seconds] = acknowledged_in(3s);
  ASSERT_GT(usual_count, 0);
  EXPECT_GE(count, 0.95 * usual_count);
  EXPECT_LE(seconds, 1.1 * usual_seconds);
}

TEST_F(WithoutMergers, MostPiecesThatAreOnNoShelfAreFetchedBeforeTheirWindowCloses) {
  world.set_shelf_bytes(0);
  const Instant closed = cluster.closed_at(cluster.arrivals().back().second.window);
  const auto since_close = std::make_shared<std::vector<Duration>>();
  for (const Address& node : cluster.processes().at("node")) {
    world.tamper(node, [this, closed, since_close](const Message& message) {
      if (message.type != pieces::Fetch::kType) return;
      since_close->push_back((world.now() - closed) % cluster.instrument().window_period());
    });
  }
  world.run_for(5s);
  // Each of a window's six pulses is fetched before the next has ended, so only the last is late.
  std::array<size_t, 6> by_pulse{};
  for (const Duration one : *since_close)
    ++by_pulse.at(one * by_pulse.size() / cluster.instrument().window_period());
  EXPECT_LT(std::ranges::max(by_pulse), since_close->size() / 4);
}

/// Subscribes to shares that no root asks for, and checks that their windows come in order.
struct Parent {
  static constexpr Share kShare{16};

  Parent(Env& env, SourceIndex source, Pulse from) : link(env.dial("sim/node-00")), next(from) {
    link->on_close = [](const std::string& reason) { ADD_FAILURE() << reason; };
    link->on_message = [this](const Message& message) {
      EXPECT_TRUE(dispatch(message, [&](const tree::Delta& delta) {
        EXPECT_EQ(std::exchange(next, delta.end), delta.begin);
        folded_ns.push_back(delta.stamps.folded_ns);
      }));
    };
    link->send(tree::Subscribe{{source, kShare.value + 1, {kShare}}, {from}});
  }

  std::unique_ptr<Link> link;
  Pulse next;
  /// Two deltas with the same stamp come from one fold.
  std::vector<int64_t> folded_ns;
};

TEST_F(WithoutMergers, ParentsShareAFoldAndOneThatDoesNotReadHoldsUpNoOther) {
  world.tamper("sim/node-00", [](Message& message) {
    std::ignore = dispatch(Message(message), [&](tree::Delta delta) {
      if (delta.shares.front() != Parent::kShare) return;
      delta.counts.histograms = {{.bins = Bytes::copy_of(std::string(size_t{512} << 10, 'x'))}};
      message.body = encode(delta);
    });
  });
  Env& env = world.add_client("parents");
  const SourceIndex source = cluster.instrument().find_source("left").value();
  const Pulse from = cluster.arrivals().back().second.window.end;
  const Parent first(env, source, from);
  world.run_for(500ms);
  const Parent second(env, source, from);
  world.run_for(500ms);
  EXPECT_EQ(second.folded_ns, first.folded_ns);

  second.link->set_reading(false);
  world.run_for(3s);
  EXPECT_GE(first.folded_ns.size(), 39);
  second.link->set_reading(true);
  world.run_for(1s);
  EXPECT_EQ(second.next, first.next);
  EXPECT_NE(second.folded_ns, first.folded_ns) << "it never fell behind the deltas that are kept";
  EXPECT_EQ(second.folded_ns.back(), first.folded_ns.back());
}

}  // namespace
}  // namespace halvard::system
