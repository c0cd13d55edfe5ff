#include "sdk/source/era_doubt.hpp"

#include <algorithm>

namespace halvard::source {

std::optional<EraDoubt> EraDoubt::at_joining(const SpoolIdentity& identity,
                                             const Standing& standing, Duration now) {
  EraDoubt doubt;
  doubt.heard_ = identity.era.value_or(0);
  doubt.found_ = standing.era;
  if (doubt.heard_ == doubt.found_) return std::nullopt;
  doubt.first_provable_life_ = std::max(identity.clock_life, identity.era_life + 1);
  const Duration age(std::max<int64_t>(standing.era_age_ns.value_or(0), 0));
  // The ingests' clocks may run faster than the spool's.
  doubt.began_by_ = now - (age - age / kDriftParts);
  const std::optional<SpoolCursor> cursor = read_spool_cursor(standing.cursor);
  if (cursor && cursor->spool == identity.id && cursor->closed &&
      era_of(*cursor->closed) == doubt.heard_) {
    doubt.closed_ = Pulse{id_of(*cursor->closed)};
  }
  return doubt;
}

bool EraDoubt::is_ended_by(const SpoolRecord& record) const {
  return record.place.life >= first_provable_life_ && record.taken_ns != 0 &&
         Duration(record.taken_ns) >= began_by_;
}

bool EraDoubt::concerns(const SpoolRecord& record) {
  const Batch& batch = record.batch;
  return batch.has_events() || batch.closed != Pulse{} || !batch.pulses.empty() ||
         !batch.lost.empty() || std::ranges::any_of(batch.readings, [](const Reading& one) {
           return one.pulse != Pulse{};
         });
}

AsideRecord EraDoubt::label(SpoolRecord record) {
  const bool is_new = heard_ < found_ && closed_ && record.batch.pulse >= *closed_;
  if (closed_) closed_ = std::max(*closed_, record.batch.closed);
  // Only a cluster that was founded again, or restored, is in an earlier era than was heard of.
  return {std::move(record), AsideRecord::kDoubtfulEra, heard_ < found_ ? heard_ : Era{0}, found_,
          is_new};
}

}  // namespace halvard::source
