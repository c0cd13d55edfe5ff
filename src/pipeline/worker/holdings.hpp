#pragma once

#include <map>

#include "pipeline/worker/share_totals.hpp"

namespace halvard::worker {

/// The shares whose totals a worker keeps: its own, and any that it has stood in for so long that
/// their home seems gone. Deltas are added in batches, after their windows have gone out, so
/// that the accumulators come into the cache once a batch and never delay a frame.
class Holdings {
 public:
  static constexpr size_t kMaxUnadded = 8;
  /// A stand-in adopts a share after this many windows in a row, and lets go twice as long after
  /// the last.
  static constexpr uint32_t kWindowsToAdopt = 50;
  /// A home that is back for no more windows than this, as between two crashes, does not break the
  /// row.
  static constexpr uint32_t kBriefReturn = 10;

  Holdings(WorkerContext& worker_context, uint32_t index);

  void add(Task task, Counts delta);
  std::optional<Kept> find(const tree::SumRequest& request);
  void add_to(Report& report) const;

 private:
  struct Held {
    std::unique_ptr<ShareTotals> share_totals;
    bool own = false;
    uint32_t windows = 0;
    /// The end of its newest window.
    Pulse end;
    Instant seen_at;
    /// With the time at which each came.
    std::vector<std::tuple<Task, Counts, Instant>> unadded;
  };

  void settle();
  Duration stagger() const;

  WorkerContext& worker_context_;
  uint32_t index_;
  std::map<ShareSet, Held> held_;
  Pending settling_;
  Pending settling_to_save_;
};

}  // namespace halvard::worker
