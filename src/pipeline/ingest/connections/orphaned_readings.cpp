#include "pipeline/ingest/connections/orphaned_readings.hpp"

#include <algorithm>

#include "pipeline/ingest/connections/stragglers.hpp"

namespace halvard::ingest {

OrphanedReadings::OrphanedReadings(Env& env, log::Client& log, const Instrument& instrument,
                                   const TimingView& timing, WriterFinder& writer_finder)
    : env_(env), timing_(timing), writer_finder_(writer_finder) {
  for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
    if (instrument.sources[source].kind != SourceKind::kSensors) continue;
    Watch& watch = watches_[source];
    watch.feed.emplace(env, log, instrument.stream_of(source),
                       [this, &watch](const log::Delivery& entry, bool /*after_skip*/) {
                         const std::optional<Record> record = decode<Record>(entry.head);
                         watch.waits_at.reset();
                         if (record && record->has_waiting) watch.waits_at = record->closed;
                         look_later();
                       });
  }
}

void OrphanedReadings::look_later() {
  const Pulse due = in_era(timing_.era, timing_.closed);
  const auto is_behind = [due](const auto& one) { return one.second.waits_at.value_or(due) < due; };
  if (looking_.waiting() || std::ranges::none_of(watches_, is_behind)) return;
  looking_ = env_.after(kStragglerGrace, [this, due] {
    adopt(due);
    look_later();
  });
}

void OrphanedReadings::adopt(Pulse due) {
  for (auto& [source, watch] : watches_) {
    if (watch.errand || watch.waits_at.value_or(due) >= due) continue;
    // An order to be in the era that it is in does nothing but need a writer.
    watch.errand = std::make_unique<WriterFinder::Errand>(
        writer_finder_, WriterTask{.stream = source, .restart = era_of(*watch.waits_at)},
        [errand = &watch.errand](const CommandReply& /*reply*/) { errand->reset(); });
  }
}

}  // namespace halvard::ingest
