#include "platform/loop.hpp"

#include <gmock/gmock.h>
#include <sys/eventfd.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>

#include <csignal>
#include <thread>

#include "platform/signal_watch.hpp"

namespace halvard::shell {
namespace {

/// A descriptor that is readable from the start, and its watch.
struct Readable {
  explicit Readable(Loop& loop) : watch(loop.poller, counter.get()) {}

  Descriptor counter{::eventfd(1, EFD_NONBLOCK)};
  Poller::Watch watch;
};

/// Returns how many steps that took.
int step_for(Loop& loop, Duration duration) {
  const Pending end = loop.after(duration, [] {});
  int steps = 0;
  for (; end.waiting(); ++steps) loop.step();
  return steps;
}

TEST(Loop, SleepsBesideADescriptorThatNobodyWaitsForAndHearsOfItLater) {
  Loop loop;
  Readable one(loop);
  int calls = 0;
  for (int round = 1; round <= 2; ++round) {
    one.watch.when_readable([&] { ++calls; });
    one.watch.when_writable([&] { ++calls; });
    EXPECT_LT(step_for(loop, 20ms), 20);
    EXPECT_EQ(calls, 2 * round);
  }
}

TEST(Loop, GivesNoEventOfAClosedDescriptorToTheNextWithItsNumber) {
  Loop loop;
  std::array<std::optional<Readable>, 2> both;
  int calls = 0;
  for (size_t own = 0; own < 2; ++own) {
    both.at(own).emplace(loop).watch.when_readable([&, own] {
      ++calls;
      Readable& successor = both.at(1 - own).emplace(loop);
      eventfd_t count = 0;
      ::eventfd_read(successor.counter.get(), &count);
      successor.watch.when_readable([&] { ++calls; });
    });
  }
  step_for(loop, 5ms);
  EXPECT_EQ(calls, 1);
}

TEST(Loop, AnOverdueTimerLetsInWhatCameDuringThePause) {
  Loop loop;
  Readable one(loop);
  std::vector<std::string> order;
  const Pending timer = loop.after(1ms, [&] { order.emplace_back("timer"); });
  std::this_thread::sleep_for(10ms);
  loop.step();
  one.watch.when_readable([&] { order.emplace_back("input"); });
  while (timer.waiting()) loop.step();
  EXPECT_THAT(order, testing::ElementsAre("input", "timer"));
}

TEST(Loop, NeitherItsOwnPostsNorAsiosStarveTheOther) {
  std::function<void()> own;
  std::function<void()> foreign;
  Loop loop;
  std::array<int, 2> calls{};
  own = [&] {
    ++calls[0];
    loop.post(own);
  };
  foreign = [&] {
    ++calls[1];
    boost::asio::post(loop.poller.io(), foreign);
  };
  own();
  foreign();
  for (int step = 0; step < 100; ++step) loop.step();
  EXPECT_THAT(calls, testing::Each(testing::Gt(40)));
}

TEST(Loop, DestroysCallbacksThatOwnTheirWatches) {
  std::weak_ptr<Readable> left;
  {
    Loop loop;
    const auto one = std::make_shared<Readable>(loop);
    one->watch.when_readable([one] {});
    left = one;
  }
  EXPECT_TRUE(left.expired());
}

TEST(SignalWatch, EachWatchHearsOfEachSignalSinceItBegan) {
  std::array<Loop, 2> loops;
  std::array<int, 2> calls{};
  const SignalWatch first(loops[0].poller, SIGUSR1, [&] { ++calls[0]; });
  ASSERT_EQ(std::raise(SIGUSR1), 0);
  const SignalWatch second(loops[1].poller, SIGUSR1, [&] { ++calls[1]; });
  for (int round = 1; round <= 2; ++round) {
    ASSERT_EQ(std::raise(SIGUSR1), 0);
    for (Loop& loop : loops) EXPECT_LT(step_for(loop, 5ms), 20);
    EXPECT_THAT(calls, testing::ElementsAre(round + 1, round));
  }
}

}  // namespace
}  // namespace halvard::shell
