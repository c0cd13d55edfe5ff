#include "root/frame_saver.hpp"

#include "base/planted.hpp"

namespace halvard::root {

FrameSaver::FrameSaver(Context& context, log::Writer& writer, Follower& follower,
                       const std::vector<Summary>& unsaved)
    : context_(context),
      writer_(writer),
      follower_(follower),
      refolder_(context, follower.book(), unsaved, [this](Offset at, const CommitBody& body) {
        ++refolded_;
        set_body(unsaved_.at(at - unsaved_.front().head.at), encode(body));
        write();
      }) {
  for (const Summary& summary : unsaved) add(summary);
  on_published(follower.book().next + unsaved.size());
}

void FrameSaver::add(Summary whole) {
  bytes_ += whole.head.commit.size();
  set_body(unsaved_.emplace_back(Summary{whole.head}), std::move(whole.body));
  if (planted(Bug::kBinsSavedBeforeCommit)) on_published(whole.head.at + 1);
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
