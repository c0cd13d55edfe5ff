#pragma once

#include <deque>

#include "pipeline/root/recent_summaries.hpp"

namespace halvard::root {

/// The frame state after every summary that has been read, and those of them that the frame stream
/// lacks. It is what a standby would lead from.
class PublishedState {
 public:
  /// It is not kept up while the frame stream is further behind than this.
  static constexpr size_t kMaxUnsaved = 4096;

  /// `saved` is the frame stream's frame state, and outlives this.
  explicit PublishedState(const FrameState& saved) : saved_(saved), frame_state_(saved) {}

  /// A leader applies its own commits to it.
  FrameState& frame_state() { return frame_state_; }
  const FrameState& frame_state() const { return frame_state_; }
  std::vector<Summary> unsaved() const { return {unsaved_.begin(), unsaved_.end()}; }
  bool is_full() const { return unsaved_.size() >= kMaxUnsaved; }

  /// Takes the summary of the frame state's next commit, and returns that.
  Commit apply(const Summary& summary) {
    Commit commit = summary.commit();
    frame_state_.apply(commit);
    unsaved_.push_back(summary);
    return commit;
  }

  /// The frame stream's frame state has moved on.
  void on_saved() {
    while (!unsaved_.empty() && unsaved_.front().head.at < saved_.next) unsaved_.pop_front();
  }

 private:
  const FrameState& saved_;
  FrameState frame_state_;
  std::deque<Summary> unsaved_;
};

}  // namespace halvard::root
