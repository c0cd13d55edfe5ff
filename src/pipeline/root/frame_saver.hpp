#pragma once

#include <deque>

#include "pipeline/frames/follower.hpp"
#include "pipeline/root/refolder.hpp"

namespace halvard::root {

/// The leading root's end of the frame stream. It appends each commit with its bins, in order, once
/// its summary has committed. So any root that writes an entry there writes the same counts.
class FrameSaver {
 public:
  using BinsAtHand = std::function<std::optional<CommitBody>(const Commit&)>;

  /// `unsaved` are the summaries that follow the follower's frame state.
  FrameSaver(Context& context, Follower& follower, const std::vector<Summary>& unsaved);

  /// `writer` and the follower are at the stream's end. From now on the follower is given each
  /// entry that is saved. Bins that are not at hand are folded again.
  void start(log::Writer& writer, const BinsAtHand& bins_at_hand);
  bool is_started() const { return writer_ != nullptr; }
  /// Takes the next commit. An empty body is one that is being folded again.
  void add(Summary whole);
  /// The summaries of all commits before `end` have committed.
  void on_published(Offset end);
  /// The writer has committed every entry before `end`.
  void on_saved(Offset end);
  /// Gives up bins that cannot be folded again. Unlike their summaries, the saved frames of those
  /// windows name the source as lost, and are never complete.
  void write_off(const WriteOff& order) {
    if (refolder_) refolder_->write_off(order);
  }

  /// Of the commits that are not saved yet.
  size_t bytes() const { return bytes_; }
  /// None of them has a larger body.
  size_t largest_bytes() const { return std::min(largest_bytes_, bytes_); }
  void add_to(Report& report) const;

 private:
  void on_refolded(Offset at, const CommitBody& body, const std::vector<SourceIndex>& lost);
  void mark_lost_bins(Summary& summary);
  void set_body(Summary& summary, Bytes body);
  void write();
  Summary pop();

  Context& context_;
  log::Writer* writer_ = nullptr;
  Follower& follower_;
  /// The publisher bounds their bytes.
  std::deque<Summary> unsaved_;
  /// How many of them the writer has.
  size_t written_ = 0;
  Offset published_;
  size_t bytes_ = 0;
  size_t largest_bytes_ = 0;
  /// Frames of an earlier root whose bins it has supplied, and those of them folded again.
  uint64_t inherited_ = 0;
  uint64_t refolded_ = 0;
  /// By window, until its last frame is written, the sources whose bins were given up.
  std::map<Pulse, std::vector<SourceIndex>> lost_;
  std::optional<Refolder> refolder_;
  Pending writing_;
};

}  // namespace halvard::root
