#include "pipeline/ingest/placing/crash_losses.hpp"

#include <algorithm>

#include "base/find_pulse.hpp"
#include "pipeline/ingest/checks/admission.hpp"

namespace halvard::ingest {

bool CrashLosses::extend(source::Parcel& parcel, Instant at, Era era, Pulse closed) {
  Batch& batch = parcel.batch;
  if (!batch.taken || batch.lost.empty()) return true;
  if (!search_ || search_->era() != era)
    search_.emplace(env_, log_, instrument_, recent_, era, [] {});
  // The time on its way only makes this later than the truth.
  const Moment taken{.steady_ns = time_between(parcel.given_age_ns, at.time_since_epoch().count()),
                     .clock = env_.clock()};
  const ReadingTime time(taken, false, search_->meetings_with({}, closed));
  const std::optional<Position> position = search_->find(time, Bound::kLatest, closed);
  if (!position) return false;
  search_.reset();
  batch.taken.reset();
  // The clock bounds nothing if pulses are played at a pace of their own, as on a test bench.
  if (!position->is_sure && !(recent_.keeps_pace() && recent_.can_date(time))) return true;
  // A packet from further ahead would have been refused as wild.
  const Pulse limit = reach_of(batch) + allowed_lead(instrument_);
  const Pulse end = std::min(std::max(position->pulse, position->counted_on) + 1, limit);
  batch.lost.back().end = std::max(batch.lost.back().end, end);
  return true;
}

}  // namespace halvard::ingest
