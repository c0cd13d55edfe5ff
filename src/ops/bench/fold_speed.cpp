#include "ops/bench/fold_speed.hpp"

#include <hwy/targets.h>

#include <ctime>
#include <deque>
#include <fstream>
#include <map>

#include "adapters/generator/emitter.hpp"
#include "base/error.hpp"
#include "compute/events/blocks.hpp"
#include "compute/fold/folder.hpp"
#include "formats/batch.hpp"
#include "formats/log_slicing.hpp"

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

/// Packs a pulse as a source does, and has the log cut it into the tasks' shares.
void deal(const generator::Events& drawn, uint64_t pulse, std::span<Task> tasks) {
  log::Entry entry{.body = sorted(event_batch({pulse}, drawn.pixels, drawn.tofs_ns)).blocks,
                   .phase = pulse};
  entry.block_ends = events::index_blocks(entry.body.span()).value().ends;
  const auto shares = static_cast<uint32_t>(tasks.size());
  for (uint32_t share = 0; share < shares; ++share) {
    const Bytes part = log::cut(entry, {shares, {Share{share}}}).parts.front();
    tasks[share].pulses.push_back({part});
    tasks[share].events += events::index_blocks(part.span()).value().events;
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

std::string cpu_name() {
  std::map<std::string, std::string> facts;
  std::ifstream file("/proc/cpuinfo");
  for (std::string line; std::getline(file, line) && !line.empty();) {
    if (const size_t colon = line.find(": "); colon != std::string::npos)
      facts[line.substr(0, line.find('\t'))] = line.substr(colon + 2);
  }
  if (!facts.contains("model name")) return "unknown CPU";
  return fmt::format("{} (family {}, model {})", facts["model name"], facts["cpu family"],
                     facts["model"]);
}

void use_vectors(const std::string& name) {
  std::string names;
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    if (name == hwy::TargetName(target)) return hwy::SetSupportedTargetsForTest(target);
    names += fmt::format(" {}", hwy::TargetName(target));
  }
  throw Error("this CPU has no vectors called '{}'. It has:{}", name, names);
}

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
