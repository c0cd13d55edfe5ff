#include "pipeline/tree/route_reader.hpp"

#include "base/planted.hpp"
#include "runtime/back_off.hpp"

namespace halvard::tree {

RouteReader::RouteReader(Env& env, Route route, const Subscribe& from, PeerGroup& peers,
                         bool stand_in, Events events)
    : env_(env),
      route_(std::move(route)),
      peers_(peers),
      may_stand_in_(stand_in && route_.children.size() > 1),
      events_(std::move(events)),
      frontier_(Frontier(from).subscription(route_.set)),
      told_from_(route_.set.shares.front() == Share{0} ? Pulse::max() : from.told_from),
      told_end_(told_from_),
      was_idle_(told_from_ != Pulse::max()) {
  peers_.route_readers.push_back(this);
  open(0);
  for (size_t child = 0; child < std::min(route_.children.size(), 1 + kMaxStandIns); ++child) {
    peers_.spares.keep(env, route_.children[child]);
  }
  if (!may_stand_in_) return;
  // Two homes on one host may need the same stand-in at once.
  const auto has_same_stand_in = [this](const RouteReader* other) {
    return other->may_stand_in_ && other->route_.set.source == route_.set.source &&
           other->route_.children[1] == route_.children[1];
  };
  peers_.spares.keep(env, route_.children[1],
                     std::ranges::count_if(peers_.route_readers, has_same_stand_in));
}

RouteReader::~RouteReader() {
  std::erase(peers_.route_readers, this);
}

void RouteReader::set_available(Pulse end, Pulse overdue) {
  overdue_ = overdue;
  while (!available_.empty() && available_.back().first >= end) available_.pop_back();
  if (available_.size() == kMaxAvailable) available_.pop_front();
  available_.emplace_back(end, env_.now());
  watch();
}

void RouteReader::set_paused(bool paused) {
  paused_ = paused;
  for (const Feed& feed : feeds_) feed.link->set_reading(!paused && !feed.early);
  for (auto& [end, since] : available_) since = env_.now();
  go_on_soon();
  watch();
}

void RouteReader::skip_to(Pulse pulse) {
  // Share 0 skips them too, so nobody will tell of them, even if this route is already past them.
  told_end_ = std::max(told_end_, pulse);
  if (pulse <= frontier_.lowest()) return;
  frontier_.skip_to(pulse);
  on_progress();
}

void RouteReader::note_events(Pulse pulse, uint32_t width) {
  if (route_.set.shares.front().value < width) busy_until_ = std::max(busy_until_, pulse + 1);
}

// Share 0 is never idle, so a window that is out of turn is told again.
void RouteReader::tell(Delta& delta) {
  if (delta.begin != told_end_) return;
  told_end_ = delta.end;
  if (route_.set.shares.front().value >= delta.width && delta.end > frontier_.lowest())
    idle_.push_back(
        {.begin = delta.begin, .end = delta.end, .gaps = delta.gaps, .width = delta.width});
  if (idle_.size() == 1 && is_next_idle() && idle_.front().begin == delta.begin) {
    std::ranges::copy(pass_idle(), std::back_inserter(delta.shares));
    return;
  }
  if (idle_.size() > kMaxIdleWindows) {
    idle_.clear();
    told_from_ = told_end_;
    feeds_.clear();
    redialling_.cancel();
    open(0);
  }
  go_on_soon();
  watch();
}

bool RouteReader::needs_child() const {
  const Pulse next = frontier_.lowest();
  return next < std::max(told_end_, busy_until_) && !is_next_idle();
}

bool RouteReader::is_early(const Delta& delta) const {
  const Pulse next = frontier_.lowest();
  return delta.begin > next && (next >= told_end_ || is_next_idle());
}

std::vector<Share> RouteReader::pass_idle() {
  const Pulse begin = idle_.front().begin;
  const Pulse end = idle_.front().end;
  std::vector<Share> shares = route_.set.shares;
  std::erase_if(shares, [this, end](Share share) { return frontier_.of(share) >= end; });
  frontier_.skip_to(end);
  was_idle_ = true;
  last_delay_ = {};
  bool home_keeps_up = false;
  for (Feed& feed : feeds_) {
    if (feed.next < begin) continue;
    feed.next = std::max(feed.next, end);
    home_keeps_up = home_keeps_up || feed.child == 0;
  }
  if (home_keeps_up && feeds_.size() > 1) note_home(false);
  on_progress();
  return shares;
}

void RouteReader::go_on_soon() {
  const auto has_early = [](const Feed& feed) { return feed.early.has_value(); };
  if (!going_on_.waiting() && (is_next_idle() || std::ranges::any_of(feeds_, has_early)))
    going_on_ = env_.after({}, [this] { go_on(); });
}

void RouteReader::go_on() {
  if (paused_) return;
  if (is_next_idle()) {
    Delta blank = idle_.front();
    blank.shares = pass_idle();
    return events_.on_delta(std::move(blank));
  }
  const auto due = std::ranges::find_if(
      feeds_, [this](const Feed& feed) { return feed.early && !is_early(*feed.early); });
  if (due == feeds_.end()) return;
  Delta delta = std::exchange(due->early, {}).value();
  due->link->set_reading(true);
  go_on_soon();
  receive(*due, std::move(delta));
}

std::optional<Address> RouteReader::stand_in() const {
  const auto found = std::ranges::find_if(feeds_, &Feed::child);
  if (found == feeds_.end() || (!hedge_ && env_.now() - progress_at_ > kSilence)) return {};
  return route_.children[found->child];
}

bool RouteReader::has(size_t child) const {
  return std::ranges::count(feeds_, child, &Feed::child) > 0;
}

void RouteReader::open(size_t child) {
  Feed& feed = feeds_.emplace_back(child, peers_.spares.take(env_, route_.children[child]),
                                   frontier_.lowest());
  feed.link->on_message = [this, &feed](const Message& message) {
    const bool understood = dispatch(
        message, [&](Delta delta) { receive(feed, std::move(delta)); },
        [&](const WentRound& news) {
          for (RouteReader* reader : peers_.route_readers) reader->doubt(news.node);
        },
        [&](Working /*working*/) {
          working_until_ = env_.now() + kLongestWait;
          if (events_.on_working) events_.on_working();
        });
    if (!understood) lose(feed.child);
  };
  feed.link->on_close = [this, child](const std::string& /*reason*/) { lose(child); };
  Subscribe subscription = frontier_.subscription(route_.set);
  subscription.told_from = told_from_;
  feed.link->send(subscription);
  if (paused_) feed.link->set_reading(false);
}

void RouteReader::close(size_t child) {
  feeds_.remove_if([child](const Feed& feed) { return feed.child == child; });
}

// If the stand-ins' links close too, the hedge paces further tries.
void RouteReader::lose(size_t child) {
  close(child);
  if (child == 0) {
    redialling_ =
        env_.after(doubled(kLeastWait, home_redials_++, kRedialInterval), [this] { open(0); });
  }
  if ((feeds_.empty() || (child != 0 && hedge_)) && lost_++ <= kMaxStandIns) ask_another();
}

// The first stand-in keeps its place: a new one would start from nothing, and under overload none
// would ever finish.
void RouteReader::ask_another() {
  shared_until_ = env_.now() + kLongestWait;
  say_overdue();
  const size_t others = may_stand_in_ ? route_.children.size() - 1 : 0;
  for (size_t tried = 0; tried < others; ++tried) {
    const size_t child = 1 + asked_++ % others;
    if (has(child)) continue;
    if (feeds_.size() - (has(0) ? 1 : 0) == kMaxStandIns) {
      close(std::find_if(feeds_.rbegin(), feeds_.rend(), std::mem_fn(&Feed::child))->child);
    }
    return open(child);
  }
}

// This is how a node learns that its follower is late. And a link that has died in silence is
// noticed only when something is sent.
void RouteReader::say_overdue() {
  for (const Feed& feed : feeds_) feed.link->send(Skip{frontier_.lowest(), hedge_.has_value()});
}

void RouteReader::doubt(const Address& child) {
  const bool waits_for_it =
      hedge_ && feeds_.size() == 1 && route_.children[feeds_.front().child] == child;
  if (waits_for_it && peers_.budget.spend(env_.now())) ask_another();
}

void RouteReader::receive(Feed& feed, Delta delta) {
  const size_t child = feed.child;
  const Frontier::Fit fit = frontier_.fit(delta);
  if (fit == Frontier::Fit::kUnusable && is_early(delta)) {
    feed.early = std::move(delta);
    return feed.link->set_reading(false);
  }
  if (fit == Frontier::Fit::kUnusable) {
    close(child);
    return open(child);
  }
  const bool is_next = fit == Frontier::Fit::kNext;
  if (is_next && peers_.accepts && !peers_.accepts(delta)) return lose(child);
  const Pulse owed = frontier_.lowest();
  if (is_next) frontier_.advance(delta);
  feed.next = std::max(feed.next, std::min(delta.end, frontier_.lowest()));
  if (child == 0) {
    home_redials_ = 0;
    // A home that is late and still first may only have been held up with the parent itself.
    const bool late = is_late(delta.begin);
    if (feeds_.size() > 1 && delta.end <= frontier_.lowest() && !(late && is_next)) note_home(late);
  }
  if (frontier_.lowest() > owed) {
    if (!is_late(owed)) {
      asked_ = 0;
      if (hedge_) hedge_->finish();
    }
    last_delay_ = age_of(owed);
    was_idle_ = false;
    // Of the stand-ins, the quickest stays, or else the first.
    const auto first = std::ranges::find_if(feeds_, &Feed::child);
    const size_t kept = child != 0 || first == feeds_.end() ? child : first->child;
    feeds_.remove_if([kept](const Feed& other) { return other.child != 0 && other.child != kept; });
    on_progress();
  }
  if (is_next || planted(Bug::kDeltaAddedTwice)) events_.on_delta(std::move(delta));
}

void RouteReader::note_home(bool late) {
  if (late) {
    windows_to_return_ = kWindowsToReturn;
    ++late_windows_;
  } else if (windows_to_return_ > 0) {
    --windows_to_return_;
  } else {
    feeds_.remove_if(std::mem_fn(&Feed::child));
    late_windows_ = 0;
  }
}

void RouteReader::on_progress() {
  progress_at_ = env_.now();
  lost_ = 0;
  while (!idle_.empty() && idle_.front().end <= frontier_.lowest()) idle_.pop_front();
  go_on_soon();
  for (Feed& feed : feeds_) {
    if (feed.next >= frontier_.lowest() || !is_late(feed.next)) continue;
    feed.next = frontier_.lowest();
    feed.link->send(Skip{feed.next});
    if (feed.child == 0) note_home(true);
  }
  hedge_.reset();
  watch();
}

void RouteReader::watch() {
  if (paused_ || available_.empty() || frontier_.lowest() >= available_.back().first ||
      !needs_child()) {
    return hedge_.reset();
  }
  if (hedge_) return;
  waiting_since_ = env_.now();
  shared_until_ = env_.now() + kLongestWait;
  const auto is_excused = [this](Instant /*since*/) {
    if (feeds_.empty()) return false;
    if (env_.now() < working_until_) return true;
    if (!in_backlog()) say_overdue();
    return env_.now() < shared_until_ && !trails_siblings(age_of(frontier_.lowest()));
  };
  hedge_.emplace(env_, peers_.usual, peers_.budget,
                 Hedge::Work{.moved_since = is_excused,
                             .ask_another = [this] { ask_another(); },
                             .unattended = [this] { return feeds_.empty(); }});
}

Duration RouteReader::age_of(Pulse pulse) const {
  const auto found =
      std::ranges::upper_bound(available_, pulse, {}, &std::pair<Pulse, Instant>::first);
  return found == available_.end() ? Duration{} : env_.now() - found->second;
}

// A cause that most route readers share, or all of one source's, is not the child's, and a stand-in
// would only add to the load.
bool RouteReader::trails_siblings(Duration age) const {
  if (age < kLongestWait && in_backlog()) return false;
  std::vector<Duration> delays;
  std::optional<Duration> quickest_of_source;
  for (const RouteReader* route_reader : peers_.route_readers) {
    if (route_reader->route_.children.front() == route_.children.front()) continue;
    if (route_reader->is_dozing()) continue;
    const Duration other = delays.emplace_back(route_reader->delay());
    if (route_reader->route_.set.source == route_.set.source) {
      quickest_of_source = std::min(quickest_of_source.value_or(other), other);
    }
  }
  if (delays.empty()) return age > 2 * last_delay_;
  const auto median = delays.begin() + (std::ssize(delays) - 1) / 2;
  std::ranges::nth_element(delays, median);
  return age > 2 * std::max(*median, quickest_of_source.value_or(Duration{}));
}

// Most windows are then late before they reach the log. A stand-in would save them little, and its
// reads would take from the spare bandwidth that the backlog needs.
bool RouteReader::in_backlog() const {
  ptrdiff_t more_behind = 0;
  for (const RouteReader* other : peers_.route_readers) {
    if (!other->is_dozing()) more_behind += other->frontier_.lowest() < other->overdue_ ? 1 : -1;
  }
  return more_behind > 0;
}

bool RouteReader::is_late(Pulse pulse) const {
  const Duration age = age_of(pulse);
  return age > peers_.usual.value() && trails_siblings(age);
}

}  // namespace halvard::tree
