#include <gmock/gmock.h>

#include <thread>

#include "base/error.hpp"
#include "shell/rig.hpp"

namespace halvard::shell {
namespace {

using testing::ElementsAre;

TEST(RealEnv, TimersFireInOrderUnlessCancelled) {
  RealEnv env("test", {});
  std::vector<int> fired;
  std::vector<Pending> timers;
  for (const int delay : {0, 5, 10, 20}) {
    timers.push_back(env.after(delay * 1ms, [&, delay] { fired.push_back(delay); }));
  }
  timers[1].cancel();
  for (int i = 0; i < 1000; ++i) (void)env.after(1ms, [&] { fired.push_back(-1); });
  const Pending never = env.after(Duration::max(), [&] { fired.push_back(-2); });
  EXPECT_TRUE(fired.empty());
  ASSERT_TRUE(env.run_until([&] { return fired.size() == 3; }, kTestPatience));
  EXPECT_THAT(fired, ElementsAre(0, 10, 20));
}

TEST(RealEnv, OffloadedWorkRunsInOrderOnAnotherThread) {
  RealEnv env("test", {});
  std::vector<std::thread::id> workers;
  std::vector<int> done;
  std::vector<Pending> jobs;
  jobs.reserve(3);
  for (int i = 0; i < 3; ++i) {
    jobs.push_back(env.offload([&] { workers.push_back(std::this_thread::get_id()); },
                               [&, i] { done.push_back(i); }));
  }
  jobs[1].cancel();
  ASSERT_TRUE(env.run_until([&] { return done.size() == 2; }, kTestPatience));
  EXPECT_THAT(done, ElementsAre(0, 2));
  ASSERT_EQ(workers.size(), 3U);
  EXPECT_NE(workers[0], std::this_thread::get_id());
}

TEST(RealEnv, AnExceptionComesOutOfRunAndTimersGoOn) {
  RealEnv env("test", {});
  bool later = false;
  const Pending first = env.after(1ms, [] { throw Error("from a timer"); });
  const Pending second = env.after(2ms, [&] { later = true; });
  EXPECT_THROW(env.run(), Error);
  EXPECT_TRUE(env.run_until([&] { return later; }, kTestPatience));
  const Pending job = env.offload([] { throw Error("from the background"); }, [] {});
  EXPECT_THROW(env.run(), Error);
}

TEST(RealEnv, AnotherThreadCanPostAndStop) {
  RealEnv env("test", {});
  int posted = 0;
  const std::jthread other([&] {
    for (int i = 0; i < 100; ++i) env.post([&] { ++posted; });
    env.post([&] { env.stop(); });
  });
  env.run();
  EXPECT_EQ(posted, 100);
}

TEST(Principal, HasOnlyTheRightsThatItsGrantsImply) {
  const Principal holder{"holder",
                         {{Right::kSteer, "a"}, {Right::kSend, "*"}, {Right::kAdminister, "b"}}};
  EXPECT_TRUE(holder.may(Right::kWatch, "a"));
  EXPECT_FALSE(holder.may(Right::kAdminister, "a"));
  EXPECT_TRUE(holder.may(Right::kSteer, "b"));
  EXPECT_TRUE(holder.may(Right::kSend, "c"));
  EXPECT_FALSE(holder.may(Right::kWatch, "c"));
  EXPECT_FALSE(holder.may(Right::kSteer, "*"));
}

}  // namespace
}  // namespace halvard::shell
