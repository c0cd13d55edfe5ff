#include "serve/pictures/recent_windows.hpp"

#include "serve/api/limits.hpp"

namespace halvard::gateway {
namespace {

/// For the short windows where runs start and stop, and for skipped pulse IDs.
constexpr uint64_t kSpareWindows = 8;
constexpr Duration kRecallPatience = 3s;

/// Returns its bytes.
size_t drop_oldest(RecentWindows::Windows& windows) {
  size_t bytes = 0;
  for (const auto& delta : windows.begin()->second) bytes += delta->bytes();
  windows.erase(windows.begin());
  return bytes;
}

}  // namespace

RecentWindows::RecentWindows(Env& env, log::Client& log, const Instrument& instrument,
                             const Follower& follower, size_t max_bytes,
                             std::function<void()> on_ready)
    : env_(env),
      log_(log),
      instrument_(instrument),
      follower_(follower),
      frame_state_(follower.frame_state()),
      max_bytes_(max_bytes),
      on_ready_(std::move(on_ready)) {}

RecentWindows::Deltas RecentWindows::add(const std::shared_ptr<const Delta>& delta) {
  if (!windows_.contains(delta->begin)) periods_ += delta->exposure.periods();
  windows_[delta->begin].push_back(delta);
  bytes_ += delta->bytes();
  Deltas window = windows_[delta->begin];
  trim();
  return window;
}

void RecentWindows::trim() {
  const size_t wanted =
      std::max<size_t>(kLeast, wanted_pulses_ / instrument_.window_pulses + kSpareWindows);
  const size_t most = kMaxSlidingSeconds * 1s / instrument_.window_period() + kSpareWindows;
  while (windows_.size() > 1) {
    const bool complete = windows_.begin()->second.back()->complete;
    const uint64_t periods = windows_.begin()->second.front()->exposure.periods();
    // Skipped IDs cut windows short, to at worst a pulse and an empty window in turn.
    const bool summed =
        periods_ - periods < wanted_pulses_ && windows_.size() <= 2 * wanted_pulses_;
    const bool kept = summed || windows_.size() <= (complete ? wanted : std::max(wanted, most));
    if (kept && bytes_ <= max_bytes_) break;
    periods_ -= periods;
    bytes_ -= drop_oldest(windows_);
    begin_ = windows_.begin()->first;
  }
}

void RecentWindows::restart() {
  windows_.clear();
  periods_ = 0;
  bytes_ = 0;
  begin_ = frame_state_.published;
  wanted_pulses_ = 0;
  recall_.reset();
}

bool RecentWindows::reach_back(uint64_t pulses) {
  const uint64_t held = periods_;
  if (recall_ && held < pulses) return false;
  const bool tried = pulses <= wanted_pulses_;
  wanted_pulses_ = std::max(wanted_pulses_, pulses);
  if (tried || held >= pulses || begin_ == Pulse()) return true;

  const uint64_t lacking = pulses - held + kSpareWindows * instrument_.window_pulses;
  recall_ = {.begin = begin_ - std::min(lacking, begin_.value), .end = begin_};
  recall_->reader = log_.read(
      {.stream = instrument_.frame_stream(), .from = recall_->begin, .slice = {.whole = true}},
      [this](const log::Delivery& entry) { on_recalled(entry); });
  recall_->deadline = env_.after(kRecallPatience, [this] { end_recall(false); });
  return false;
}

/// It reads as far as the frame state, since any later commit may correct one of these windows.
void RecentWindows::on_recalled(const log::Delivery& entry) {
  const std::optional<Contents> contents = contents_of(entry);
  if (!contents || entry.offset >= frame_state_.next) return end_recall(false);
  Recall& recall = *recall_;
  const auto delta = delta_of(contents->commit, contents->body, frame_state_.settings);
  if (delta && delta->begin >= recall.begin && delta->begin < recall.end) {
    recall.windows[delta->begin].push_back(delta);
    recall.bytes += delta->bytes();
  }
  while (!recall.windows.empty() && bytes_ + recall.bytes > max_bytes_) {
    recall.bytes -= drop_oldest(recall.windows);
    recall.begin = recall.windows.empty() ? recall.end : recall.windows.begin()->first;
  }
  if (entry.offset + 1 == frame_state_.next) return end_recall(true);
  if (const log::Delivery* next = follower_.find_unsaved(entry.offset + 1)) on_recalled(*next);
}

void RecentWindows::end_recall(bool whole) {
  // If windows have been dropped meanwhile, these would leave a gap.
  if (whole && recall_->end == begin_) {
    windows_.merge(recall_->windows);
    periods_ = 0;
    for (const auto& [first, deltas] : windows_) periods_ += deltas.front()->exposure.periods();
    bytes_ += recall_->bytes;
    begin_ = recall_->begin;
    trim();
  }
  recall_.reset();
  on_ready_();
}

}  // namespace halvard::gateway
