#include "platform/link_threads.hpp"

#include <pthread.h>

#include <ctime>

namespace halvard::shell {
namespace {

Duration thread_run_time() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace

LinkThreads::LinkThreads(size_t most, double busy_share)
    : most_(most),
      busy_share_(busy_share),
      wanted_(busy_share <= 0),
      measured_at_(Loop::now()),
      run_time_(thread_run_time()) {}

bool LinkThreads::are_wanted() {
  const Duration passed = Loop::now() - measured_at_;
  if (passed < 1s) return wanted_;
  const Duration before = std::exchange(run_time_, thread_run_time());
  measured_at_ += passed;
  wanted_ = run_time_ - before >= passed * busy_share_;
  return wanted_;
}

Loop& LinkThreads::next() {
  if (threads_.size() >= most_) {
    threads_.splice(threads_.end(), threads_, threads_.begin());
    return threads_.back().loop;
  }
  Thread& added = threads_.emplace_back();
  added.thread = std::thread([&added] {
    ::pthread_setname_np(::pthread_self(), "links");
    while (!added.stopped) added.loop.step();
  });
  return added.loop;
}

void LinkThreads::stop() {
  for (Thread& each : threads_) {
    if (!each.thread.joinable()) continue;
    each.loop.post([&each] { each.stopped = true; });
    each.thread.join();
  }
}

}  // namespace halvard::shell
