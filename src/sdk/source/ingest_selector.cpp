#include "sdk/source/ingest_selector.hpp"

#include <algorithm>
#include <utility>

#include "base/check.hpp"
#include "runtime/back_off.hpp"
#include "runtime/port.hpp"

namespace halvard::source {
namespace {

/// A move, with its takeover and resending, costs about so many round trips to the log.
constexpr int kRoundTripsOfMove = 9;
/// Most of that is syncs, which do not grow with a slow host's round trips. Only so many do.
constexpr int kRoundTripsBesideSyncs = 3;
constexpr Duration kSyncsOfMove = kRoundTripsOfMove * kLeastWait;
/// A link is taken for dead only if it would have delivered at this part of the usual bandwidth.
constexpr int kNarrowestPart = 10;
constexpr Duration kLongestGap = kLongestWait / 10;

Duration price_of_move(Duration round_trip) {
  return std::max(3 * kLeastWait, std::min(kRoundTripsOfMove * round_trip,
                                           kSyncsOfMove + kRoundTripsBesideSyncs * round_trip));
}

}  // namespace

IngestSelector::IngestSelector(Env& env, std::string source, std::vector<Address> ingests,
                               size_t first, Events events)
    : env_(env),
      source_(std::move(source)),
      ingests_(std::move(ingests)),
      events_(std::move(events)),
      next_(first) {
  HALVARD_CHECK(!ingests_.empty());
  timer_ = env_.after({}, [this] { connect(); });
}

void IngestSelector::connect() {
  if (standbys_.empty()) {
    active_ = {next_++ % ingests_.size()};
  } else {
    active_ = {standbys_.front().index, std::move(standbys_.front().link)};
    standbys_.pop_front();
  }
  if (!active_.link) active_.link = env_.dial(active_address());
  active_.link->gather_sends();
  active_.link->on_message = std::bind_front(&IngestSelector::receive, this);
  active_.link->on_close = std::bind_front(&IngestSelector::on_close, this);
  for (Standby& standby : standbys_) standby.wins = 0;
  while (standbys_.size() < std::min(kStandbys, ingests_.size() - 1)) add_standby();
  compared_at_ = env_.now();
  events_.on_turn();
}

/// One that has closed, or has long been silent, gives way to the next.
void IngestSelector::keep_standbys() {
  const size_t lost = standbys_.remove_if([this](const Standby& standby) {
    return !standby.link || standby.silence(env_.now()) >= kLongestWait;
  });
  for (size_t added = 0; added < lost; ++added) add_standby();
}

void IngestSelector::add_standby() {
  size_t index = active_.index;
  while (index == active_.index || std::ranges::count(standbys_, index, &Standby::index) > 0) {
    index = next_++ % ingests_.size();
  }
  Standby& standby = standbys_.emplace_back();
  standby.index = index;
  standby.link = env_.dial(ingests_[index]);
  standby.link->on_close = [&standby](const std::string& /*reason*/) { standby.link.reset(); };
  standby.link->on_message = [this, &standby](const Message& message) {
    std::ignore = dispatch(message, [&](const LogReached& answer) {
      standby.take(answer, env_.now());
      if (wait_) on_answer(standby);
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
        for (Standby& standby : standbys_) {
          if (standby.showing) standby.showing->lead = 0;
        }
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
  for (Standby& standby : standbys_) standby.showing.reset();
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

void IngestSelector::ping_all() {
  keep_standbys();
  active_.ping(source_, env_.now());
  for (Standby& standby : standbys_) standby.ping(source_, env_.now());
}

// An ingest that is always slow is never late, so it is held against the standbys now and then. A
// source that is slow itself makes any answer late by chance, so a standby's worst is the measure.
void IngestSelector::compare() {
  const Instant now = compared_at_ = env_.now();
  for (Standby& standby : standbys_) {
    std::shift_right(standby.compared.begin(), standby.compared.end(), 1);
    standby.compared.front() = standby.round_trip;
    const bool won =
        standby.link && standby.round_trip > Duration{} && standby.silence(now) < kLeastWait &&
        active_.round_trip > 2 * std::ranges::max(standby.compared) + kLeastWait + wait_->allowance;
    standby.wins = won ? standby.wins + 1 : std::max<size_t>(standby.wins, 1) - 1;
  }
  keep_standbys();
  // No standby could be that much better than an ingest that is this quick.
  if (usual_.value() > 4 * kLeastWait) return ping_all();
  active_.round_trip = {};
}

void IngestSelector::watch() {
  const Instant now = env_.now();
  // The link may be dead, and only a new one would show that.
  if (now - wait_->heard_at > kLongestWait + kNarrowestPart * wait_->allowance &&
      active_.silence(now) > Duration{}) {
    return leave(fmt::format("{} does not answer", active_address()));
  }
  ping_all();
  timer_ = env_.after(std::clamp((now - wait_->since) / 8, kLeastWait, kLongestGap),
                      [this] { watch(); });
}

// Judging only here, a source that was held up itself has first read what came meanwhile.
void IngestSelector::on_answer(Standby& standby) {
  const Instant now = env_.now();
  Wait& wait = *wait_;
  // Until now there was nowhere better to go, and the log may have been away.
  if (std::ranges::none_of(standbys_, [](const Standby& one) { return one.showing.has_value(); }))
    wait.excused_at = now;
  if (!standby.showing)
    standby.showing = {.answered_at = Instant::min(), .quickest = standby.round_trip};
  Standby::Showing& showing = *standby.showing;
  // Answers that come in a burst, as when a pause of everything ends, prove only one thing.
  if (now - standby.round_trip < showing.answered_at) return;
  showing.answered_at = now;
  showing.quickest = std::min(showing.quickest, standby.round_trip);
  const Duration cost =
      doubled(price_of_move(showing.quickest) + wait.allowance, moves_.at(now), kLongestWait);
  const Duration silence = wait.reached_log ? active_.silence(now) : now - wait.since;
  // A queue at this machine's own port would follow the source to any ingest.
  if (++showing.lead >= kProofs && silence >= cost && env_.port().allows_remedy(silence - cost)) {
    leave_for(standby,
              trouble_.empty() ? fmt::format("{} does not answer", active_address()) : trouble_);
  } else if (now - wait.excused_at >= saving_limit_.value() + wait.allowance) {
    saving_limit_.note_broken_off();
    leave_for(standby,
              trouble_.empty() ? fmt::format("{} is saving nothing", active_address()) : trouble_);
  } else if (standby.wins >= kProofs && env_.port().has_room()) {
    leave_for(standby, fmt::format("{} is slow", active_address()));
  }
}

void IngestSelector::leave_for(const Standby& standby, std::string why) {
  standbys_.splice(standbys_.begin(), standbys_,
                   std::ranges::find(standbys_, standby.index, &Standby::index));
  leave(std::move(why));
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
