// A node with more shares than its workers take at once.

#include <gtest/gtest.h>

#include "pipeline/tree/outbox.hpp"
#include "pipeline/tree/worker_group.hpp"
#include "sim/world.hpp"

namespace halvard::tree {
namespace {

class ManyShares : public testing::Test {
 protected:
  static constexpr uint32_t kShares = 1000;

  /// Returns the node's end of a new link, whose other end gives each message to `take`.
  std::unique_ptr<Link> connect(const std::function<void(Link&, const Message&)>& take) {
    const Address name = fmt::format("peer-{}", peers_.size());
    world_.add_client(name).listen([this, take](std::unique_ptr<Link> link) {
      link->on_message = [take, &link = *link](const Message& message) { take(link, message); };
      peers_.push_back(std::move(link));
    });
    std::unique_ptr<Link> link = env_.dial(name);
    world_.run_for(10ms);
    return link;
  }

  sim::World world_{1};
  Env& env_ = world_.add_client("node");
  std::vector<std::unique_ptr<Link>> peers_;
};

TEST_F(ManyShares, EachIsFoldedOnceByItsOwnWorker) {
  const Instrument instrument;
  Context context(env_, instrument, {.logs = {"log-0", "log-1", "log-2"}});
  Replayer replayer(context);
  WorkerGroup group(env_, replayer, true, [] {});
  std::vector<uint32_t> folds(2);
  for (uint32_t index = 0; index < folds.size(); ++index) {
    group.enlist(index, connect([&folds, index](Link& link, const Message& message) {
                   std::ignore = dispatch(message, [&](const worker::Task& task) {
                     ++folds[index];
                     link.send(worker::Result{task.id});
                   });
                 }));
  }
  const auto settings = std::make_shared<Settings>();
  std::vector<WorkerGroup::Ticket> tickets;
  uint32_t done = 0;
  for (uint32_t share = 0; share < kShares; ++share) {
    tickets.push_back(group.submit({worker::Task{}, settings, share < 900 ? 0U : 1U,
                                    [&](const auto& /*result*/) { ++done; }}));
  }
  world_.run_for(1s);
  EXPECT_EQ(done, kShares);
  EXPECT_EQ(folds, (std::vector<uint32_t>{900, 100}));
}

TEST_F(ManyShares, ThoseThatAreLateStillTravelTogether) {
  size_t deltas = 0;
  size_t shares = 0;
  const std::unique_ptr<Link> parent = connect([&](Link& /*link*/, const Message& message) {
    EXPECT_TRUE(dispatch(message, [&](const Delta& delta) {
      ++deltas;
      shares += delta.shares.size();
    }));
  });
  Outbox outbox(env_, *parent, {ShareSet::all(1, kShares), std::vector(kShares, Pulse{0})}, 30ms,
                [] { ADD_FAILURE(); });
  const Instant available_at = world_.now();
  for (Share share; share.value < kShares; ++share) {
    outbox.add({Pulse{0}, Pulse{6}, {share}}, available_at);
    world_.run_for(100us);
  }
  world_.run_for(1ms);
  EXPECT_EQ(shares, kShares);
  EXPECT_LE(deltas, 10);
}

}  // namespace
}  // namespace halvard::tree
