#include "source/line.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/check.hpp"
#include "runtime/back_off.hpp"

namespace halvard::source {
namespace {

constexpr Duration kLeastSilence = 50ms;
constexpr Duration kLeastProgress = 90ms;
constexpr Duration kMostPatience = 2s;
/// A move resends the backlog, to an ingest that has its own load. Where that is large or slow
/// to save, it takes longer than a stall of the network does, so a source waits in proportion to
/// both: `Patience` doubles the factor.
constexpr int kSavingFactor = 6;
constexpr Duration kMovingByte{40};
constexpr Duration kLeastMoveCost = 5ms;
constexpr Duration kMostMoveCost = 350ms;
/// An ingest that is saving other streams is busy, not stuck, and gets this many times as long.
constexpr int kBusyFactor = 10;
/// A takeover needs several round trips and etcd, and is not worth breaking off lightly.
constexpr int kOpeningFactor = 4;
/// But an ingest that is cut off from the log or from etcd must be left within promise 4's 5 s,
/// however long the limits have grown. What it says of a takeover changes with each step.
constexpr Duration kLongestOpeningStep = 2500ms;
/// In an overload every switch adds work, so they would feed on each other. Each switch on a
/// timeout therefore multiplies the limits, until an ingest has served for `kCooling`. The one for
/// silence grows more slowly, since a real pause may come at any time.
constexpr int kSilenceHeatFactor = 2;
constexpr int kProgressHeatFactor = 4;
constexpr int kMostHeat = 6;
constexpr Duration kCooling = 2s;
/// Or until it has so often saved all that there was, with no wait of `kLeastSilence` in between.
/// That does not happen in an overload, but soon does after an outage. A relapse keeps one step.
constexpr int kRestsToCool = 12;
constexpr Duration kLeastRest = 1ms;
/// A message gets extra time for its size, as if the network were this slow.
constexpr Duration kSlowestByte{500};
constexpr Duration kLongestPingGap = 100ms;
constexpr Duration kFirstPause = 10ms;
constexpr Duration kLongestPause = 320ms;
constexpr Duration kStandbyRedial = 500ms;
/// It doubles with each return that fails, as one does while etcd is away.
constexpr Duration kFirstHomeDelay = 30s;
constexpr Duration kMostHomeDelay = 3600s;

}  // namespace

Line::Line(Env& env, std::vector<Address> ingests, size_t home, Events events)
    : env_(env),
      ingests_(std::move(ingests)),
      home_(home),
      turn_(home),
      events_(std::move(events)),
      home_delay_(kFirstHomeDelay),
      silence_(kLeastSilence),
      progress_(kLeastProgress),
      move_cost_(kLeastMoveCost, kMostMoveCost) {
  HALVARD_CHECK(!ingests_.empty());
  pausing_ = env_.after({}, [this] { connect(); });
}

void Line::connect() {
  active_ = standby_ ? std::move(standby_) : env_.dial(ingest(0));
  active_->on_message = [this](const Message& message) { receive(message); };
  active_->on_close = [this](const std::string& reason) {
    refusals_ = reason.starts_with(kRefusedPrefix) ? refusals_ + 1 : 0;
    // One ingest alone may not have heard of a new token yet.
    if (refusals_ >= ingests_.size()) {
      const Rejected rejected{fmt::format("{} {}", ingest(0), reason)};
      return events_.on_message({Rejected::kType, encode(rejected)});
    }
    leave(fmt::format("{} cannot be reached: {}", ingest(0), reason));
  };
  opening_ = true;
  events_.on_turn();
  warm_standby();
  homing_ = at_home() ? Pending() : env_.after(home_delay_, [this] { look_home(); });
}

void Line::look_home() {
  homing_ = env_.after(home_delay_, [this] { look_home(); });
  scout_ = env_.dial(ingests_[home_ % ingests_.size()]);
  // For a moment after it has answered, the scout is the standby.
  scout_->on_close = [this](const std::string&) { (scout_ ? scout_ : standby_).reset(); };
  scout_->on_message = [this, asked_at = env_.now()](const Message&) {
    if (!scout_ || opening_ || !trouble_.empty() || env_.now() - asked_at > kCooling) return;
    home_delay_ = std::min(2 * home_delay_, kMostHomeDelay);
    standby_ = std::move(scout_);
    turn_to(home_);
  };
  scout_->send(Ping{});
}

void Line::warm_standby() {
  warming_.cancel();
  if (ingests_.size() < 2) return;
  standby_ = env_.dial(ingest(1));
  standby_->on_message = [](const Message&) {};
  standby_->on_close = [this](const std::string&) {
    warming_ = env_.after(kStandbyRedial, [this] { warm_standby(); });
    standby_.reset();
  };
}

void Line::receive(const Message& message) {
  heard_at_ = env_.now();
  const bool pong = dispatch(message, [&](const Pong& answer) {
    if (pinged_at_) observe(heard_at_ - *std::exchange(pinged_at_, std::nullopt));
    if (!waiting_since_) return;
    if (!answer.trouble.empty() && answer.trouble != trouble_) {
      trouble_ = answer.trouble;
      stepped_at_ = heard_at_;
    }
    log_moved_at_ = heard_at_ - std::max(Duration(answer.stalled_ns), Duration{});
    if (answer.holding) {
      held_ = true;
      waiting_since_ = heard_at_;
    }
  });
  if (!pong) events_.on_message(message);
}

// The one long wait that ends an outage does not say how slow the ingest is.
void Line::learn(PeakPatience& patience, Duration wait) {
  const Instant now = env_.now();
  patience.observe(now, std::min(wait, patience.limit(now)));
}

void Line::observe(Duration round_trip) {
  // It can pass the limit only if this process was held up, which says nothing about the ingest.
  learn(silence_, std::min(round_trip, silence_limit_));
}

void Line::expect(size_t bytes, size_t backlog_bytes) {
  if (waiting_since_ || !active_) return;
  const Instant now = env_.now();
  const Duration most = kMostPatience + kSlowestByte * bytes;
  if (now - satisfied_at_ >= kLeastRest) rests_ = std::min(rests_ + 1, kRestsToCool);
  if (!opening_ && rests_ == kRestsToCool) {
    relapse_.note_well();
    heat_ = std::min(heat_, relapse_.happened() ? 1 : 0);
  }
  if (!opening_ && now - served_since_ >= kCooling) heat_ = 0;
  const auto limit = [&](const PeakPatience& patience, int factor) {
    const auto heated = patience.limit(now) * std::pow(factor, heat_);
    return std::min(std::chrono::duration_cast<Duration>(heated), most);
  };
  move_limit_ =
      std::clamp<Duration>(kMovingByte * backlog_bytes, move_cost_.value(), kMostMoveCost);
  silence_limit_ = limit(silence_, kSilenceHeatFactor);
  progress_limit_ =
      std::max({limit(progress_, kProgressHeatFactor), silence_limit_ * 3 / 2, move_limit_});
  if (opening_) progress_limit_ *= kOpeningFactor;
  waiting_since_ = now;
  heard_at_ = now;
  stepped_at_ = now;
  if (!watching_.waiting() || watch_due_ > now + ping_gap()) arm(ping_gap());
}

void Line::satisfied() {
  satisfied_at_ = env_.now();
  if (opening_ || satisfied_at_ - waiting_since_.value_or(satisfied_at_) >= kLeastSilence)
    rests_ = 0;
  if (waiting_since_ && !opening_ && !held_) {
    const Duration saving = std::min(env_.now() - *waiting_since_, progress_limit_);
    learn(progress_, saving);
    move_cost_.observe(kSavingFactor * saving);
  }
  waiting_since_.reset();
  if (opening_) served_since_ = env_.now();
  if (at_home()) home_delay_ = kFirstHomeDelay;
  opening_ = false;
  held_ = false;
  failures_ = 0;
  refusals_ = 0;
  trouble_.clear();
}

Duration Line::ping_gap() const {
  return std::min(silence_limit_ / 2, kLongestPingGap);
}

void Line::arm(Duration delay) {
  watch_due_ = env_.now() + delay;
  watching_ = env_.after(delay, [this] { watch(); });
}

void Line::watch() {
  if (!waiting_since_) return;
  const Instant now = env_.now();
  const Duration gap = ping_gap();
  // This process was held up itself, and the answer may be lying unread.
  if (now - watch_due_ > gap) return arm(gap / 4);

  const Duration silent = now - heard_at_;
  if (pinged_at_ && now - *pinged_at_ >= silence_limit_ / 2 &&
      silent >= std::max(silence_limit_, move_limit_)) {
    return lose_patience(fmt::format("{} does not answer", ingest(0)));
  }
  if (stuck()) {
    return lose_patience(trouble_.empty() ? fmt::format("{} is saving nothing", ingest(0))
                                          : trouble_);
  }
  if (silent < gap) return arm(gap - silent);
  if (!pinged_at_) {
    active_->send(Ping{});
    pinged_at_ = now;
  }
  arm(gap);
}

bool Line::stuck() const {
  return heard_at_ - std::max(*waiting_since_, log_moved_at_) >= progress_limit_ ||
         env_.now() - *waiting_since_ >= progress_limit_ * kBusyFactor ||
         (opening_ && heard_at_ - stepped_at_ >= kLongestOpeningStep);
}

void Line::lose_patience(std::string why) {
  relapse_.note_trouble(env_.now());
  heat_ = std::min(heat_ + 1, kMostHeat);
  leave(std::move(why));
}

void Line::leave(std::string why) {
  trouble_ = std::move(why);
  ++failures_;
  turn_to(turn_ + 1);
}

void Line::turn_to(size_t turn) {
  active_.reset();
  scout_.reset();
  pinged_at_.reset();
  warming_.cancel();
  homing_.cancel();
  turn_ = turn;
  ++switches_;
  pause_then(failures_ - std::min(failures_, ingests_.size()), [this] { connect(); });
}

void Line::retry() {
  trouble_ = fmt::format("{} lost the stream to another writer", ingest(0));
  // Winning the stream back is no reason to start afresh: a rival needs a gap in which to finish.
  drops_ = dropped_at_ && env_.now() - *dropped_at_ < kCooling ? drops_ + 1 : 0;
  dropped_at_ = env_.now();
  pause_then(drops_, [this] {
    opening_ = true;
    events_.on_turn();
  });
}

void Line::pause_then(size_t repeats, std::function<void()> action) {
  waiting_since_.reset();
  held_ = false;
  Duration pause{};
  if (repeats > 0) {
    // At random, so that two sources which keep taking one stream from each other fall out of step.
    const Duration most = doubled(kFirstPause, repeats - 1, kLongestPause);
    pause = Duration(env_.random() % static_cast<uint64_t>(most.count()));
  }
  pausing_ = env_.after(pause, std::move(action));
}

}  // namespace halvard::source
