#pragma once

#include <deque>

#include "pipeline/worker/messages.hpp"
#include "pipeline/worker/rebuild.hpp"

namespace halvard::worker {

inline Duration barrier_period(const Instrument& instrument) {
  return instrument.window_period() * (instrument.barrier_pulses / instrument.window_pulses);
}

/// A `PartialTotals` of one run, packed.
struct Kept {
  RunId run = kNoRun;
  Pulse end;
  Counts totals;
  Gaps gaps;
};

/// Keeps one share's run totals from the deltas that its worker computes, and snapshots them at
/// barriers. Whatever it missed of the run, it rebuilds behind the live windows.
class ShareTotals {
 public:
  /// Ended runs' totals are kept for their audits. The last few always are, and earlier ones until
  /// they have been asked for, as far as the two limits allow.
  static constexpr size_t kLastEndedRuns = 4;
  static constexpr size_t kMaxEndedRuns = 1024;
  static constexpr size_t kMaxEndedBytes = size_t{8} << 20;
  /// Totals that have not changed are saved at only one barrier in so many, since a replay of
  /// windows without events is quick.
  static constexpr uint32_t kBarriersIfUnchanged = 12;

  /// `stagger` is how long after each barrier its snapshot is written.
  ShareTotals(WorkerContext& worker_context, ShareSet share, Duration stagger);

  /// Windows that it has seen before are ignored.
  void add(const Task& task, const Counts& delta, Instant came_at);
  /// What it has of `request`'s run.
  std::optional<Kept> find(const tree::SumRequest& request);

  bool rebuilding() const { return !known_.gaps.empty(); }
  /// When its totals were last saved or had nothing to save.
  Instant saved_at() const { return saved_at_; }
  uint64_t snapshots() const { return snapshots_; }

 private:
  void begin_run(const Task& task);
  void forget_ended();
  void skip_to(Pulse begin);
  void rebuild();
  Kept pack() const { return {run_, known_.end, known_.totals.to_counts(), known_.gaps}; }
  void snapshot(const ResumePoint& barrier, Instant due);

  WorkerContext& worker_context_;
  ShareSet share_;
  Duration stagger_;
  RunId run_ = kNoRun;
  PartialTotals known_;
  Pending calming_;
  std::unique_ptr<Rebuild> rebuild_;
  std::deque<Kept> ended_;
  /// The run whose audit asked last. Audits go in order.
  RunId audited_ = kNoRun;
  Pending saving_;
  Instant saved_at_;
  uint64_t snapshots_ = 0;
  /// The events in this run's last saved snapshot, and the barriers since.
  std::optional<uint64_t> saved_events_;
  uint32_t barriers_since_ = 0;
};

}  // namespace halvard::worker
