#include "pipeline/ingest/connections/intake.hpp"

#include <utility>

#include "base/check.hpp"
#include "base/find_pulse.hpp"
#include "pipeline/ingest/placing/reading_time.hpp"
#include "runtime/wall_clock_uses.hpp"
#include "storage/pieces/receipts.hpp"

namespace halvard::ingest {
namespace {

/// For how long the batch had waited when it came, in its library or on the way. One without
/// readings that no clock dates may be of any age.
Duration wait_before(const Arrival& arrival, ClockMeetings meetings, ClockName clock) {
  const source::Parcel& parcel = arrival.parcel;
  const Duration stated(parcel.given_age_ns);
  std::optional<int64_t> taken_ns;
  if (parcel.batch.taken) {
    for (const ClockMeeting& meeting : parcel.meetings) add_meeting(meetings, meeting);
    taken_ns = ReadingTime(*parcel.batch.taken, false, meetings).latest_on(clock);
  }
  if (!taken_ns) return parcel.batch.readings.empty() ? Duration::max() : stated;
  return std::max(stated, Duration(time_between(*taken_ns, arrival.at.time_since_epoch().count())));
}

}  // namespace

Intake::Intake(const Context& context, Link& link, Stream& stream, SourceIndex source, Ends ends)
    : context_(context),
      link_(link),
      stream_(stream),
      source_(source),
      ends_(std::move(ends)),
      doubts_(context.instrument, source, context.timing, context.env.now()),
      crash_losses_(context.env, context.log, context.instrument, context.dates),
      last_sequence_(stream.entry_composer()->state().session.settled.through) {}

void Intake::take(source::Parcel parcel) {
  if (parcel.sequence != ++last_sequence_) {
    return ends_.reject(
        fmt::format("parcel {} came where {} was due", parcel.sequence, last_sequence_));
  }
  if (unacknowledged_bytes_ >= source::kMaxFlightBytes || parcel.settled >= parcel.sequence ||
      parcel.sequence - parcel.settled > source::kMaxFlightParcels ||
      arrivals_.size() + written_.size() >= source::kMaxFlightParcels) {
    return ends_.reject("too much was sent without waiting for acknowledgements");
  }
  const size_t weight = weight_of(parcel.batch);
  unacknowledged_bytes_ += weight;
  arrivals_.push_back({std::move(parcel), context_.env.now(), weight, context_.timing.closed});
  drain();
}

void Intake::drain() {
  if (stream_.era_is_over()) {
    // The source learns what has happened when it opens again.
    stream_.entry_composer()->follow_restart(context_.timing.era);
    return ends_.drop();
  }
  holding_.clear();
  while (!arrivals_.empty()) {
    Arrival& next = arrivals_.front();
    const bool early = !next.verdict && !context_.sensors.can_judge(
                                            source_, stream_.entry_composer()->state().sensors,
                                            next.parcel.batch.readings, next.at);
    if (!early && !next.verdict && !judge_arrival(next)) return;
    if (early || (next.verdict->refusal.empty() && (hold(next) || !extend_loss(next)))) {
      if (!retrying_.waiting()) retrying_ = context_.env.after(kHoldPoll, [this] { drain(); });
      return;
    }
    write(std::move(next));
    arrivals_.pop_front();
  }
}

bool Intake::judge_arrival(Arrival& arrival) {
  const StreamState& state = stream_.entry_composer()->state();
  const Batch& batch = arrival.parcel.batch;
  std::optional<pieces::Listing> listing =
      pieces::list(batch.manifest, context_.instrument.stream_of(source_),
                   {state.life, arrival.parcel.sequence}, context_.roster);
  if (!listing) {
    // The events are sound for all we know, so they are asked for whole instead of being refused.
    stream_.complain(
        "Its pieces came without the receipts of two log nodes, so it now sends whole batches, "
        "which is slower. See that every host has the same operator token.");
    stream_.counts().life_without_pieces = state.life;
    ends_.drop();
    return false;
  }
  const Duration waited = wait_before(arrival, state.meetings, context_.env.clock());
  arrival.verdict = judge(context_.sensors.instrument(), source_, state, batch,
                          context_.sensors.least_version(state.sensors, arrival.at, waited));
  arrival.verdict->listing = std::move(*listing);
  return true;
}

bool Intake::hold(Arrival& arrival) {
  const Batch& batch = arrival.parcel.batch;
  if (source_ != kTimingSource) {
    const Instant now = context_.env.now();
    const Doubt doubt = doubts_.judge(stream_.entry_composer()->state(), arrivals_, now);
    if (doubt.refused) {
      arrival.verdict->refusal = doubt.cause;
      return false;
    }
    holding_ = doubt.cause;
    if (!holding_.empty() && !batch.jump && now - arrival.at > kTimingSilence) {
      stream_.complain(holding_ + " If timing is right, this source's pulse counter runs fast.");
    }
  }
  // A list of pieces may take the reserve, since pieces leave the log only once they are listed.
  if (holding_.empty() && !batch.blocks.empty() && !stream_.has_room()) {
    holding_ = stream_.trouble();
  }
  if (holding_.empty() && batch.has_events() && context_.objection) {
    const bool comes_late = is_late(stream_.entry_composer()->state(), batch);
    holding_ = context_.objection(comes_late ? Pulse::max() : batch.pulse);
  }
  if (holding_.empty() && batch.has_events() &&
      context_.must_yield(stream_.entry_composer()->state().closed)) {
    holding_ = "The disks are full, and what is being freed goes to a stopped run first.";
  }
  return !holding_.empty();
}

bool Intake::extend_loss(Arrival& arrival) {
  const StreamState& state = stream_.entry_composer()->state();
  return !arrival.verdict->refusal.empty() || !context_.instrument.sources[source_].has_events() ||
         crash_losses_.extend(arrival.parcel, arrival.at, state.era, state.closed);
}

void Intake::write(Arrival arrival) {
  const Admission& verdict = *arrival.verdict;
  StreamCounts& counts = stream_.counts();
  if (verdict.refusal.empty()) {
    counts.events += verdict.index.events;
    counts.bytes += arrival.parcel.batch.blocks.size();
    // A monitor may stand so near the moderator that its flights are short.
    const std::optional<int32_t>& flight_ns = arrival.parcel.sampled_flight_ns;
    if (flight_ns && context_.instrument.sources[source_].kind == SourceKind::kDetector) {
      FlightWatch& flights = stream_.entry_composer()->flights();
      flights.see(context_.sensors.instrument(), *flight_ns);
      flights.annotate(context_.instrument, arrival.parcel.batch);
      counts.sampled_flight_at = arrival.at;
    }
  } else {
    ++counts.refused_batches;
    counts.refused_events += verdict.index.events;
    const bool goes_back =
        source_ == kTimingSource && !arrival.parcel.batch.pulses.empty() &&
        reach_of(arrival.parcel.batch) < stream_.entry_composer()->state().closed;
    stream_.complain(fmt::format(
        "A batch was refused: {}.{}", verdict.refusal,
        goes_back ? " If its pulse IDs have begun again, use `halvard timing restart`." : ""));
  }
  for (const PulseInfo& info : arrival.parcel.batch.pulses) {
    if (measure_lead(context_.env, info.time_ns) > kClockTolerance) {
      stream_.complain(fmt::format(
          "Pulse {} has a time in the future: a clock is wrong. Counts do not depend on it.",
          info.pulse));
    }
  }
  if (verdict.refusal.empty()) doubts_.note_saved(stream_.entry_composer()->state(), arrival);
  const uint64_t sequence = arrival.parcel.sequence;
  // An acknowledgement stands for all parcels up to its own.
  HALVARD_CHECK(written_.empty() || written_.back().sequence < sequence);
  stream_.take(std::move(arrival.parcel), std::move(*arrival.verdict));
  written_.push_back({stream_.entry_composer()->next(), sequence, arrival.at, arrival.weight});
}

void Intake::acknowledge() {
  source::Ack ack;
  for (; !written_.empty() && stream_.committed(written_.front().end); written_.pop_front()) {
    ack.through = written_.front().sequence;
    HALVARD_CHECK(unacknowledged_bytes_ >= written_.front().weight);
    unacknowledged_bytes_ -= written_.front().weight;
    ++stream_.counts().acknowledgements;
    stream_.counts().acknowledgement_time += context_.env.now() - written_.front().arrived_at;
  }
  if (ack.through == 0) return;
  const source::Ack& settled = stream_.entry_composer()->state().session.settled;
  ack.refusals = settled.refusals;
  ack.suspensions = settled.suspensions;
  link_.send(ack);
}

source::Pong Intake::pong() const {
  if (!holding_.empty()) return {written_.empty(), holding_};
  return {false, stream_.trouble()};
}

void Intake::stop() {
  retrying_.cancel();
  arrivals_.clear();
  written_.clear();
}

}  // namespace halvard::ingest
