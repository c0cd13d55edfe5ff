#include "pipeline/root/progress.hpp"

#include "runtime/durations.hpp"

namespace halvard::root {

void ProgressSender::add_watcher(std::unique_ptr<Link> link) {
  if (watchers_.size() >= kMaxWatchers) watchers_.erase(watchers_.begin());
  const uint64_t id = next_watcher_++;
  link->on_message = [this, id](const Message& /*unexpected*/) { watchers_.erase(id); };
  link->on_close = [this, id](const std::string& /*reason*/) { watchers_.erase(id); };
  watchers_[id] = std::move(link);
  send();
}

void ProgressSender::note_step() {
  stepped_at_ = env_.now();
  const Duration rest = sent_at_ + kLeastWait / 8 - env_.now();
  if (rest <= Duration{}) return send();
  next_ = env_.after(rest, [this] { send(); });
}

void ProgressSender::send() {
  std::optional<LeaderProgress> progress = progress_();
  if (!progress) return;
  sent_at_ = env_.now();
  // A frame waits if this root is lost before its summary commits, so then it speaks sooner.
  Duration next = std::min(window_period_, kLongestWait / 8);
  if (progress->publishing) next = std::min(next, std::max(sent_at_ - stepped_at_, kLeastWait / 2));
  progress->next_within_ns = next.count();
  for (const auto& [id, link] : watchers_) {
    if (link->backlog_bytes() == 0) link->send(*progress);
  }
  next_ = env_.after(next, [this] { send(); });
}

}  // namespace halvard::root
