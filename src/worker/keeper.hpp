#pragma once

#include <deque>

#include "worker/messages.hpp"
#include "worker/rebuild.hpp"

namespace halvard::worker {

inline Duration barrier_period(const Instrument& instrument) {
  return instrument.window_period() * (instrument.barrier_pulses / instrument.window_pulses);
}

/// Keeps one share's run totals from the deltas that its worker computes, and snapshots them at
/// barriers. Whatever it missed of the run, it rebuilds behind the live windows.
class Keeper {
 public:
  /// Ended runs' totals are kept for their audits.
  static constexpr size_t kMaxEndedRuns = 4;

  /// `stagger` is how long after each barrier its snapshot is written.
  Keeper(Workshop& workshop, ShareSet share, Duration stagger);

  /// Windows that it has seen before are ignored.
  void add(const Task& task, const Counts& delta);
  /// The answer to `request`, if it is at hand.
  std::optional<Counts> find(const tree::SumRequest& request) const;

  bool rebuilding() const { return run_ != kNoRun && !whole(); }
  /// When its totals were last saved or had nothing to save.
  Instant saved_at() const { return saved_at_; }
  uint64_t snapshots() const { return snapshots_; }

 private:
  struct Ended {
    RunId run = kNoRun;
    Pulse end;
    Counts totals;
  };

  bool whole() const { return live_.begin == run_begin_; }
  void begin_run(const Task& task);
  void skip_to(Pulse begin);
  void rebuild();
  void snapshot(const ResumePoint& barrier);

  Workshop& workshop_;
  ShareSet share_;
  Duration stagger_;
  RunId run_ = kNoRun;
  Pulse run_begin_;
  /// The unbroken stretch up to the newest window.
  Stretch live_;
  /// The totals from before a gap, until the rebuild starts.
  Stretch before_gap_;
  Pending calming_;
  /// Computes the run before `live_`.
  std::unique_ptr<Rebuild> rebuild_;
  std::deque<Ended> ended_;
  Pending saving_;
  Instant saved_at_;
  uint64_t snapshots_ = 0;
};

}  // namespace halvard::worker
