#include "pipeline/windows/timing_feed.hpp"

#include <spdlog/spdlog.h>

namespace halvard {

TimingFeed::TimingFeed(Context& context, Pulse from, std::optional<Offset> start,
                       std::function<void()> on_change,
                       std::function<void(Offset, const Record&)> on_record,
                       std::function<void(const std::string&)> on_gone)
    : context_(context),
      on_change_(std::move(on_change)),
      on_record_(std::move(on_record)),
      on_gone_(std::move(on_gone)),
      finder_(
          context,
          [this] {
            resolve_settings();
            on_change_();
          },
          noting(settings_gone_)) {
  restart(from, start);
}

void TimingFeed::restart(Pulse from, std::optional<Offset> start) {
  from_ = from;
  queue_.clear();
  next_gone_ = settings_gone_ = false;
  finder_.cancel();
  log::ReadOptions options{
      context_.instrument.stream_of(kTimingSource), from, {}, true, noting(next_gone_)};
  if (start) options.from = *start;
  reader_ = context_.timing.read(*context_.log, std::move(options),
                                 std::bind_front(&TimingFeed::take, this));
}

const TimedWindow* TimingFeed::front() const {
  return !queue_.empty() && queue_.front().settings ? &queue_.front() : nullptr;
}

bool TimingFeed::is_at_loss() const {
  return queue_.empty() ? next_gone_ : front() == nullptr && settings_gone_;
}

std::function<void(const std::string&)> TimingFeed::noting(bool& gone) {
  return [this, &gone](const std::string& sentence) {
    gone = true;
    on_gone_ ? on_gone_(sentence) : spdlog::error("{}", sentence);
  };
}

TimedWindow TimingFeed::pop() {
  settings_gone_ = false;
  TimedWindow first = std::move(queue_.front());
  queue_.pop_front();
  if (queue_.size() == kMaxQueued / 2) reader_->set_paused(false);
  resolve_settings();
  return first;
}

void TimingFeed::take(Offset offset, const Record& record) {
  next_gone_ = false;
  const bool lacked_settings = !queue_.empty() && front() == nullptr;
  if (record.settings) finder_.remember(*record.settings);
  if (record.section && record.section->begin == 0) {
    finder_.expect_table(record.section->part, offset);
  }
  for (const Window& window : record.windows) {
    if (window.begin >= from_) {
      queue_.push_back({window, nullptr, offset, context_.env.now(), record.received_ns});
    }
  }
  if (queue_.size() >= kMaxQueued) reader_->set_paused(true);
  resolve_settings();
  if (on_record_) on_record_(offset, record);
  if (!record.windows.empty() || lacked_settings) on_change_();
}

void TimingFeed::resolve_settings() {
  if (queue_.empty() || queue_.front().settings) return;
  TimedWindow& next = queue_.front();
  next.settings = finder_.find(next.window.settings_version, next.window.settings_at);
}

}  // namespace halvard
