#pragma once

#include "pipeline/root/bins_sender.hpp"
#include "pipeline/root/frame_saver.hpp"

namespace halvard::root {

/// The `Commit::leap` of a root that takes the lead now.
uint64_t next_leap(Env& env, const FrameState& frame_state);

/// The leading root's end of the summary stream. Appending is the only way to publish: viewers read
/// the stream, so they see a commit only once it is saved, and never one from a fenced root.
class Appender {
 public:
  /// `frame_state` accounts for every commit so far, and is given the new ones. `next` is the
  /// writer's offset. `on_step` is called after each append and commit.
  Appender(log::Writer& writer, Offset next, FrameSaver& saver, BinsSender& early,
           FrameState& frame_state, uint64_t leap, std::function<void()> on_step)
      : writer_(writer),
        next_(next),
        saver_(saver),
        early_(early),
        frame_state_(frame_state),
        published_(frame_state.next),
        leap_(leap),
        on_step_(std::move(on_step)) {}

  /// The frame state as it will be once everything appended has committed.
  const FrameState& frame_state() const { return frame_state_; }
  /// The frame stream's offset after the last summary that has committed.
  Offset published() const { return published_; }
  uint64_t leap() const { return leap_; }
  bool has_uncommitted() const { return published_ < frame_state_.next; }
  /// Of all that was appended and is not in the frame stream yet.
  size_t unsaved_bytes() const { return saver_.bytes(); }

  void append(Commit commit, const CommitBody& body = {});
  /// The writer has committed every entry before `end`.
  void on_committed(Offset end);

 private:
  log::Writer& writer_;
  Offset next_;
  FrameSaver& saver_;
  BinsSender& early_;
  FrameState& frame_state_;
  Offset published_;
  uint64_t leap_;
  std::function<void()> on_step_;
};

}  // namespace halvard::root
