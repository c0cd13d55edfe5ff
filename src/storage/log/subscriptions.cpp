#include "storage/log/subscriptions.hpp"

#include <algorithm>

#include "runtime/port.hpp"

namespace halvard::log {
namespace {

/// Only the serving node, which needs credit, may offer entries further ahead than this.
constexpr uint64_t kMaxEntriesAhead = 256;

Duration least_wait(const ReadOptions& options) {
  if (options.paced) return kReadersPace + kRetryPause;
  return options.background ? kRetryPause : kLeastWait;
}

}  // namespace

Subscriptions::Subscriptions(Peers& peers, uint64_t id, ReadOptions options, bool verbatim,
                             Address neighbour, std::function<bool()> buffering)
    : peers_(peers),
      id_(id),
      options_(std::move(options)),
      verbatim_(verbatim),
      neighbour_(std::move(neighbour)),
      buffering_(std::move(buffering)),
      sources_(peers, id, options_, verbatim),
      patience_(least_wait(options_), kLongestWait) {
  if (const auto* offset = std::get_if<Offset>(&options_.from)) next_ = *offset;
}

void Subscriptions::set_lazy(bool lazy) {
  if (std::exchange(options_.lazy, lazy) == lazy) return;
  for (Source& source : sources_) source.copies.reset();
  if (serving_ != nullptr) serve_from(*serving_);
  supervise();
}

void Subscriptions::on_link_change(Peer& peer) {
  Source* const source = sources_.find(peer);
  if (source == nullptr) return;
  source->forget();
  if (serving_ == source) serving_ = nullptr;
  supervise();
}

void Subscriptions::on_tick() {
  if (serving_ == nullptr) sources_.forgive();
  sources_.review(serving_, behind() && !buffering_());
  ranked_ = assigned_ = false;
  next_two_ticks_ago_ = std::exchange(next_at_tick_, next());
  if (serving_ != nullptr && !peers_.is_near(*serving_->peer) && !serving_->peer->archiver() &&
      beside_full_port() != nullptr && !std::exchange(turn_.stopping, true)) {
    serving_->peer->send(Stop{id_, turn_.number});
  }
  supervise();
}

bool Subscriptions::on_missing(Source& source, const Missing& missing) {
  if (&source != serving_ || missing.turn != turn_.number) return false;
  // A seek may end early, among deleted entries of which none passes the pulse.
  const bool fell_short = seeking() && missing.lack == Lack::kDeleted &&
                          missing.reach <= std::get<Pulse>(options_.from);
  const Offset floor = fell_short ? missing.until : missing.seek_floor;
  // A node that could not find the pulse may do so now.
  if (seeking() && floor > seek_floor_) {
    seek_floor_ = floor;
    sources_.forgive();
  }
  // Another node's batch may have moved this reader on since it asked.
  const bool is_of_next = seeking() ? !fell_short : missing.offset == next_;
  if (!turn_.stopping) sources_.note_missing(source, is_of_next ? missing : Missing());
  serving_ = nullptr;
  find_server();
  // The next node gets a whole wait.
  if (serving_ != nullptr) hedge_.reset();
  supervise();
  return serving_ == nullptr && sources_.gone();
}

void Subscriptions::on_notice(Source& source, Notice notice) {
  if (std::exchange(source.member, notice.member) != notice.member) assigned_ = false;
  if (!notice.nodes.empty()) sources_.learn(source, std::move(notice.nodes));
  if (notice.coming_bytes != 0 && &source == serving_) {
    turn_.announced = true;
    turn_.served_at = peers_.env().now();
  }
  note_progress_of(source, notice.end, notice.synced);
  if (seeking() && !options_.background && turn_.number == 1) watch_first_node();
}

// A stand-in starts to read just when a host has stopped, which may be the one that it asks. Every
// node answers a subscription at once, so the others show how long that takes.
void Subscriptions::watch_first_node() {
  const auto has_spoken = [](const Source& source) { return source.has() > Offset{}; };
  if (starting_.waiting() ||
      std::cmp_less(std::ranges::count_if(sources_, has_spoken), kSyncsToCommit))
    return;
  const Duration grace = peers_.env().now() - turn_.served_at + kLeastWait / 10;
  starting_ = peers_.env().after(grace, [this, has_spoken] {
    if (!seeking() || turn_.number != 1 || serving_ == nullptr || has_spoken(*serving_) ||
        !peers_.env().port().has_room(serving_->peer->address()) || waits_for_port())
      return;
    if (Source* const other = sources_.best(has_spoken)) serve_from(*other);
  });
}

void Subscriptions::note_progress_of(Source& source, Offset end, const Synced& synced) {
  const bool replaced = source.synced.epoch != synced.epoch;
  source.end = end;
  source.synced = synced;
  committed_ = std::max({committed_, end, sources_.committed_in(synced.epoch)});
  // What the serving node sent for the last writer may not have survived the takeover.
  if (replaced && &source == serving_ && turn_.sent > next()) serve_from(source);
}

// A node that was given up on may still be first with the next entry, and is then welcome.
bool Subscriptions::on_batch(Source& source, const Batch& batch, store::OffsetRange range) {
  note_progress_of(source, batch.end, batch.synced);
  const bool current = &source == serving_ && batch.turn == turn_.number;
  if (batch.wants_credit && (current || (batch.turn == 0 && &source != serving_))) {
    source.credits_owed.push_back(range.end);
  }
  if (!next_) {
    if (batch.turn == 0) return false;
    next_ = range.begin;
    // Two nodes may seek to different offsets.
    if (!current && serving_ != nullptr) serve_from(*serving_);
  }
  if (!current) return !buffering_() && range.begin <= next() + kMaxEntriesAhead;
  turn_.sent = range.end;
  turn_.served_at = peers_.env().now();
  turn_.announced = false;
  return true;
}

void Subscriptions::advance(Offset end) {
  if (end == next()) return;
  next_ = end;
  sources_.note_progress();
  if (!behind()) on_caught_up();
  if (!hedge_) {
    patience_.observe({});
  } else if (next() >= awaited_ || lag() < lag_before_wait_) {
    // A node that keeps sending but trails its peers is late. One that is catching us up is not.
    hedge_->finish();
    hedge_.reset();
  }
}

// Nothing is on its way now, so it can go back to its own node. Faults then leave no imbalance.
void Subscriptions::on_caught_up() {
  turned_away_ = false;
  if (serving_ == nullptr || turn_.stopping || ranked_) return;
  Source* const best = sources_.best([](const Source& /*source*/) { return true; });
  ranked_ = best == serving_;
  // A paced reader hears from the other nodes only of what it had some beats ago.
  const Offset expected = options_.paced ? next_two_ticks_ago_ : next();
  if (!ranked_ && best->has() >= expected && !waits_for_port()) serve_from(*best);
}

void Subscriptions::supervise() {
  if (buffering_()) return hedge_.reset();
  for (Source& source : sources_) {
    auto& owed = source.credits_owed;
    for (; !owed.empty() && owed.front() <= next(); owed.pop_front()) {
      source.peer->send(Credit{id_, &source == serving_ ? turn_.number : 0});
    }
  }
  find_server();
  if (hedge_ || !behind()) return;
  awaited_ = committed_;
  lag_before_wait_ = lag();
  begin_wait(false);
  hedge_.emplace(peers_.env(), patience_, peers_.hedge_budget(),
                 Hedge::Work{.moved_since = [this](Instant /*since*/) { return waits_for_port(); },
                             .ask_another = [this] { on_late(); },
                             .unattended = [this] { return serving_ == nullptr; }});
}

Source* Subscriptions::beside_full_port() {
  const auto near = std::ranges::find_if(sources_, [this](const Source& source) {
    const Peer& peer = *source.peer;
    return source.member && !source.tried && peer.connected() && peer.alive() &&
           peers_.is_near(peer);
  });
  return near != sources_.end() && peers_.port_is_full() ? &*near : nullptr;
}

bool Subscriptions::waits_for_port() {
  return serving_ != nullptr && serving_ == beside_full_port() &&
         peers_.env().now() - turn_.served_at < kSilenceLimit / 3;
}

void Subscriptions::begin_wait(bool ping) {
  if (serving_ == nullptr) return;
  turn_.bytes_before_wait = serving_->peer->received_bytes();
  turn_.pinged = ping;
  if (ping) serving_->peer->send(Ping{});
}

void Subscriptions::on_late() {
  serving_ != nullptr ? turn_away() : sources_.forgive();
  find_server();
}

// A silent node is left at once. One that is still sending is asked to stop first, so that a busy
// network never carries the same bytes twice.
void Subscriptions::turn_away() {
  Source& late = *serving_;
  late.tried = true;
  // Another archiver would read its disk and send it all again, on a network that may be full.
  const bool keep_archiver = late.peer->archiver() && !sources_.stuck_long();
  if (!keep_archiver) peers_.read_delays().failed(late.peer->address());
  Source* const other = candidate();
  if (other == nullptr || (keep_archiver && other->peer->archiver())) {
    if (sources_.stuck_long()) sources_.forgive();
    return begin_wait(false);
  }
  const bool silent = late.peer->received_bytes() == turn_.bytes_before_wait;
  // Where silence may only mean a busy disk or network, a ping tells.
  if (silent && (turn_.pinged || !(turn_.announced || turned_away_))) {
    turned_away_ = true;
    return serve_from(*other);
  }
  if (!silent && sources_.better(*other, late) && !std::exchange(turn_.stopping, true)) {
    late.peer->send(Stop{id_, turn_.number});
  }
  begin_wait(true);
}

// Whom to ask next. It turns to the archivers if no log node is left.
Source* Subscriptions::candidate() {
  const auto fit = [this](const Source& source) {
    if (source.tried) return false;
    return source.peer->archiver() ? behind() : !behind() || source.has() > next();
  };
  if (Source* const near = next_ ? beside_full_port() : nullptr) return near;
  if (behind() && sources_.best(fit) == nullptr) sources_.add_archivers();
  return sources_.best(fit);
}

void Subscriptions::find_server() {
  if (Source* const best = serving_ == nullptr ? candidate() : nullptr) serve_from(*best);
  const auto watches = [this](const Source& source) {
    return &source != serving_ && !source.peer->archiver() && source.peer->connected();
  };
  const auto unasked = [&](const Source& source) { return watches(source) && !source.copies; };
  if (std::exchange(assigned_, true) && std::ranges::none_of(sources_, unasked)) return;
  const Source* const second = options_.background ? nullptr : sources_.best(watches);
  for (Source& source : sources_) {
    const bool copies = &source == second;
    if (!watches(source) || std::exchange(source.copies, copies) == copies) continue;
    Subscribe request = subscription();
    request.copies = copies;
    source.credits_owed.clear();
    source.peer->send(request);
  }
}

void Subscriptions::serve_from(Source& source) {
  if (serving_ != nullptr && serving_ != &source && serving_->peer->archiver()) {
    serving_->peer->send(Unsubscribe{id_});
  }
  serving_ = &source;
  source.copies.reset();
  source.credits_owed.clear();
  assigned_ = false;
  turn_ = {.number = turn_.number + 1, .served_at = peers_.env().now()};
  begin_wait(false);
  Subscribe request = subscription();
  request.turn = turn_.number;
  request.shares_disk = source.peer->address() == neighbour_;
  request.from = next_.value_or(seek_floor_);
  if (!next_) request.seek = std::get<Pulse>(options_.from);
  source.peer->send(request);
}

Subscribe Subscriptions::subscription() const {
  return {.id = id_,
          .stream = options_.stream,
          .lazy = options_.lazy,
          .slice = options_.slice,
          .verbatim = verbatim_,
          .background = options_.background,
          .paced = options_.paced};
}

}  // namespace halvard::log
