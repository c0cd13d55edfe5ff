#include "pipeline/ingest/connections/stragglers.hpp"

namespace halvard::ingest {
namespace {

/// A connected source's own ingest sees to it well within this, and without a takeover.
constexpr Duration kStragglerGrace = 500ms;

}  // namespace

void Stragglers::follow(Era era) {
  if (era <= era_) return;
  era_ = era;
  const auto look_at_all = [this](bool sensors) {
    for (SourceIndex source = kTimingSource + 1; source < instrument_.sources.size(); ++source) {
      if ((instrument_.sources[source].kind == SourceKind::kSensors) == sensors) look_at(source);
    }
  };
  grace_ = env_.after(kStragglerGrace, [look_at_all] { look_at_all(false); });
  sensors_grace_ = env_.after(kLastCall + kStragglerGrace, [look_at_all] { look_at_all(true); });
}

void Stragglers::look_at(SourceIndex source) {
  const auto on_entry = [this, source](const log::Delivery& entry) {
    const std::optional<Record> record = decode<Record>(entry.head);
    if (record && era_of(record->closed) < era_) {
      errands_[source] = std::make_unique<WriterFinder::Errand>(
          writer_finder_, WriterTask{.stream = source, .restart = era_},
          [this, source](const CommandReply& /*reply*/) { errands_.erase(source); });
    }
    readers_.extract(source);
  };
  readers_[source] = log_.read(
      {.stream = instrument_.stream_of(source), .from = Pulse::max(), .lazy = true}, on_entry);
}

}  // namespace halvard::ingest
