#include "pipeline/root/sensor_history.hpp"

#include <ranges>

#include "storage/log/record_reader.hpp"

namespace halvard::root {

SensorHistory::SensorHistory(log::Client& log, const Instrument& instrument,
                             const FrameState& frame_state, Done done)
    : log_(log),
      instrument_(instrument),
      done_(std::move(done)),
      oldest_(frame_state.complete_before()),
      since_{frame_state.window_at + 1, frame_state.published, frame_state.settings.revision} {
  for (const auto& readings : frame_state.readings) {
    for (const Reading& reading : readings | std::views::values)
      oldest_ = std::min(oldest_, reading.pulse);
  }
  look_at(frame_state.window_at);
}

void SensorHistory::read(Offset entry, std::function<void(Record)> take) {
  reader_ =
      read_records(log_,
                   {.stream = instrument_.stream_of(kTimingSource),
                    .from = entry,
                    .on_gone = [this](const std::string& /*sentence*/) { finish(); }},
                   [take = std::move(take)](Offset /*offset*/, Record record,
                                            const auto& /*parts*/) { take(std::move(record)); });
}

void SensorHistory::look_at(Offset entry) {
  read(entry, [this, entry](const Record& record) {
    if (!record.ordered) return see({entry, record.closed});
    read(record.ordered->settings_at, [this, entry, closed = record.closed](Record stated) {
      see({entry, closed, std::move(stated.settings).value_or(Settings()).revision});
    });
  });
}

void SensorHistory::see(Sight sight) {
  if (sight.revision.version < since_.revision.version) {
    before_ = std::move(sight);
  } else {
    since_.entry = sight.entry;
    since_.closed = sight.closed;
  }
  if (before_ && before_->entry + 1 == since_.entry) {
    const std::vector<SensorChange> found =
        sensor_changes(instrument_, before_->revision, since_.revision, since_.closed);
    changes_.insert(changes_.begin(), found.begin(), found.end());
    since_ = std::exchange(before_, {}).value();
  }
  const Offset low = before_ ? before_->entry + 1 : Offset{};
  if (since_.revision.version == 0 || since_.closed <= oldest_ || low == since_.entry)
    return finish();
  look_at(low + (since_.entry - low) / 2);
}

void SensorHistory::finish() {
  reader_.reset();
  std::exchange(done_, {})(std::move(changes_));
}

}  // namespace halvard::root
