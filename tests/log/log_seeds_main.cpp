// Runs the log's simulation over a range of seeds.

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <mutex>
#include <thread>

#include "base/planted.hpp"
#include "log/simulation.hpp"

int main(int argc, char** argv) {
  using halvard::Bug;
  uint64_t first = 1;
  uint64_t count = 1000;
  unsigned jobs = std::thread::hardware_concurrency();
  Bug bug = Bug::kNone;
  const std::map<std::string, Bug> bugs{{"missing-sync", Bug::kMissingSync},
                                        {"missing-fence", Bug::kMissingFence},
                                        {"trusted-empty-disk", Bug::kTrustedEmptyDisk},
                                        {"trusted-foreign-disk", Bug::kTrustedForeignDisk},
                                        {"publish-before-commit", Bug::kPublishBeforeCommit}};
  CLI::App app("Simulates the log under faults. With --count 1 it also prints each fault.");
  app.add_option("--first", first, "The first seed");
  app.add_option("--count", count, "How many seeds");
  app.add_option("--jobs", jobs, "How many threads")->check(CLI::PositiveNumber);
  app.add_option("--plant", bug, "A bug to switch on")->transform(CLI::CheckedTransformer(bugs));
  CLI11_PARSE(app, argc, argv);
  spdlog::set_level(count == 1 ? spdlog::level::debug : spdlog::level::err);

  std::atomic<uint64_t> next = first;
  std::mutex mutex;
  std::map<std::string, uint64_t> totals;
  uint64_t failures = 0;
  const auto work = [&] {
    halvard::planted_bug = bug;
    for (uint64_t seed = next++; seed < first + count; seed = next++) {
      const halvard::log::Outcome outcome = halvard::log::simulate(seed);
      const std::scoped_lock lock(mutex);
      for (const auto& [kind, times] : outcome.counts) totals[kind] += times;
      if (outcome.failure.empty()) continue;
      ++failures;
      fmt::print("seed {}: {}\n", seed, outcome.failure);
    }
  };
  {
    std::vector<std::jthread> threads;
    for (unsigned job = 0; job < jobs; ++job) threads.emplace_back(work);
  }
  for (const auto& [kind, times] : totals) fmt::print("{:>12} {}\n", times, kind);
  fmt::print("{} of {} seeds failed\n", failures, count);
  return failures == 0 ? 0 : 1;
}
