#include "windows/watermarks.hpp"

#include "windows/record_reader.hpp"

namespace halvard {

Watermarks::Watermarks(Context& context, SourceIndex source, std::function<void()> on_advance)
    : source_(source),
      window_pulses_(context.instrument.window_pulses),
      on_advance_(std::move(on_advance)) {
  const auto live_heads_of = [&](SourceIndex stream) {
    return log::ReadOptions{context.instrument.stream_of(stream), Pulse::max(), {}, true};
  };
  timing_ = read_records(*context.log, live_heads_of(kTimingSource),
                         [this](Offset /*offset*/, Record record, const auto& /*parts*/) {
                           if (!record.windows.empty()) newest_ = std::move(record.windows.back());
                           // A record with no window still says where the last one ended. Until one
                           // says otherwise, the source is taken to have joined once.
                           if (newest_.joins.empty()) newest_.joins.assign(source_ + 1, 1);
                           newest_.end = record.closed;
                           update();
                         });
  stream_ = read_records(*context.log, live_heads_of(source),
                         [this](Offset /*offset*/, const Record& record, const auto& /*parts*/) {
                           closed_ = record.closed;
                           signed_off_ = record.signed_off;
                           update();
                         });
}

void Watermarks::update() {
  const Pulse available = has_closed(newest_, source_, closed_, signed_off_)
                              ? newest_.end
                              : closed_ - closed_.value % window_pulses_;
  if (available <= available_) return;
  available_ = available;
  on_advance_();
}

}  // namespace halvard
