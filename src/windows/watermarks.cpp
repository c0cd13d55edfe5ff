#include "windows/watermarks.hpp"

#include "windows/record_reader.hpp"

namespace halvard {

namespace {

log::ReadOptions live_heads_of(const Context& context, SourceIndex source) {
  return {context.instrument.stream_of(source), Pulse::max(), {}, true};
}

}  // namespace

/// The live end of the timing stream, which a process reads once for all its sources.
class NewestWindow {
 public:
  explicit NewestWindow(Context& context)
      : reader_(read_records(*context.log, live_heads_of(context, kTimingSource),
                             [this](Offset /*offset*/, Record record, const auto& /*parts*/) {
                               take(std::move(record));
                             })) {
    // Until a window says otherwise, each source is taken to have joined once.
    window.joins.assign(context.instrument.sources.size(), 1);
  }

  Window window;
  std::vector<Watermarks*> followers;

 private:
  void take(Record record) {
    if (!record.windows.empty()) window = std::move(record.windows.back());
    // A record with no window still says where the last one ended.
    window.end = record.closed;
    for (Watermarks* follower : followers) follower->update();
  }

  std::unique_ptr<log::Reader> reader_;
};

Watermarks::Watermarks(Context& context, SourceIndex source, std::function<void()> on_advance)
    : source_(source),
      window_pulses_(context.instrument.window_pulses),
      on_advance_(std::move(on_advance)),
      newest_(context.newest_window.lock()),
      stream_(read_records(*context.log, live_heads_of(context, source),
                           [this](Offset /*offset*/, const Record& record, const auto& /*parts*/) {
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

void Watermarks::update() {
  const Window& newest = newest_->window;
  const Pulse available = has_closed(newest, source_, closed_, signed_off_)
                              ? newest.end
                              : closed_ - closed_.value % window_pulses_;
  if (available <= available_) return;
  available_ = available;
  on_advance_();
}

}  // namespace halvard
