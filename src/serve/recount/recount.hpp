#pragma once

#include <string>
#include <vector>

#include "serve/offline/run.hpp"
#include "serve/recount/counter.hpp"

namespace halvard::recount {

/// It is told the events so far about ten times a second, on the caller's thread.
using Progress = std::function<void(uint64_t)>;

/// What the threads' own sums may take together, beyond those of one.
inline constexpr uint64_t kMaxSumsBytes = uint64_t{2} << 30;

/// Counts the run's raw events into any histograms. If archivers run on other hosts, those that
/// hold the pieces count them, and this machine's cores count what none has. Throws `Error` if any
/// events cannot be read.
Sums count_run(offline::History& history, const offline::Run& run,
               std::vector<HistogramSpan> histograms, const Progress& progress,
               uint64_t max_sums_bytes = kMaxSumsBytes);
/// Into those that it was recorded with.
inline Sums count_run(offline::History& history, const offline::Run& run,
                      const Progress& progress) {
  return count_run(history, run, run.summary.histograms, progress);
}

PulseFacts facts_of(const offline::Run& run, SourceIndex source, Pulse pulse);

struct LateSums {
  /// Of the late events that the run's late part says that it has.
  Sums sums;
  /// How many more it should have.
  uint64_t awaited = 0;
};

/// Counts the run's late events on this thread, as far as `part` has them. Nothing if it has none.
std::optional<LateSums> count_late(offline::History& history, const offline::Run& run,
                                   const LatePart& part);
inline std::optional<LateSums> count_late(offline::History& history, const offline::Run& run) {
  return count_late(history, run, run.late);
}

struct Verdict {
  uint64_t events = 0;
  uint64_t late_events = 0;
  /// How many bins were compared, and how many of them differ.
  uint64_t bins = 0;
  uint64_t different_bins = 0;
  /// Plain sentences. Only the first few bins of a histogram get one.
  std::vector<std::string> differences;

  bool equal() const { return differences.empty(); }
};

/// Compares every bin and tally, and the pulses and charge, with those that the root committed.
Verdict compare(const Instrument& instrument, const offline::Run& run, const Sums& sums,
                const std::optional<LateSums>& late = {});
/// The same for a reduction. `run` has only its histogram, and the pulses that pass its filter.
Verdict compare(const Instrument& instrument, const offline::Run& run, const Sums& sums,
                const std::optional<LateSums>& late, const ReductionResult& result);

/// Counts the run's raw events as a reduction that is done was to, and compares.
Verdict check_reduction(offline::History& history, offline::Run run, const Reduction& reduction,
                        const Progress& progress);

}  // namespace halvard::recount
