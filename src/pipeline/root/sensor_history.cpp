#include "pipeline/root/sensor_history.hpp"

#include <algorithm>

#include "formats/released_readings.hpp"
#include "pipeline/root/undated_edits.hpp"
#include "storage/log/record_reader.hpp"

namespace halvard::root {

SensorHistory::SensorHistory(log::Client& log, const Instrument& instrument,
                             const FrameState& frame_state, Done done)
    : log_(log),
      instrument_(instrument),
      done_(std::move(done)),
      oldest_(frame_state.complete_before()),
      since_{frame_state.window_at + 1, frame_state.published, frame_state.settings.revision} {
  for (SourceIndex source = 0; source < frame_state.readings.size(); ++source) {
    for (const auto& [name, reading] : frame_state.readings[source]) {
      oldest_ = std::min(oldest_, reading.pulse);
      if (since_.revision.parts.contains("sensor/" + name)) suspects_.push_back({source, reading});
    }
  }
  date_suspects(0);
}

void SensorHistory::date_suspects(size_t index) {
  if (index == suspects_.size()) {
    std::erase_if(suspects_, [](const Suspect& one) { return one.saved_ns == 0; });
    return look_at(since_.entry - 1);
  }
  Suspect& suspect = suspects_[index];
  reader_ = read_records(
      log_,
      {.stream = instrument_.stream_of(suspect.source),
       .from = suspect.reading.pulse,
       .on_gone = [this, index](const std::string& /*sentence*/) { date_suspects(index + 1); }},
      [this, index, &suspect](Offset /*offset*/, const Record& record, const auto& /*parts*/) {
        if (std::ranges::count(record.readings, suspect.reading) > 0)
          suspect.saved_ns = record.received_ns;
        if (suspect.saved_ns != 0 || record.closed > suspect.reading.pulse)
          date_suspects(index + 1);
      });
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
    Sight sight{.entry = entry, .closed = record.closed, .received_ns = record.received_ns};
    if (!record.ordered) return see(sight);
    sight.planned = record.ordered->planned;
    read(record.ordered->settings_at, [this, sight](Record stated) {
      Sight whole = sight;
      whole.revision = std::move(stated.settings).value_or(Settings()).revision;
      see(std::move(whole));
    });
  });
}

void SensorHistory::see(Sight sight) {
  if (sight.revision.version < since_.revision.version) {
    before_ = std::move(sight);
  } else {
    since_.entry = sight.entry;
    since_.closed = sight.closed;
    since_.received_ns = sight.received_ns;
  }
  if (before_ && before_->entry + 1 == since_.entry) {
    note_change(*before_);
    since_ = std::exchange(before_, {}).value();
  }
  const Offset low = before_ ? before_->entry + 1 : Offset{};
  const bool matters = !has_last_change_ || since_.closed >= oldest_ ||
                       std::ranges::any_of(suspects_, [this](const Suspect& one) {
                         return one.saved_ns < since_.received_ns;
                       });
  if (since_.revision.version == 0 || !matters || low == since_.entry) return finish();
  look_at(low + (since_.entry - low) / 2);
}

// While timing stands, readings from before an order have its pulse or a later one.
void SensorHistory::note_change(const Sight& before) {
  has_last_change_ = true;
  std::vector<SensorChange> found =
      dated_sensor_changes(instrument_, before.revision, before.planned, since_.revision,
                           since_.closed, since_.received_ns);
  for (const Suspect& suspect : suspects_) {
    const auto& [source, reading, saved_ns] = suspect;
    const auto ends_it = [&suspect](const SensorChange& change) {
      return change.source == suspect.source && change.name == suspect.reading.name &&
             ended_in_release(suspect.reading, suspect.saved_ns, change.at, change.ordered_ns);
    };
    if (reading.pulse >= since_.closed && std::ranges::any_of(found, ends_it)) {
      for (const bool begins : {false, true})
        found.push_back({source, reading.name, reading.pulse + 1, begins});
    }
  }
  changes_.insert(changes_.begin(), found.begin(), found.end());
}

void SensorHistory::finish() {
  reader_.reset();
  std::exchange(done_, {})(std::move(changes_));
}

}  // namespace halvard::root
