#include "bench/fold_speed.hpp"

#include <ctime>
#include <deque>

#include "base/error.hpp"
#include "events/blocks.hpp"
#include "fold/folder.hpp"
#include "generator/emitter.hpp"

namespace halvard::bench {
namespace {

constexpr double kRate = 40e6;
constexpr uint64_t kWindows = 10;
constexpr double kLeastSeconds = 2;

struct Task {
  Folder* folder = nullptr;
  std::vector<PulseBlocks> pulses;
  uint64_t events = 0;
};

/// Deals one pulse's blocks out to the tasks, as the log does to shares.
void deal(const generator::Events& drawn, uint64_t pulse, std::span<Task> tasks) {
  const Bytes packed = events::pack(drawn.pixels, drawn.tofs_ns);
  const std::vector<uint32_t> ends = events::index_blocks(packed.span()).value().ends;
  std::vector<std::vector<Bytes>> blocks(tasks.size());
  for (size_t block = 0; block < ends.size(); ++block) {
    const uint32_t start = block == 0 ? 0 : ends[block - 1];
    blocks[(block + pulse) % tasks.size()].push_back(packed.slice(start, ends[block] - start));
  }
  for (size_t share = 0; share < tasks.size(); ++share) {
    const Bytes joined = Bytes::join(blocks[share]);
    tasks[share].pulses.push_back({joined});
    tasks[share].events += events::index_blocks(joined.span()).value().events;
  }
}

void run(const Task& task) {
  const std::optional<Counts> counts = task.folder->fold(task.pulses);
  const auto balances = [&](const HistogramCounts& one) {
    return one.binned + one.outside + counts->tallies.masked + counts->tallies.unknown ==
           task.events;
  };
  if (!counts || !std::ranges::all_of(counts->histograms, balances)) {
    throw Error("a fold did not account for its {} events", task.events);
  }
}

}  // namespace

double fold_speed(const Instrument& instrument, bool by_share) {
  const generator::Scene scene(instrument, {.rate = kRate}, kWindows * instrument.window_pulses);
  std::deque<Folder> folders;
  std::vector<Task> tasks;
  generator::Events drawn;
  for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
    if (instrument.sources[source].shares == 0) continue;
    const uint32_t shares = by_share ? instrument.sources[source].shares : 1;
    const generator::Emitter emitter(scene, source);
    Folder& folder = folders.emplace_back(instrument, source, instrument.settings);
    for (uint64_t pulse = 0; pulse < kWindows * instrument.window_pulses; ++pulse) {
      if (pulse % instrument.window_pulses == 0) tasks.insert(tasks.end(), shares, {&folder});
      emitter.draw(pulse, drawn);
      deal(drawn, pulse, std::span(tasks).last(shares));
    }
  }

  for (const Task& task : tasks) run(task);
  const std::clock_t start = std::clock();
  double events = 0;
  double seconds = 0;
  while (seconds < kLeastSeconds) {
    for (const Task& task : tasks) {
      run(task);
      events += static_cast<double>(task.events);
    }
    seconds = static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
  }
  return events / seconds;
}

}  // namespace halvard::bench
