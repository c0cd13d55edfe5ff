#include "serve/pictures/in_parts.hpp"

#include <algorithm>
#include <atomic>
#include <latch>

#include "base/thread_pool.hpp"
#include "platform/cores.hpp"

namespace halvard::gateway {
namespace {

/// They take about 0.3 ms, which is ten times what it costs to wake a thread.
constexpr uint64_t kLeastBinsInPart = uint64_t{1} << 20;
constexpr uint32_t kMostParts = 8;

}  // namespace

void in_parts(uint64_t bins, const std::function<void(WorkPart)>& work) {
  static const size_t kThreads = std::clamp<size_t>(shell::usable_cores() / 2, 1, kMostParts);
  const auto count = static_cast<uint32_t>(std::min<uint64_t>(bins / kLeastBinsInPart, kThreads));
  if (count <= 1) return work({});

  struct Job {
    explicit Job(uint32_t parts) : done(parts) {}
    std::atomic<uint32_t> next = 0;
    std::latch done;
  };
  // The caller takes parts too, so it never waits for a thread that has yet to start.
  const auto job = std::make_shared<Job>(count);
  const auto take_parts = [job, count, &work] {
    for (uint32_t index = job->next++; index < count; index = job->next++) {
      work({index, count});
      job->done.count_down();
    }
  };
  static ThreadPool pool(kThreads - 1);
  for (uint32_t other = 1; other < count; ++other) pool.run(take_parts);
  take_parts();
  job->done.wait();
}

}  // namespace halvard::gateway
