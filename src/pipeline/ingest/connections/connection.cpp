#include "pipeline/ingest/connections/connection.hpp"

#include <utility>

#include "base/levels.hpp"

namespace halvard::ingest {
namespace {

/// A source that has left this much unread gets no more ticks.
constexpr size_t kMaxTickBacklog = size_t{64} << 10;

}  // namespace

Connection::Connection(const Context& context, Link& link, Stream& stream, SourceIndex source,
                       const source::Open& open)
    : context_(context),
      link_(link),
      stream_(stream),
      source_(source),
      open_(open),
      fresh_writer_(!stream.held()) {
  stream_.attach(*this);
  on_progress();
}

Connection::~Connection() {
  stream_.detach(*this);
}

void Connection::on_progress() {
  if (stream_.entry_composer() == nullptr) return;
  if (phase_ == Phase::kOpening) confirm();
  if (phase_ == Phase::kConfirming && stream_.committed(confirmed_by_)) admit();
  if (phase_ == Phase::kSending) intake_->acknowledge();
}

/// Nothing is concluded from the state until it is known to be both committed and the newest.
void Connection::confirm() {
  if (stream_.congested()) return;
  if (open_.pulse_clock_lead_ns && known_level() < kLevel4) {
    return reject(
        "this bridge needs format level 4: upgrade every host, and run `halvard level --raise`");
  }
  EntryComposer& entry_composer = *stream_.entry_composer();
  if (stream_.era_is_over()) entry_composer.follow_restart(context_.timing.era);
  // The readings that waited in it are still being placed.
  if (stream_.era_is_over()) return;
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
void Connection::challenge() {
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

void Connection::admit() {
  const EntryComposer& entry_composer = *stream_.entry_composer();
  const StreamState& state = entry_composer.state();
  if (state.session.id != open_.session) {
    return reject(fmt::format("another source has connected as '{}'", open_.source));
  }
  if (state.joined || !state.session.ended.empty()) {
    phase_ = Phase::kSending;
    intake_.emplace(context_, link_, stream_, source_,
                    Intake::Ends{[this] { drop(); },
                                 [this](std::string reason) { reject(std::move(reason)); }});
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

void Connection::welcome() {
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

void Connection::on_roster_change() {
  const auto layout = context_.roster.layouts.find(context_.instrument.stream_of(source_));
  if (phase_ != Phase::kSending || !layout_ || layout == context_.roster.layouts.end() ||
      layout->second == *layout_) {
    return;
  }
  drop();
}

void Connection::take(source::Parcel parcel) {
  // Parcels that crossed with `Dropped` are sent again after the next `Welcome`.
  if (phase_ == Phase::kSending) intake_->take(std::move(parcel));
}

source::Pong Connection::pong() const {
  if (phase_ == Phase::kSending) return intake_->pong();
  if (phase_ == Phase::kJoining) return {false, "The timing stream has not recorded the join yet."};
  return {false, stream_.trouble()};
}

void Connection::on_timing() {
  if (phase_ == Phase::kSending) intake_->drain();
}

bool Connection::prompt(source::Tick tick) {
  if (phase_ != Phase::kSending || !open_.follows_timing ||
      link_.backlog_bytes() > kMaxTickBacklog) {
    return false;
  }
  if (!context_.timing.idle) tick.next_in_ns = context_.instrument.window_period().count();
  link_.send(tick);
  return true;
}

void Connection::ask(source::AskPresent question) {
  if (phase_ == Phase::kSending && open_.declares_late) link_.send(question);
}

void Connection::on_dropped() {
  link_.send(source::Dropped{});
  leave();
}

void Connection::drop() {
  on_dropped();
  stream_.detach(*this);
}

void Connection::reject(std::string reason) {
  stream_.complain(fmt::format("A connection was turned away: {}.", reason));
  link_.send(source::Rejected{std::move(reason)});
  leave();
  stream_.detach(*this);
}

void Connection::leave() {
  phase_ = Phase::kOver;
  joining_.reset();
  if (intake_) intake_->stop();
}

}  // namespace halvard::ingest
