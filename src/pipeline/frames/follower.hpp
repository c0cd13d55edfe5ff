#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "pipeline/frames/checkpoints.hpp"
#include "storage/log/client.hpp"

namespace halvard {

/// Keeps an instrument's frame state and run totals: restores the newest checkpoint, and then
/// applies every later commit of the frame stream, for ever.
class Follower {
 public:
  /// Once so many entries in a row have come early, it reads only the stream's heads. It reads the
  /// bins again when an entry that is saved has not come early within this wait.
  static constexpr size_t kEarlyToLeaveBins = 8;
  static constexpr Duration kWaitForEarly = 25ms;

  struct Events {
    /// A commit has arrived. Neither the frame state nor the totals include it yet.
    std::function<void(const Commit&, const CommitBody&)> on_commit;
    /// Now they do.
    std::function<void(const Commit&, const CommitBody&)> on_applied;
    /// The frame state and the totals have jumped to a checkpoint, or back to nothing.
    std::function<void()> on_restored;
  };

  /// Without `with_bins` it reads only the commits' heads, so it has the frame state but no totals.
  Follower(Env& env, log::Client& log, blobs::Client& blobs, const Instrument& instrument,
           Events events, bool with_bins = true);

  const FrameState& frame_state() const { return frame_state_; }
  /// The bins of each run that is in the frame state and has any.
  const RunTotals& totals() const { return totals_; }
  /// Why it cannot go on, or nothing.
  const std::string& trouble() const { return trouble_; }
  /// As for `OpenWindows`.
  void hold_at_most(size_t frames);
  /// Saves the present state in the background, unless a save is under way.
  void checkpoint() { checkpoints_.save(frame_state_, totals_); }

  /// The stream's writer need not read its own entries back. It turns reading off, and applies each
  /// one as it commits.
  void set_reading(bool reading);
  /// Ignores any but the next entry.
  void apply(const log::Delivery& entry);

  /// Applies the next entry before the frame stream has it, if it is a frame and few others wait to
  /// be saved. It must be published. If it is saved otherwise, as after a write-off of its events,
  /// the follower starts afresh.
  void apply_early(const log::Delivery& entry);
  /// An entry that was applied early and has not been read from the frame stream yet, or null.
  const log::Delivery* find_unsaved(Offset offset) const;

 private:
  void take(const log::Delivery& entry, const std::optional<Commit>& commit);
  void start_afresh();
  void restore();
  void follow();
  void confirm(const log::Delivery& entry);
  void await_early();
  bool leaves_bins() const { return early_in_a_row_ >= kEarlyToLeaveBins; }
  void stop_reading();
  void read_bins_again();

  Env& env_;
  log::Client& log_;
  Checkpoints checkpoints_;
  const Instrument& instrument_;
  Events events_;
  bool with_bins_;
  size_t max_held_ = OpenWindows::kMaxHeld;
  FrameState frame_state_;
  RunTotals totals_;
  std::deque<log::Delivery> unsaved_;
  size_t early_in_a_row_ = 0;
  /// While it leaves the bins: the saved entries that it has yet to apply, without them.
  std::deque<log::Delivery> heads_;
  Pending awaiting_early_;
  std::unique_ptr<log::Reader> reader_;
  std::string trouble_;
  bool reading_ = true;
  bool found_checkpoint_ = false;
};

}  // namespace halvard
