#include "pipeline/late/window_finder.hpp"

#include <spdlog/spdlog.h>

#include "storage/log/record_reader.hpp"

namespace halvard::late {

WindowFinder::WindowFinder(Context& context, std::span<SavedBatch> batches,
                           std::function<void()> done)
    : context_(context), source_(batches.front().source), done_(std::move(done)) {
  for (SavedBatch& batch : batches) wanted_.emplace(batch.pulse, &batch);
  seek();
}

void WindowFinder::next(std::function<void()> step) {
  if (!step_.waiting()) step_ = context_.env.after({}, std::move(step));
}

void WindowFinder::seek() {
  feed_.reset();
  seeker_.reset();
  if (wanted_.empty()) return std::exchange(done_, {})();
  const Pulse first = wanted_.begin()->first;
  seeker_ = read_records(
      *context_.log,
      {.stream = context_.instrument.stream_of(kTimingSource),
       .from = first,
       .on_gone = [this](const std::string& /*sentence*/) { next([this] { give_up_first(); }); },
       .background = true},
      [this, first](Offset entry, const Record& record, const auto& /*parts*/) {
        const auto window = std::ranges::upper_bound(record.windows, first, {}, &Window::end);
        if (window == record.windows.end()) return;
        next([this, begin = window->begin, entry] { follow(begin, entry); });
        seeker_.reset();
      });
}

void WindowFinder::follow(Pulse begin, Offset entry) {
  const auto wake = [this](const auto&... /*cause*/) { next([this] { take_windows(); }); };
  feed_.emplace(context_, begin, entry, wake, nullptr, wake).need_tables_of(source_);
}

void WindowFinder::take_windows() {
  const uint64_t near = TimingFeed::kMaxQueued * context_.instrument.window_pulses;
  TimingFeed& feed = feed_.value();
  while (feed.front() != nullptr) {
    TimedWindow timed = feed.pop();
    const auto window = std::make_shared<const Window>(std::move(timed.window));
    const auto beyond = wanted_.lower_bound(window->end);
    for (auto own = wanted_.lower_bound(window->begin); own != beyond; ++own) {
      own->second->window = window;
      own->second->settings = timed.settings;
    }
    wanted_.erase(wanted_.begin(), beyond);
    if (wanted_.empty() || wanted_.begin()->first - window->end > near) return seek();
  }
  if (feed.is_at_loss()) give_up_first();
}

void WindowFinder::give_up_first() {
  const Pulse first = wanted_.begin()->first;
  spdlog::error("late events of pulse {} cannot be counted, since its timing is lost", first);
  wanted_.erase(first);
  seek();
}

}  // namespace halvard::late
