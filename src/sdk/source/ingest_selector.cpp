#include "sdk/source/ingest_selector.hpp"

#include <algorithm>
#include <utility>

#include "base/check.hpp"
#include "runtime/back_off.hpp"

namespace halvard::source {
namespace {

/// A move, with its takeover and resending, costs about so many round trips to the log.
constexpr int kRoundTripsOfMove = 9;
/// The standby must be better so many times, since once may be chance.
constexpr size_t kProofs = 3;
/// A link is taken for dead only if it would have delivered at this part of the usual bandwidth.
constexpr int kNarrowestPart = 10;
constexpr Duration kLongestGap = kLongestWait / 10;

}  // namespace

IngestSelector::IngestSelector(Env& env, std::string source, std::vector<Address> ingests,
                               size_t first, Events events)
    : env_(env),
      source_(std::move(source)),
      ingests_(std::move(ingests)),
      events_(std::move(events)) {
  HALVARD_CHECK(!ingests_.empty());
  standby_.index = first % ingests_.size();
  timer_ = env_.after({}, [this] { connect(); });
}

void IngestSelector::connect() {
  active_ = {standby_.index, std::move(standby_.link)};
  if (!active_.link) active_.link = env_.dial(active_address());
  active_.link->gather_sends();
  active_.link->on_message = std::bind_front(&IngestSelector::receive, this);
  active_.link->on_close = std::bind_front(&IngestSelector::on_close, this);
  standby_ = {active_.index};
  keep_standby();
  compared_at_ = env_.now();
  comparisons_lost_ = 0;
  events_.on_turn();
}

/// One that has closed, or has long been silent, gives way to the next.
void IngestSelector::keep_standby() {
  if (ingests_.size() < 2 || (standby_.link && standby_.silence(env_.now()) < kLongestWait)) return;
  standby_ = {(standby_.index + 1) % ingests_.size()};
  if (standby_.index == active_.index) standby_.index = (active_.index + 1) % ingests_.size();
  if (wait_) wait_->standby_answered_at.reset();
  standby_.link = env_.dial(ingests_[standby_.index]);
  standby_.link->on_close = [this](const std::string& /*reason*/) { standby_.link.reset(); };
  standby_.link->on_message = [this](const Message& message) {
    std::ignore = dispatch(message, [this](const LogReached& answer) {
      standby_.take(answer, env_.now());
      if (wait_) on_standby_answer();
    });
  };
}

void IngestSelector::receive(const Message& message) {
  const Instant now = env_.now();
  if (wait_) wait_->heard_at = now;
  const bool own = dispatch(
      message,
      [&](const LogReached& answer) {
        active_.take(answer, now);
        if (!wait_) return;
        wait_->standby_lead = 0;
        wait_->reached_log = true;
      },
      [&](const Pong& answer) {
        if (!wait_) return;
        if (!answer.trouble.empty()) trouble_ = answer.trouble;
        if (answer.holding) wait_->excused_at = now;
        wait_->held = wait_->held || answer.holding;
      });
  if (!own) events_.on_message(message);
}

void IngestSelector::on_close(const std::string& reason) {
  refusals_ = reason.starts_with(kRefusedPrefix) ? refusals_ + 1 : 0;
  // One ingest alone may not have heard of a new token yet.
  if (refusals_ >= ingests_.size() && !events_.outlasts_refusal()) {
    const Rejected rejected{fmt::format("{} {}", active_address(), reason)};
    return events_.on_message({Rejected::kType, encode(rejected)});
  }
  leave(fmt::format("{} cannot be reached: {}", active_address(), reason));
}

void IngestSelector::expect(size_t bytes) {
  if (wait_ || !active_.link) return;
  const Instant now = env_.now();
  wait_ = {.since = now, .allowance = kWaitForByte * bytes, .heard_at = now, .excused_at = now};
  timer_ = env_.after(usual_.value(), [this] { watch(); });
  if (now - compared_at_ >= kLongestGap) compare();
}

void IngestSelector::satisfied(std::optional<Duration> took) {
  if (wait_) {
    if (took && !wait_->held) {
      usual_.observe(*took);
      saving_limit_.note_finished(*took);
    }
    timer_.cancel();
  }
  wait_.reset();
  failures_ = 0;
  refusals_ = 0;
  trouble_.clear();
}

void IngestSelector::ping_both() {
  keep_standby();
  active_.ping(source_, env_.now());
  if (standby_.link) standby_.ping(source_, env_.now());
}

/// An ingest that is always slow is never late, so it is held against the standby now and then.
void IngestSelector::compare() {
  const Instant now = compared_at_ = env_.now();
  const bool lost = standby_.link && standby_.round_trip > Duration{} &&
                    standby_.silence(now) < kLeastWait &&
                    active_.round_trip > 2 * standby_.round_trip + kLeastWait + wait_->allowance;
  comparisons_lost_ = lost ? comparisons_lost_ + 1 : std::max<size_t>(comparisons_lost_, 1) - 1;
  keep_standby();
  // No standby could be that much better than an ingest that is this quick.
  if (usual_.value() > 4 * kLeastWait) return ping_both();
  active_.round_trip = {};
}

void IngestSelector::watch() {
  const Instant now = env_.now();
  // The link may be dead, and only a new one would show that.
  if (now - wait_->heard_at > kLongestWait + kNarrowestPart * wait_->allowance &&
      active_.silence(now) > Duration{}) {
    return leave(fmt::format("{} does not answer", active_address()));
  }
  ping_both();
  timer_ = env_.after(std::clamp((now - wait_->since) / 8, kLeastWait, kLongestGap),
                      [this] { watch(); });
}

// Judging only here, a source that was held up itself has first read what came meanwhile.
void IngestSelector::on_standby_answer() {
  const Instant now = env_.now();
  Wait& wait = *wait_;
  // Until now there was nowhere better to go, and the log may have been away.
  if (!wait.standby_answered_at) {
    wait.excused_at = now;
    wait.standby_lead = 0;
    wait.quickest = standby_.round_trip;
  }
  // Answers that come in a burst, as when a pause of everything ends, prove only one thing.
  if (now - standby_.round_trip < wait.standby_answered_at) return;
  wait.standby_answered_at = now;
  wait.quickest = std::min(wait.quickest, standby_.round_trip);
  const Duration cost =
      std::max(kRoundTripsOfMove * wait.quickest, 3 * kLeastWait) + wait.allowance;
  const Duration silence = wait.reached_log ? active_.silence(now) : now - wait.since;
  if (++wait.standby_lead >= kProofs && silence >= doubled(cost, moves_.at(now), kLongestWait)) {
    leave(trouble_.empty() ? fmt::format("{} does not answer", active_address()) : trouble_);
  } else if (now - wait.excused_at >= saving_limit_.value() + wait.allowance) {
    saving_limit_.note_broken_off();
    leave(trouble_.empty() ? fmt::format("{} is saving nothing", active_address()) : trouble_);
  } else if (comparisons_lost_ >= kProofs) {
    leave(fmt::format("{} is slow", active_address()));
  }
}

void IngestSelector::leave(std::string why) {
  trouble_ = std::move(why);
  active_.link.reset();
  ++switches_;
  moves_.add(env_.now());
  ++failures_;
  pause_then(failures_ - std::min(failures_, ingests_.size()), [this] { connect(); });
}

void IngestSelector::retry() {
  trouble_ = fmt::format("{} lost the stream to another writer", active_address());
  // Winning the stream back is no reason to start afresh: a rival needs a gap in which to finish.
  pause_then(drops_.at(env_.now()), [this] { events_.on_turn(); });
  drops_.add(env_.now());
}

void IngestSelector::pause_then(size_t repeats, std::function<void()> action) {
  wait_.reset();
  Duration pause{};
  if (repeats > 0) {
    // At random, so that two sources which keep taking one stream from each other fall out of step.
    const Duration most = doubled(kLeastWait, repeats - 1, kLongestGap);
    pause = Duration(env_.random() % static_cast<uint64_t>(most.count()));
  }
  timer_ = env_.after(pause, std::move(action));
}

}  // namespace halvard::source
