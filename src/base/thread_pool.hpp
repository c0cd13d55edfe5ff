#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <future>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

namespace halvard {

/// Threads that start jobs in the order given. Its callers bound the queue. Destroying it waits
/// for the jobs under way and drops the rest. The threads have the priority of the one that makes
/// it, and a job may lower that of its own.
class ThreadPool {
 public:
  explicit ThreadPool(size_t threads);
  ~ThreadPool();
  ThreadPool(const ThreadPool&) = delete;
  ThreadPool& operator=(const ThreadPool&) = delete;

  /// `job` must not throw.
  void run(std::function<void()> job);
  /// The future has what `job` returns or throws.
  template <class Job>
  auto submit(Job job) {
    auto task = std::make_shared<std::packaged_task<decltype(job())()>>(std::move(job));
    auto result = task->get_future();
    run([task = std::move(task)] { (*task)(); });
    return result;
  }

 private:
  void work();

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<std::function<void()>> jobs_;
  bool stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace halvard
