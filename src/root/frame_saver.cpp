#include "root/frame_saver.hpp"

#include "base/planted.hpp"
#include "root/composer.hpp"

namespace halvard::root {

FrameSaver::FrameSaver(Context& context, log::Writer& writer, Follower& follower,
                       const std::vector<Summary>& unsaved)
    : context_(context),
      writer_(writer),
      follower_(follower),
      refolder_(context, follower.book(), unsaved,
                std::bind_front(&FrameSaver::on_refolded, this)) {
  for (const Summary& summary : unsaved) {
    add(summary);
    const std::optional<Frame> frame = summary.commit().frame;
    const Frame* saved = frame ? follower.book().open.find(frame->window.begin) : nullptr;
    if (saved != nullptr && !saved->lost.empty()) lost_[saved->window.begin] = saved->lost;
  }
  on_published(follower.book().next + unsaved.size());
}

void FrameSaver::add(Summary whole) {
  bytes_ += whole.head.commit.size();
  set_body(unsaved_.emplace_back(Summary{whole.head}), std::move(whole.body));
  if (planted(Bug::kBinsSavedBeforeCommit)) on_published(whole.head.at + 1);
}

void FrameSaver::on_refolded(Offset at, const CommitBody& body,
                             const std::vector<SourceIndex>& lost) {
  ++refolded_;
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
  for (; written_ < unsaved_.size(); ++written_) {
    const auto& [head, body] = unsaved_[written_];
    if (head.at >= published_ || body.empty()) return;
    if (!lost_.empty()) mark_lost_bins(unsaved_[written_]);
    writer_.append({.reach = head.published, .wakes = true, .head = head.commit, .body = body});
  }
}

void FrameSaver::on_saved(Offset end) {
  while (written_ > 0 && unsaved_.front().head.at < end) {
    const Summary saved = std::move(unsaved_.front());
    unsaved_.pop_front();
    --written_;
    bytes_ -= saved.head.commit.size() + saved.body.size();
    follower_.apply({saved.head.at, saved.head.commit, {saved.body}});
  }
}

void FrameSaver::add_to(Report& report) const {
  report.metrics["unsaved_frames"] = static_cast<double>(unsaved_.size());
  report.metrics["refolded_frames_total"] = static_cast<double>(refolded_);
  refolder_.add_to(report);
}

}  // namespace halvard::root
