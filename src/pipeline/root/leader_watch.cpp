#include "pipeline/root/leader_watch.hpp"

#include "model/instrument/names.hpp"

namespace halvard::root {
namespace {

/// An entry larger than a frame, such as a run's final totals, is given the time to travel at this
/// rate. The next root would only have to send it again.
constexpr uint64_t kUsualEntryBytes = uint64_t{4} << 20;
constexpr double kSlowestBytesPerSecond = 2e6;

Duration time_to_send(uint64_t bytes) {
  const auto excess = static_cast<double>(bytes - std::min(bytes, kUsualEntryBytes));
  return std::chrono::duration_cast<Duration>(1s * (excess / kSlowestBytesPerSecond));
}

std::optional<Owed> owed_if(bool owed, uint64_t mark) {
  return owed ? std::optional(Owed{mark}) : std::nullopt;
}

}  // namespace

// The next window has to come within the wait for the log, to show that the log works.
LeaderWatch::Waits::Waits(Duration window_period, Instant now)
    : for_leader(kLeastWait, kLongestWait / 4),
      for_log(window_period + 2 * kLeastWait, window_period + kLongestWait) {
  // Processes that start together slow each other down, and no delay is known yet.
  for_leader.allow_for(kLongestWait, now);
}

void LeaderWatch::Waits::note_lost_lead(Duration uncommitted_for, Instant now) {
  for_leader.double_up({}, now);
  for_log.double_up(uncommitted_for, now);
}

std::optional<Duration> LeaderWatch::Clock::await(std::optional<Owed> next, Instant now) {
  if (next == owed) return std::nullopt;
  const Duration took = now - std::exchange(since, now);
  return std::exchange(owed, next) ? std::optional(took) : std::nullopt;
}

LeaderWatch::LeaderWatch(Env& env, const Instrument& instrument, uint32_t index, Waits& waits,
                         std::function<void(std::string_view)> take_over)
    : env_(env),
      instrument_(instrument),
      index_(index),
      waits_(waits),
      take_over_(std::move(take_over)),
      next_word_at_(env.now()) {
  for (uint32_t other = 0; other < instrument.processes.roots; ++other) {
    if (other != index) connect(peers_.emplace_back(Peer{other}));
  }
  arm();
  time_own_turn();
}

// A root that waits for a core hears the leader late, and the leader may wait as long.
void LeaderWatch::time_own_turn() {
  const Duration period = std::max(instrument_.window_period(), 4 * kLeastWait);
  turn_ = env_.after(period, [this, due = env_.now() + period] {
    waits_.for_leader.allow_for(env_.now() - due, env_.now());
    time_own_turn();
  });
}

void LeaderWatch::connect(Peer& peer) {
  peer.link = env_.dial(address_in(instrument_.name, process_name("root", peer.index)));
  peer.link->on_message = [this, &peer](const Message& message) {
    if (!dispatch(message, [&](const LeaderProgress& progress) { hear(peer, progress); })) {
      peer.link.reset();
    }
  };
  peer.link->on_close = [this, &peer](const std::string& /*reason*/) {
    link_closed_ = link_closed_ || leader_ == peer.index;
    redial_after(peer, 2 * kLeastWait);
    arm();
  };
  peer.link->send(Watch{});
  // A silent link may be dead without either end knowing.
  redial_after(peer, kLongestWait);
}

void LeaderWatch::redial_after(Peer& peer, Duration delay) {
  peer.redial = env_.after(delay, [this, &peer] { connect(peer); });
}

void LeaderWatch::hear(Peer& peer, const LeaderProgress& progress) {
  redial_after(peer, kLongestWait);
  leader_ = peer.index;
  said_ = progress;
  link_closed_ = false;
  heard_at_ = env_.now();
  next_word_at_ =
      env_.now() + std::clamp(Duration(progress.next_within_ns), Duration{}, kLongestWait);
  if (!progress.lacks_etcd) asking_etcd_.cancel();
  if (progress.lacks_etcd && !asking_etcd_.waiting()) check_own_etcd(false);
  review();
}

// It asks twice, so that a leader has time to notice an etcd that is back for everybody.
void LeaderWatch::check_own_etcd(bool answered_before) {
  asking_etcd_ = env_.meta().get_latest(instrument_.name, [=, this](const auto& answer) {
    const bool answered = answer.has_value();
    if (answered && answered_before) return std::function(take_over_)("the leader lacks etcd");
    asking_etcd_ = env_.after(2 * kLongestWait, [=, this] { check_own_etcd(answered); });
  });
}

void LeaderWatch::update(const Readiness& own) {
  const Instant now = env_.now();
  // A leader that commits is alive, though this root may not hear it.
  if (own.published > std::max(own_.published, said_.published) && !said_.publishing) {
    next_word_at_ = std::max(next_word_at_, now + instrument_.window_period());
  }
  // A log that keeps windows from this root keeps the leader's commits back too.
  if (own.window_at && own_.window_at) {
    const Duration late = *own.window_at - *own_.window_at - instrument_.window_period();
    if (late > 2 * kLeastWait) {
      waits_.for_log.allow_for(late, now);
      // A delay that the wait has grown to cover must not also start it again.
      if (2 * late > waits_.for_log.value(now)) log_resumed_at_ = now;
    }
  }
  own_ = own;
  review();
}

// A root that is often behind the leader would do no better when the leader is behind for once.
// The leader's own lateness teaches nothing, so one on a slow host does not get to stay.
void LeaderWatch::allow_for_own_lateness(Pulse complete_before) {
  const Instant now = env_.now();
  if (!own_.gathered_before) return trailing_.reset();
  if (trailing_ && *own_.gathered_before >= trailing_->first) {
    waits_.for_leader.allow_for(now - trailing_->second, now);
    trailing_.reset();
  }
  if (!trailing_ && *own_.gathered_before < complete_before) trailing_ = {complete_before, now};
}

void LeaderWatch::review() {
  const Instant now = env_.now();
  const Pulse complete_before = std::max(said_.complete_before, own_.complete_before);
  allow_for_own_lateness(complete_before);
  const bool ahead = own_.gathered_before > complete_before;
  complete_.await(owed_if(ahead && !said_.held, complete_before.value), now);
  other_.await(said_.held ? std::nullopt : own_.owed, now);
  saving_.await(owed_if(said_.saving, said_.saved.value), now);
  const Offset published = std::max(said_.published, own_.published);
  if (const auto took = publishing_.await(owed_if(said_.publishing, published.value), now)) {
    waits_.for_log.allow_for(*took, now);
  }
  if (const auto took = committing_.await(owed_if(said_.publishing, 0), now)) {
    waits_.for_commit.note_finished(std::min(*took, waits_.for_commit.value() / 2));
  }
  arm();
}

std::pair<Instant, std::string_view> LeaderWatch::deadline() const {
  const Instant now = env_.now();
  const Duration wait = said_.idle ? waits_.for_leader.most() : waits_.for_leader.value(now);
  // Standbys take turns, by their numbers.
  const Duration turn = (index_ - (leader_ && *leader_ < index_ ? 1 : 0)) * wait;
  if (link_closed_) return {heard_at_ + turn, "the leader has gone"};
  if (peers_.empty()) return {now, "there is no other root"};

  std::pair<Instant, std::string_view> first{std::max(next_word_at_, awake_at_) + wait,
                                             "no leader is heard"};
  const auto consider = [&](const Clock& clock, Duration allowed, std::string_view why) {
    if (!clock.owed) return;
    first = std::min(first, {std::max(clock.since, awake_at_) + clock.owed->grace + allowed, why});
  };
  const auto for_log = [&](const Clock& clock) {
    const Instant due = std::max(clock.since, log_resumed_at_) + waits_.for_log.value(now);
    const bool log_works =
        own_.window_at && due <= *own_.window_at + instrument_.window_period() + 2 * kLeastWait;
    return log_works ? std::min(due - clock.since, waits_.for_log.most()) : waits_.for_log.most();
  };
  consider(complete_, wait, "the leader is behind");
  const Duration for_commit = waits_.for_commit.value();
  consider(publishing_, for_log(publishing_) + for_commit - kLongestWait,
           "the leader's summaries do not commit");
  consider(saving_, waits_.for_log.value(now) + for_commit, "the leader's bins do not commit");
  if (own_.published >= said_.published) {
    consider(other_, for_log(other_) + for_commit - kLongestWait,
             "the leader lacks what this root has");
  }
  first.first += turn + time_to_send(said_.largest_bytes);
  // With a backlog, this root would have to start reading it afresh.
  if (leader_ && !own_.gathered_before) first.first += kLatestPartial;
  return first;
}

void LeaderWatch::arm() {
  const Instant due = std::max(deadline().first, env_.now());
  timer_ = env_.after(due - env_.now(), [this, due] {
    if (link_closed_ || peers_.empty()) return std::function(take_over_)(deadline().second);
    if (!checking_.waiting()) check_own_delay(due);
  });
}

// A root that is slow or stopped itself hears the leader late. One round trip to etcd, which a
// takeover needs anyway, shows that, and lets through whatever was queued for this root.
void LeaderWatch::check_own_delay(Instant due) {
  checking_ = env_.meta().get(instrument_.name, [this, due](const auto& /*answer*/) {
    const Instant now = env_.now();
    if (now - due > kLeastWait / 2 && awake_at_ <= heard_at_) {
      waits_.for_leader.allow_for(now - due, now);
      awake_at_ = now;
    }
    const auto [still_due, why] = deadline();
    if (still_due > now) return arm();
    const auto outlasts = [&](const Clock& clock) {
      return clock.owed && now - clock.since >= waits_.for_commit.value();
    };
    if (outlasts(publishing_) || outlasts(saving_)) waits_.for_commit.note_broken_off();
    return std::function(take_over_)(why);
  });
}

}  // namespace halvard::root
