#include "pipeline/windows/watermarks.hpp"

#include "runtime/durations.hpp"
#include "storage/log/record_reader.hpp"

namespace halvard {

namespace {

log::ReadOptions live_heads_of(const Context& context, SourceIndex source) {
  return {context.instrument.stream_of(source), Pulse::max(), {}, true};
}

/// Looks up the window that holds `pulse`. `found` must destroy the reader.
std::unique_ptr<log::Reader> find_window(Context& context, Pulse pulse,
                                         std::function<void(Window)> found) {
  return read_records(
      *context.log,
      {.stream = context.instrument.stream_of(kTimingSource),
       .from = pulse,
       .on_gone = [](const std::string& /*sentence*/) {}},
      [pulse, found = std::move(found)](Offset /*offset*/, Record record, const auto& /*parts*/) {
        const auto window = std::ranges::upper_bound(record.windows, pulse, {}, &Window::end);
        if (window != record.windows.end()) found(std::move(*window));
      });
}

}  // namespace

/// The live end of the timing stream, which a process reads once for all its sources.
class NewestWindow {
 public:
  explicit NewestWindow(Context& context)
      : context_(context),
        reader_(read_records(*context.log, live_heads_of(context, kTimingSource),
                             [this](Offset /*offset*/, Record record, const auto& /*parts*/) {
                               take(std::move(record));
                             })) {}

  std::optional<Window> window;
  std::vector<Watermarks*> followers;

 private:
  void take(Record record) {
    if (!record.windows.empty()) return announce(std::move(record.windows.back()));
    // A record with no window says where the last one ended, and there may never be another.
    if (window || finder_ || record.closed == Pulse{}) return;
    finder_ = find_window(context_, record.closed - 1,
                          [this](Window last) { announce(std::move(last)); });
  }

  void announce(Window newest) {
    finder_.reset();
    window = std::move(newest);
    for (Watermarks* follower : followers) follower->update();
  }

  Context& context_;
  std::unique_ptr<log::Reader> reader_;
  std::unique_ptr<log::Reader> finder_;
};

Watermarks::Watermarks(Context& context, SourceIndex source, std::function<void()> on_change,
                       std::function<void(const Record&)> on_events)
    : context_(context),
      source_(source),
      on_change_(std::move(on_change)),
      newest_(context.newest_window.lock()),
      stream_(read_records(*context.log, live_heads_of(context, source),
                           [this, on_events = std::move(on_events)](
                               Offset /*offset*/, const Record& record, const auto& /*parts*/) {
                             if (on_events && record.events > 0) on_events(record);
                             closed_ = record.closed;
                             signed_off_ = record.signed_off;
                             update();
                           })) {
  if (!newest_) context.newest_window = newest_ = std::make_shared<NewestWindow>(context);
  newest_->followers.push_back(this);
  starting_ = context.env.after({}, [this] { update(); });
}

Watermarks::~Watermarks() {
  std::erase(newest_->followers, this);
}

Pulse Watermarks::newest() const {
  return newest_->window ? newest_->window->end : Pulse{};
}

void Watermarks::update() {
  const std::optional<Window>& newest = newest_->window;
  if (!newest) return;
  const bool closed = has_closed(*newest, source_, closed_, signed_off_);
  if (closed || closed_ >= newest->begin) {
    checking_.cancel();
    finder_.reset();
    set(closed ? newest->end : newest->begin);
  } else if (std::exchange(guessed_for_, closed_) != closed_) {
    guess();
  }
}

// Windows mostly end at the usual multiples, but none does within a stretch that timing skipped.
// A source that stopped there would make its children look late for as long as it is silent.
void Watermarks::guess() {
  finder_.reset();
  const Duration silence = std::max(tree::kSourceSilence, 2 * context_.instrument.window_period());
  checking_ = context_.env.after(silence, [this] {
    finder_ = find_window(context_, closed_, [this](const Window& window) {
      finder_.reset();
      if (!has_closed(window, source_, closed_, signed_off_)) set(window.begin);
    });
  });
  set(std::max(available_, round_down(closed_, context_.instrument.window_pulses)));
}

void Watermarks::set(Pulse available) {
  if (std::exchange(available_, available) != available) on_change_();
}

}  // namespace halvard
