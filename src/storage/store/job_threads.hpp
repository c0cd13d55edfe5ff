#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace halvard::store {

/// Threads that start jobs in the order given. Its callers bound the queue. Destroying it waits
/// for the jobs under way and drops the rest.
class JobThreads {
 public:
  explicit JobThreads(size_t threads);
  ~JobThreads();

  void run(std::function<void()> job);

 private:
  void work();

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<std::function<void()>> jobs_;
  bool stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace halvard::store
