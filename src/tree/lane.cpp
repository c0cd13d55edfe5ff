#include "tree/lane.hpp"

#include "base/planted.hpp"
#include "runtime/back_off.hpp"

namespace halvard::tree {
namespace {

/// The home takes its shares back after keeping up for this many windows.
constexpr uint32_t kStreakToReturn = 5;
/// How often a lane in trouble drops useless stand-ins and dials its home afresh.
constexpr Duration kReviewInterval = 1s;
constexpr Duration kWorkingStandInTime = 10s;
/// This many children are tried without slowing down. After that, the trouble is not theirs.
constexpr uint32_t kPromptAttempts = 3;
/// How much longer a lane waits while most of its peers are waiting too.
constexpr int kSharedCauseFactor = 3;
/// How long a child that answers may trail its peers, and may make no progress along with them.
constexpr Duration kBusyTime = 300ms;
constexpr Duration kSharedBusyTime = 2s;
/// A lane that has been behind for the first of these is short of something that every further feed
/// takes more of. It keeps only one for the second, and then tries the others again.
constexpr Duration kLongBehind = 1s;
constexpr Duration kThriftTime = 10s;

Duration backed_off(Duration delay, uint32_t attempts) {
  const uint32_t doublings = attempts - std::min(attempts, kPromptAttempts);
  return doubled(delay, doublings, kReviewInterval);
}

}  // namespace

Lane::Lane(Env& env, Route route, const Subscribe& from, PeerGroup& peers, bool stand_in,
           std::function<void(Delta)> on_delta)
    : env_(env),
      route_(std::move(route)),
      peers_(peers),
      may_stand_in_(stand_in && route_.children.size() > 1),
      on_delta_(std::move(on_delta)),
      frontier_(Frontier(from).subscription(route_.set)) {
  ++peers_.lanes;
  open(0);
}

Lane::~Lane() {
  --peers_.lanes;
  if (owed_since_) --peers_.owing;
}

void Lane::set_available(Pulse end) {
  available_ = end;
  watch(false);
}

void Lane::set_paused(bool paused) {
  paused_ = paused;
  for (auto& [child, feed] : feeds_) {
    feed.link->set_reading(!paused);
    feed.current_at = env_.now();
  }
  watch(true);
}

std::optional<Address> Lane::stand_in() const {
  const auto first = feeds_.upper_bound(0);
  return first == feeds_.end() ? std::nullopt : std::optional(route_.children[first->first]);
}

void Lane::open(size_t child) {
  Feed& feed = feeds_[child] = {env_.dial(route_.children[child]), env_.now(), env_.now()};
  feed.link->on_message = [this, child](const Message& message) {
    Feed& from = feeds_.at(child);
    from.asked_at.reset();
    from.heard = true;
    const bool understood = dispatch(
        message, [&](Delta delta) { receive(child, std::move(delta)); },
        [&](Alive alive) {
          from.stuck = alive.stuck;
          if (std::exchange(from.parts, alive.parts) == alive.parts) return;
          ++peers_.parts;
          from.current_at = env_.now();
          working_until_ = env_.now() + kBusyTime;
        });
    if (!understood) lose(child);
  };
  feed.link->on_close = [this, child](const std::string& /*reason*/) { lose(child); };
  feed.link->send(frontier_.subscription(route_.set));
  if (paused_) feed.link->set_reading(false);
}

bool Lane::unanswered_for(Duration duration) const {
  Instant first_asked = feeds_.empty() ? Instant{} : env_.now();
  for (const auto& [child, feed] : feeds_) {
    if (!feed.asked_at) return false;
    first_asked = std::min(first_asked, *feed.asked_at);
  }
  return env_.now() - first_asked >= duration;
}

bool Lane::is_silent(const Feed& feed) const {
  return !paused_ && feed.asked_at &&
         env_.now() - std::max(*feed.asked_at, feed.current_at) > Working::kPatience;
}

// A stand-in that is at work keeps its place for a long time: a new one would start from nothing,
// and under overload none would ever finish.
void Lane::open_stand_in() {
  if (feeds_.size() - feeds_.count(0) >= kMaxStandIns) {
    const auto given_up = std::find_if(feeds_.upper_bound(0), feeds_.end(), [&](const auto& item) {
      const Duration allowed = item.second.heard ? kWorkingStandInTime : peers_.patience.value();
      return env_.now() - item.second.current_at > allowed;
    });
    if (given_up == feeds_.end()) return;
    feeds_.erase(given_up);
  }
  const size_t others = route_.children.size() - 1;
  for (size_t tried = 0; tried < others; ++tried) {
    const size_t child = 1 + next_stand_in_++ % others;
    if (!feeds_.contains(child)) return open(child);
  }
}

void Lane::receive(size_t child, Delta delta) {
  const Frontier::Fit fit = frontier_.fit(delta);
  if (fit == Frontier::Fit::kUnusable) return open(child);
  if (fit == Frontier::Fit::kDuplicate) {
    credit(child, delta);
    if (planted(Bug::kDeltaAddedTwice)) on_delta_(std::move(delta));
    return;
  }
  if (peers_.accepts && !peers_.accepts(delta)) return lose(child);
  const Pulse before = frontier_.lowest();
  frontier_.advance(delta);
  const bool progressed = frontier_.lowest() > before;
  if (progressed) {
    // A stand-in's first delivery says how late the home was, not how long the work takes.
    if (child == 0 || feeds_.at(child).streak > 0) {
      peers_.patience.observe(owed_since_ ? env_.now() - *owed_since_ : Duration{});
    }
    // A home that is first all the same was not the trouble, and is halfway to having its shares
    // back.
    if (child == 0) feeds_.at(0).streak += kStreakToReturn / 2;
    attempts_ = 0;
    progress_at_ = env_.now();
    fastest_ = child;
  }
  credit(child, delta);
  watch(progressed);
  on_delta_(std::move(delta));
}

void Lane::credit(size_t child, const Delta& delta) {
  Feed& feed = feeds_.at(child);
  const bool current = delta.end >= frontier_.of(delta.shares.front());
  if (current) feed.current_at = env_.now();
  feed.streak = current && delta.shares.size() == route_.set.shares.size() ? feed.streak + 1 : 0;
  if (child == 0 && feed.streak >= kStreakToReturn) {
    feeds_.erase(feeds_.upper_bound(0), feeds_.end());
    next_stand_in_ = 0;
  }
}

void Lane::lose(size_t child) {
  feeds_.erase(child);
  if (feeds_.empty() && !retry_.waiting()) {
    retry_ = env_.after(attempts_ == 0 ? Duration{} : backed_off(2ms, attempts_), [this] {
      if (!feeds_.empty()) return;
      ++attempts_;
      const bool home_turn = !may_stand_in_ || attempts_ % (kPromptAttempts + 1) == 0;
      home_turn ? open(0) : open_stand_in();
    });
  }
  if (!review_.waiting()) review_ = env_.after(kReviewInterval / 4, [this] { review(); });
}

void Lane::watch(bool progressed) {
  if (paused_ || frontier_.lowest() >= available_) {
    if (std::exchange(owed_since_, {})) --peers_.owing;
    deadline_.cancel();
  } else if (progressed || !owed_since_) {
    if (!std::exchange(owed_since_, env_.now())) {
      ++peers_.owing;
      behind_since_ = env_.now();
    }
    probe_after(peers_.patience.value() / 2);
  }
}

void Lane::probe() {
  for (auto& [child, feed] : feeds_) {
    if (feed.asked_at) continue;
    feed.asked_at = env_.now();
    feed.link->send(Probe{});
  }
}

void Lane::probe_after(Duration delay) {
  deadline_ = env_.after(delay, [this] {
    probe();
    deadline_ = env_.after(peers_.patience.value() / 2, [this] { overdue(); });
  });
}

bool Lane::deserves_time() const {
  const Instant now = env_.now();
  if (now < working_until_) return true;
  const Duration stalled = now - owed_since_.value_or(now);
  // A lane that was level a moment ago has only met a jump in the pulse IDs.
  const bool backlog = available_ - frontier_.lowest() > peers_.backlog_pulses &&
                       (progress_at_ == Instant{} || now - behind_since_ > kLongBehind);
  if (backlog && stalled < kBusyTime) return true;
  const bool shared = backlog || peers_.mostly_owing() || now < thrifty_until_;
  if (shared && stalled < kSharedCauseFactor * peers_.patience.value()) return true;
  // Where a backlog comes in large pieces, progress is seldom, but it has been made before.
  const Duration shared_time = std::clamp<Duration>(owed_since_.value_or(now) - behind_since_,
                                                    kSharedBusyTime, kWorkingStandInTime);
  const auto at_work = std::ranges::count_if(feeds_, [&](const auto& item) {
    return !item.second.asked_at && (shared || !item.second.stuck);
  });
  // If two are at work on a backlog and get nowhere, a third would hardly do better.
  if (backlog && at_work > 1) return stalled < kWorkingStandInTime;
  return at_work > 0 && (shared ? stalled < shared_time : now - behind_since_ < kBusyTime);
}

void Lane::overdue() {
  const Duration half = peers_.patience.value() / 2;
  if (deserves_time()) return probe_after(half);
  ++attempts_;
  if (const auto home = feeds_.find(0); home != feeds_.end()) home->second.streak = 0;
  if (may_stand_in_) open_stand_in();
  probe_after(backed_off(2 * half, attempts_) - half);
  if (!review_.waiting()) review_ = env_.after(kReviewInterval, [this] { review(); });
}

void Lane::thin_out() {
  const Instant now = env_.now();
  const bool crawling = owed_since_ && now - behind_since_ > kLongBehind;
  // A home that has not been left behind is kept, since the plan spreads the load evenly.
  const size_t kept = feeds_.contains(0) && !feeds_.at(0).asked_at ? 0 : fastest_;
  if (!crawling || feeds_.size() < 2 || !feeds_.contains(kept)) return;
  std::erase_if(feeds_, [kept](const auto& item) { return item.first != kept; });
  thrifty_until_ = now + kThriftTime;
}

void Lane::review() {
  // A feed that others have left behind would only catch up through windows that nobody needs,
  // and a silent one's link may be dead.
  const auto useless = [&](const auto& item) {
    return progress_at_ - item.second.current_at > kReviewInterval / 2 || is_silent(item.second);
  };
  std::erase_if(feeds_, useless);
  // With no windows coming, the home cannot show that it keeps up. That it answers is enough.
  const bool idle = !owed_since_ && env_.now() - progress_at_ > kReviewInterval;
  if (const auto home = feeds_.find(0); idle && home != feeds_.end() && home->second.heard) {
    feeds_.erase(std::next(home), feeds_.end());
    attempts_ = 0;
  }
  thin_out();
  const bool healthy = feeds_.size() == 1 && feeds_.contains(0) && attempts_ == 0;
  if (!feeds_.contains(0) && (feeds_.empty() || env_.now() >= thrifty_until_)) open(0);
  if (healthy) return;
  probe();
  review_ = env_.after(kReviewInterval, [this] { review(); });
}

}  // namespace halvard::tree
