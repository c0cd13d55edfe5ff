#include "pipeline/ingest/connections/intake.hpp"

#include <ranges>
#include <utility>

#include "storage/pieces/receipts.hpp"

namespace halvard::ingest {
namespace {

/// A source that has left this much unread gets no more ticks.
constexpr size_t kMaxTickBacklog = size_t{64} << 10;

}  // namespace

Intake::Intake(const Context& context, Link& link, Stream& stream, SourceIndex source,
               const source::Open& open)
    : context_(context),
      link_(link),
      stream_(stream),
      source_(source),
      open_(open),
      fresh_writer_(!stream.held()),
      doubts_(context.instrument, source, context.timing, context.env.now()) {
  stream_.attach(*this);
  on_progress();
}

Intake::~Intake() {
  stream_.detach(*this);
}

void Intake::on_progress() {
  if (stream_.entry_composer() == nullptr) return;
  if (phase_ == Phase::kOpening) confirm();
  if (phase_ == Phase::kConfirming && stream_.committed(confirmed_by_)) admit();
  if (phase_ == Phase::kSending) acknowledge();
}

/// Nothing is concluded from the state until it is known to be both committed and the newest.
void Intake::confirm() {
  if (stream_.congested()) return;
  EntryComposer& entry_composer = *stream_.entry_composer();
  if (era_is_over()) entry_composer.follow_restart(context_.timing.era);
  // The readings that waited in it are still being placed.
  if (era_is_over()) return;
  const uint64_t incumbent = entry_composer.state().session.id;
  const bool yields = incumbent != 0 && entry_composer.state().session.ended.empty() &&
                      open_.only_replaces.value_or(incumbent) != incumbent;
  if (incumbent != open_.session && !open_.established && !yields) {
    if (incumbent != 0 && incumbent != open_.replaces) return challenge();
    entry_composer.begin_session(open_);
  } else if (!fresh_writer_) {
    entry_composer.probe();
  }
  confirmed_by_ = entry_composer.next();
  phase_ = Phase::kConfirming;
}

/// The incumbent may open again at once, so this does not stay the guest while it waits.
void Intake::challenge() {
  const EntryComposer& entry_composer = *stream_.entry_composer();
  source::Challenge challenge{.incumbent = entry_composer.state().session.id};
  if (open_.wants_preview && entry_composer.state().joined) {
    challenge.standing = entry_composer.standing();
  }
  leave();
  stream_.detach(*this);
  auto send = [this, challenge]() mutable {
    challenge.stamp = context_.env.now().time_since_epoch().count();
    link_.send(challenge);
  };
  if (!challenge.standing || fresh_writer_) return send();
  previewing_ = stream_.submit({source_, {.wants_ticket = true}},
                               [this, send](const std::optional<CommandReply>& committed) mutable {
                                 committed ? send() : link_.send(source::Dropped{});
                               });
}

void Intake::admit() {
  const EntryComposer& entry_composer = *stream_.entry_composer();
  const StreamState& state = entry_composer.state();
  if (state.session.id != open_.session) {
    return reject(fmt::format("another source has connected as '{}'", open_.source));
  }
  if (state.joined || !state.session.ended.empty()) {
    phase_ = Phase::kSending;
    last_sequence_ = state.session.settled.through;
    welcome();
    return stream_.prompt_guest();
  }
  phase_ = Phase::kJoining;
  joining_ = std::make_unique<WriterFinder::Errand>(
      context_.writer_finder, WriterTask{.join = Join{source_, state.signed_off + 1}},
      [this](const CommandReply& reply) {
        stream_.entry_composer()->join(reply.at, reply.era, reply.era_age_ns);
        confirmed_by_ = stream_.entry_composer()->next();
        phase_ = Phase::kConfirming;
      });
}

void Intake::welcome() {
  const StreamState& state = stream_.entry_composer()->state();
  source::Welcome welcome{state.session.settled, stream_.entry_composer()->standing(),
                          state.session.ended, context_.instrument.stream_of(source_)};
  const auto layout = context_.roster.layouts.find(welcome.stream);
  if (layout != context_.roster.layouts.end() &&
      stream_.counts().life_without_pieces != state.life) {
    welcome.life = state.life;
    layout_ = welcome.layout = layout->second;
  }
  link_.send(welcome);
}

void Intake::on_roster_change() {
  const auto layout = context_.roster.layouts.find(context_.instrument.stream_of(source_));
  if (phase_ != Phase::kSending || !layout_ || layout == context_.roster.layouts.end() ||
      layout->second == *layout_) {
    return;
  }
  on_dropped();
  stream_.detach(*this);
}

void Intake::take(source::Parcel parcel) {
  // Parcels that crossed with `Dropped` are sent again after the next `Welcome`.
  if (phase_ != Phase::kSending) return;
  if (parcel.sequence != ++last_sequence_) {
    return reject(fmt::format("parcel {} came where {} was due", parcel.sequence, last_sequence_));
  }
  if (unacknowledged_bytes_ >= source::kMaxFlightBytes || parcel.settled >= parcel.sequence ||
      parcel.sequence - parcel.settled > source::kMaxFlightParcels ||
      arrivals_.size() + written_.size() >= source::kMaxFlightParcels) {
    return reject("too much was sent without waiting for acknowledgements");
  }
  const size_t weight = weight_of(parcel.batch);
  unacknowledged_bytes_ += weight;
  arrivals_.push_back({std::move(parcel), context_.env.now(), weight, context_.timing.closed});
  drain();
}

bool Intake::era_is_over() const {
  return source_ != kTimingSource && stream_.entry_composer()->state().era < context_.timing.era;
}

void Intake::drain() {
  if (era_is_over()) {
    // The source learns what has happened when it opens again.
    stream_.entry_composer()->follow_restart(context_.timing.era);
    on_dropped();
    return stream_.detach(*this);
  }
  holding_.clear();
  while (!arrivals_.empty()) {
    Arrival& next = arrivals_.front();
    const bool early = !next.verdict && !context_.sensors.can_judge(
                                            source_, stream_.entry_composer()->state().sensors,
                                            next.parcel.batch.readings, next.at);
    if (!early && !next.verdict && !judge_arrival(next)) return;
    if (early || (next.verdict->refusal.empty() && hold(next))) {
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
    on_dropped();
    stream_.detach(*this);
    return false;
  }
  const Duration waited(arrival.parcel.given_age_ns);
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
  return !holding_.empty();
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
      stream_.flights().see(context_.sensors.instrument(), *flight_ns, arrival.at);
      stream_.flights().annotate(context_.instrument, arrival.parcel.batch, arrival.at);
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
    if (info.time_ns > context_.env.wall_ns() + kClockTolerance.count()) {
      stream_.complain(fmt::format(
          "Pulse {} has a time in the future: a clock is wrong. Counts do not depend on it.",
          info.pulse));
    }
  }
  if (verdict.refusal.empty()) doubts_.note_saved(stream_.entry_composer()->state(), arrival);
  const uint64_t sequence = arrival.parcel.sequence;
  stream_.take(std::move(arrival.parcel), std::move(*arrival.verdict));
  written_.push_back({stream_.entry_composer()->next(), sequence, arrival.at, arrival.weight});
}

void Intake::acknowledge() {
  source::Ack ack;
  for (; !written_.empty() && stream_.committed(written_.front().end); written_.pop_front()) {
    ack.through = written_.front().sequence;
    unacknowledged_bytes_ -= written_.front().weight;
    ++stream_.counts().acknowledgements;
    stream_.counts().acknowledgement_time += context_.env.now() - written_.front().arrived_at;
  }
  if (ack.through == 0) return;
  ack.refusals = stream_.entry_composer()->state().session.settled.refusals;
  link_.send(ack);
}

source::Pong Intake::pong() const {
  if (!holding_.empty()) return {written_.empty(), holding_};
  if (phase_ == Phase::kJoining) return {false, "The timing stream has not recorded the join yet."};
  return {false, stream_.trouble()};
}

void Intake::on_timing() {
  if (phase_ == Phase::kSending) drain();
}

bool Intake::prompt(source::Tick tick) {
  if (phase_ != Phase::kSending || !open_.follows_timing ||
      link_.backlog_bytes() > kMaxTickBacklog) {
    return false;
  }
  if (!context_.timing.idle) tick.next_in_ns = context_.instrument.window_period().count();
  link_.send(tick);
  return true;
}

void Intake::on_dropped() {
  link_.send(source::Dropped{});
  leave();
}

void Intake::reject(std::string reason) {
  stream_.complain(fmt::format("A connection was turned away: {}.", reason));
  link_.send(source::Rejected{std::move(reason)});
  leave();
  stream_.detach(*this);
}

void Intake::leave() {
  phase_ = Phase::kOver;
  joining_.reset();
  retrying_.cancel();
  arrivals_.clear();
  written_.clear();
  holding_.clear();
}

}  // namespace halvard::ingest
