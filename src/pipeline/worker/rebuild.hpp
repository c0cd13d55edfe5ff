#pragma once

#include "pipeline/worker/partial_totals.hpp"
#include "pipeline/worker/worker_context.hpp"

namespace halvard::worker {

/// Fills the gaps in one share's totals: from the newest snapshot if that saves work, and then from
/// the windows that its node replays for it.
class Rebuild {
 public:
  /// Of `request` it uses the share and the run. `known` must have a gap and outlive
  /// this. Its owner may go on adding at its end, but must not open another gap.
  /// `done` says whether it is whole, which it is unless events are gone. It may destroy this.
  Rebuild(WorkerContext& worker_context, tree::SumRequest request, PartialTotals& known,
          std::function<void(bool whole)> done);
  ~Rebuild();
  Rebuild(const Rebuild&) = delete;
  Rebuild& operator=(const Rebuild&) = delete;

  /// Asks the node for what is still missing. Call it again on each new link to the node.
  void ask();
  /// Returns false if `task` is not the next window that was asked for, or is malformed.
  [[nodiscard]] bool take(ReplayTask task);
  void give_up() { std::exchange(done_, {})(false); }

 private:
  void restore(uint64_t at_most);
  void start_from(const ResumePoint& barrier, Totals saved);
  void replay();

  WorkerContext& worker_context_;
  uint64_t id_;
  tree::SumRequest request_;
  PartialTotals& known_;
  std::function<void(bool)> done_;
  std::optional<ResumePoint> resume_;
  Settings settings_;
  /// The parts so far of the next window.
  std::optional<Counts> earlier_;
  uint32_t next_part_ = 0;
  Pending restoring_;
};

}  // namespace halvard::worker
