#include "pipeline/root/frame_saver.hpp"

#include "base/check.hpp"
#include "base/planted.hpp"
#include "pipeline/root/composer.hpp"

namespace halvard::root {

FrameSaver::FrameSaver(Context& context, Follower& follower, const std::vector<Summary>& unsaved)
    : context_(context), follower_(follower) {
  for (const Summary& summary : unsaved) add(summary);
  if (!unsaved.empty()) published_ = unsaved.back().head.at + 1;
}

void FrameSaver::start(log::Writer& writer, const BinsAtHand& bins_at_hand) {
  writer_ = &writer;
  const FrameState& frame_state = follower_.frame_state();
  while (!unsaved_.empty() && unsaved_.front().head.at < frame_state.next) pop();
  for (Summary& summary : unsaved_) {
    const Commit commit = summary.commit();
    if (!commit.frame) continue;
    const Pulse begin = commit.frame->window.begin;
    const Frame* saved = frame_state.open.outline(begin);
    if (saved != nullptr && !saved->lost.empty()) lost_[begin] = saved->lost;
    if (!summary.body.empty()) continue;
    if (const std::optional<CommitBody> body = bins_at_hand(commit)) {
      ++inherited_;
      set_body(summary, encode(*body));
    }
  }
  refolder_.emplace(context_, frame_state, std::vector(unsaved_.begin(), unsaved_.end()),
                    std::bind_front(&FrameSaver::on_refolded, this));
  write();
}

void FrameSaver::add(Summary whole) {
  bytes_ += whole.head.commit.size();
  set_body(unsaved_.emplace_back(Summary{whole.head}), std::move(whole.body));
  if (planted(Bug::kBinsSavedBeforeCommit)) on_published(whole.head.at + 1);
}

void FrameSaver::on_refolded(Offset at, const CommitBody& body,
                             const std::vector<SourceIndex>& lost) {
  ++refolded_;
  ++inherited_;
  Summary& summary = unsaved_.at(at - unsaved_.front().head.at);
  for (const SourceIndex source : lost)
    lost_[summary.commit().frame->window.begin].push_back(source);
  set_body(summary, encode(body));
  write();
}

void FrameSaver::mark_lost_bins(Summary& summary) {
  Commit commit = summary.commit();
  const auto lost = commit.frame ? lost_.find(commit.frame->window.begin) : lost_.end();
  if (lost == lost_.end()) return;
  for (const SourceIndex source : lost->second)
    mark_lost(context_.instrument, *commit.frame, source);
  if (commit.frame->is_last()) lost_.erase(lost);
  bytes_ -= summary.head.commit.size();
  summary.head.commit = encode(commit);
  bytes_ += summary.head.commit.size();
}

void FrameSaver::set_body(Summary& summary, Bytes body) {
  largest_bytes_ = std::max(largest_bytes(), body.size());
  bytes_ += body.size();
  summary.body = std::move(body);
}

void FrameSaver::on_published(Offset end) {
  published_ = std::max(published_, end);
  // The news of the commit goes out first.
  if (!writing_.waiting()) writing_ = context_.env.after({}, [this] { write(); });
}

void FrameSaver::write() {
  for (; is_started() && written_ < unsaved_.size(); ++written_) {
    const auto& [head, body] = unsaved_[written_];
    if (head.at >= published_ || body.empty()) return;
    if (!lost_.empty()) mark_lost_bins(unsaved_[written_]);
    writer_->append({.reach = head.published, .wakes = true, .head = head.commit, .body = body});
  }
}

Summary FrameSaver::pop() {
  Summary first = std::move(unsaved_.front());
  unsaved_.pop_front();
  bytes_ -= first.head.commit.size() + first.body.size();
  return first;
}

void FrameSaver::on_saved(Offset end) {
  HALVARD_CHECK(written_ <= unsaved_.size());
  while (written_ > 0 && unsaved_.front().head.at < end) {
    const Summary saved = pop();
    --written_;
    follower_.apply({saved.head.at, saved.head.commit, {saved.body}});
  }
}

void FrameSaver::add_to(Report& report) const {
  report.metrics["unsaved_frames"] = static_cast<double>(unsaved_.size());
  report.metrics["refolded_frames_total"] = static_cast<double>(refolded_);
  report.metrics["inherited_frames_total"] = static_cast<double>(inherited_);
  if (refolder_) refolder_->add_to(report);
}

}  // namespace halvard::root
