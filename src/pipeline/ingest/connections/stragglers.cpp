#include "pipeline/ingest/connections/stragglers.hpp"

#include "model/instrument/makeup.hpp"

namespace halvard::ingest {

void Stragglers::follow(Era era) {
  if (era <= era_) return;
  era_ = era;
  grace_ = env_.after(kStragglerGrace, [this] {
    for (SourceIndex source = kTimingSource + 1; source < instrument_.sources.size(); ++source) {
      look_at(source);
    }
  });
}

void Stragglers::sign_off_retired(const Record& record) {
  if (!record.ordered || record.ordered->makeup == 0) return;
  // This ingest is replaced only some seconds after a change, and a run may begin meanwhile.
  if (record.settings && record.ordered->makeup > (remade_ ? *remade_ : instrument_).makeup)
    remade_ = with_makeups(instrument_, makeups_in(record.settings->revision.parts));
  const Instrument& present = remade_ ? *remade_ : instrument_;
  if (record.ordered->makeup != present.makeup) return;
  for (SourceIndex source = 0; source < instrument_.sources.size(); ++source) {
    if (source >= present.sources.size() || !present.sources[source].absent) continue;
    // An ingest that has yet to be replaced may let it join again.
    const bool is_listed = !record.windows.empty() && source < record.windows.back().joins.size();
    const uint64_t joins = is_listed ? record.windows.back().joins[source] : 0;
    const auto [seen, is_new] = retired_joins_.try_emplace(source, joins);
    if (!is_new && joins <= seen->second) continue;
    seen->second = joins;
    retiring_[source] = std::make_unique<WriterFinder::Errand>(
        writer_finder_, WriterTask{.stream = source, .retires = true, .makeup = present.makeup},
        [this, source](const CommandReply& /*reply*/) { retiring_.erase(source); });
  }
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
