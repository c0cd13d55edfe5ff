#include "base/thread_pool.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <latch>
#include <stdexcept>

namespace halvard {
namespace {

TEST(ThreadPool, OneThreadDoesItsJobsInOrder) {
  std::vector<int> done;
  ThreadPool pool(1);
  for (int job = 0; job < 1000; ++job) pool.run([&done, job] { done.push_back(job); });
  EXPECT_EQ(pool.submit([&done] { return done.size(); }).get(), 1000);
  EXPECT_TRUE(std::ranges::is_sorted(done));
}

TEST(ThreadPool, AllItsThreadsWorkAtOnce) {
  std::latch met(5);
  ThreadPool pool(4);
  for (int job = 0; job < 4; ++job) pool.run([&met] { met.arrive_and_wait(); });
  met.arrive_and_wait();
}

TEST(ThreadPool, AFutureHasWhatItsJobReturnsOrThrows) {
  ThreadPool pool(2);
  EXPECT_EQ(
      *pool.submit([only = std::make_unique<int>(7)]() mutable { return std::move(only); }).get(),
      7);
  EXPECT_THROW(pool.submit([] { throw std::range_error("no"); }).get(), std::range_error);
}

TEST(ThreadPool, ItsEndWaitsForTheJobUnderWay) {
  std::latch begun(1);
  bool ended = false;
  {
    ThreadPool pool(1);
    pool.run([&] {
      begun.count_down();
      std::this_thread::sleep_for(std::chrono::milliseconds(20));
      ended = true;
    });
    begun.wait();
  }
  EXPECT_TRUE(ended);
}

}  // namespace
}  // namespace halvard
