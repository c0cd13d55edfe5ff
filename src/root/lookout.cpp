#include "root/lookout.hpp"

#include "instrument/names.hpp"

namespace halvard::root {
namespace {

/// How long a frame may be overdue from a leader that is silent, beyond twice what frames usually
/// take, and from one that is not.
constexpr Duration kSilentGrace = 25ms;
constexpr Duration kTalkingGrace = 300ms;
/// With no frame due, there is no hurry.
constexpr Duration kIdleSilence = 400ms;
/// After a window that comes this late, a leader that talks is excused for this long.
constexpr Duration kSlowLog = 150ms;
constexpr Duration kSlowLogExcuse = 1s;
/// A leader whose frames have all been within the first of these for the second has a log that
/// works, so nothing is left to allow for.
constexpr Duration kPrompt = 50ms;
constexpr Duration kProof = 250ms;
/// A leader that commits more often than this in a window's time is working off a backlog, in long
/// turns with no heartbeat. It may then be silent for up to `kTalkingGrace`.
constexpr int kBusyCommits = 8;
constexpr Duration kRedialDelay = 50ms;
/// A link that has said nothing for this long may be dead without either end knowing.
constexpr Duration kRedialSilence = 2s;

}  // namespace

Lookout::Lookout(Context& context, uint32_t index, Reluctance reluctance, Relapse& slow_log,
                 std::function<void()> take_over)
    : context_(context),
      index_(index),
      reluctance_(reluctance),
      slow_log_(slow_log),
      flowing_since_(context.env.now()),
      prompt_since_(context.env.now()),
      take_over_(std::move(take_over)),
      patience_(45ms, 1s),
      silent_grace_(kSilentGrace, kTalkingGrace),
      // When all start together, the first root goes first.
      heard_at_(context.env.now() + index * 50ms),
      commit_at_(context.env.now()),
      window_at_(context.env.now()) {
  const Instrument& instrument = context.instrument;
  for (uint32_t other = 0; other < instrument.processes.roots; ++other) {
    if (other == index) continue;
    connect(peers_.emplace_back(Peer{address_in(instrument.name, process_name("root", other))}));
  }
  timing_ =
      read_records(*context.log, {instrument.stream_of(kTimingSource), Pulse::max(), {}, true},
                   [this](Offset /*offset*/, const Record& record, const auto& /*parts*/) {
                     if (!record.windows.empty()) allow_for_slow_log();
                     if (record.windows.empty() || record.windows.back().end <= published_) return;
                     if (owed_.size() >= kMaxOwed) owed_.pop_back();
                     owed_.emplace_back(record.windows.back().end,
                                        context_.env.now() + context_.instrument.close_delay);
                     arm();
                   });
  arm();
}

// A log that keeps windows from this root keeps them from the leader too, perhaps for longer.
void Lookout::allow_for_slow_log() {
  const Instant now = context_.env.now();
  const Duration late = now - std::exchange(window_at_, now) - context_.instrument.window_period();
  if (late <= kSlowLog) return;
  slow_log_.note_trouble(now);
  excused_at_ = std::max(excused_at_, now + kSlowLogExcuse);
}

void Lookout::connect(Peer& peer) {
  peer.link = context_.env.dial(peer.address);
  peer.link->on_message = [this, &peer](const Message& message) {
    if (!dispatch(message, [&](const Heartbeat& heartbeat) { hear(peer, heartbeat); })) {
      connect(peer);
    }
  };
  peer.link->on_close = [this, &peer](const std::string& /*reason*/) {
    if (std::exchange(peer.leading, false)) lost_at_ = context_.env.now();
    peer.retry = context_.env.after(kRedialDelay, [this, &peer] { connect(peer); });
    arm();
  };
  peer.link->send(Watch{});
  peer.retry = context_.env.after(kRedialSilence, [this, &peer] { connect(peer); });
}

void Lookout::hear(Peer& peer, const Heartbeat& heartbeat) {
  const Instant now = context_.env.now();
  if (peer.leading) {
    patience_.observe(std::max(now - peer.heard_at - Heartbeat::kInterval, Duration{}));
  }
  peer.leading = true;
  peer.heard_at = heard_at_ = now;
  peer.retry = context_.env.after(kRedialSilence, [this, &peer] { connect(peer); });
  lost_at_.reset();
  if (heartbeat.excused) excused_at_ = std::max(excused_at_, now);
  if (!heartbeat.struggling) {
    struggling_since_.reset();
  } else if (!struggling_since_) {
    struggling_since_ = now;
  }
  arm();
}

void Lookout::saw_commit(Pulse published) {
  const Instant now = context_.env.now();
  if (now - commit_at_ > kTalkingGrace + context_.instrument.window_period()) flowing_since_ = now;
  if (now - flowing_since_ > kSettledTerm) reluctance_ = {};
  const bool overdue = !owed_.empty() && now - owed_.front().second > kPrompt;
  if (overdue || now - commit_at_ > kPrompt + context_.instrument.window_period()) {
    prompt_since_ = now;
  } else if (now - prompt_since_ > kProof) {
    slow_log_.note_well();
    if (!slow_log_.happened()) {
      reluctance_.if_talking = reluctance_.if_silent;
      excused_at_ = std::min(excused_at_, now);
    }
  }
  busy_until_ = std::clamp(busy_until_, now, now + kTalkingGrace) +
                context_.instrument.window_period() / kBusyCommits;
  commit_at_ = now;
  published_ = published;
  for (; !owed_.empty() && owed_.front().first <= published; owed_.pop_front()) {
    silent_grace_.observe(std::max(now - owed_.front().second, Duration{}));
  }
  arm();
}

Instant Lookout::deadline() const {
  Instant silent = std::max(heard_at_, commit_at_) + kIdleSilence;
  std::optional<Instant> failing = struggling_since_;
  if (!owed_.empty()) {
    const Instant stalled_at = std::max(owed_.front().second, commit_at_);
    silent = std::min(silent,
                      std::max(heard_at_ + patience_.value(), stalled_at + silent_grace_.value()));
    const Instant overdue = std::max(stalled_at, excused_at_) + kTalkingGrace + patience_.value();
    failing = std::min(overdue, failing.value_or(overdue));
  }
  Instant due = std::max(silent, busy_until_) + reluctance_.if_silent;
  if (failing) due = std::min(due, *failing + reluctance_.if_talking);
  return std::min(due, lost_at_.value_or(due)) + index_ * 5ms;
}

void Lookout::arm() {
  timer_ = context_.env.after(deadline() - context_.env.now(), take_over_);
}

}  // namespace halvard::root
