#include "storage/log/reader_service.hpp"

#include <algorithm>

#include "formats/log_slicing.hpp"
#include "runtime/durations.hpp"
#include "storage/log/archive_port.hpp"

namespace halvard::log {
namespace {

constexpr size_t kMaxSubscriptions = 16384;
constexpr size_t kMaxFetches = 1024;
constexpr size_t kFetchBytes = size_t{4} << 20;
/// A sliced read is larger, so that a window of a busy stream goes out as one batch.
constexpr size_t kWholeReadBytes = size_t{1} << 20;
constexpr size_t kSlicedReadBytes = size_t{4} << 20;
/// A reader is asked for credit after so many bytes, and may owe so many credits.
constexpr size_t kCreditBytes = size_t{1} << 20;
constexpr uint32_t kMaxCreditsAwaited = 3;
/// A reader of a backlog is at first sent only a little, and more as it takes that. Many are
/// dropped soon, as stand-ins are, and what each was sent would keep a narrow port from the others.
constexpr uint32_t kFirstHalvings = 6;
/// Past this, bodies wait for the link. What is queued there cannot be taken back, and holds up all
/// the process's readers even if its own has gone.
constexpr size_t kMaxQueuedBytes = size_t{1} << 20;
/// These are announced: a huge batch, and a read so far back that it may wait for the disk. Readers
/// that went from node to node instead would add to the load that made them wait.
constexpr size_t kHugeBatchBytes = size_t{5} << 20;
constexpr uint64_t kRecentEntries = 120;
/// Entries are sent twice only if the reader gets none of their bodies, and they come to no more.
constexpr size_t kMaxCopiedBytes = size_t{64} << 10;
/// So many batches of copies follow one whose credit came back in time.
constexpr uint32_t kFreeCopies = 15;

/// Each delivery to an archiver wakes it and its disk's threads. Longer than this, and its reads
/// would come in bursts that delay frames. See journal/fewer-wake-ups.md.
constexpr Duration kBackgroundBeat = 50ms;

/// How long its entries may wait for others on the same link, or 0.
Duration beat_of(const Subscribe& request) {
  if (request.paced) return kReadersPace;
  return request.background && !request.lazy ? kBackgroundBeat : Duration{};
}

void keep_before(Offset end, std::vector<Entry>& entries) {
  std::erase_if(entries, [&](const Entry& entry) { return entry.offset >= end; });
}

Lack lack_in_log(const store::Store& store, const Replica& replica, const Subscribe& request) {
  const Offset kept_from = replica.view.kept_from();
  if (!request.seek) return request.from < kept_from ? Lack::kForGood : Lack::kForNow;
  // Any hole may hide a pulse's place. It is trimmed only if the oldest entry kept is past it.
  const std::optional<store::SegmentId> oldest = replica.segment_at(kept_from);
  const std::optional<Offset> past = oldest ? store.seek(*oldest, *request.seek) : std::nullopt;
  return kept_from > Offset{} && past && *past <= kept_from ? Lack::kForGood : Lack::kForNow;
}

Lack lack_in_archive(const store::Store& store, const Replica& replica, const Subscribe& request) {
  if ((request.seek ? Offset{} : request.from) >= replica.view.committed) return Lack::kNotReached;
  const bool held =
      !request.seek && contains(store.held(archive_segment(request.stream)), request.from);
  return held ? Lack::kForNow : Lack::kForGood;
}

}  // namespace

std::shared_ptr<void> ServedStreams::follow(const std::string& stream,
                                            std::function<void()> callback) {
  const auto place = followers_.emplace(stream, std::move(callback));
  return {nullptr, [this, place](void* /*nothing*/) { followers_.erase(place); }};
}

void ServedStreams::advance(const std::string& stream) const {
  for (auto [place, end] = followers_.equal_range(stream); place != end; ++place) place->second();
}

ReaderService::ReaderService(ServedStreams& served_streams, std::unique_ptr<Link> link)
    : served_streams_(served_streams), link_(std::move(link)) {
  link_->gather_sends();
  link_->on_drained = [this] { resume(); };
}

bool ReaderService::handle(const Message& message) {
  bool accepted = true;
  const bool understood = dispatch(
      message, [&](Ping /*ping*/) { link_->send(served_streams_.status()); },
      [&](Subscribe request) { accepted = subscribe(std::move(request)); },
      [&](Unsubscribe request) {
        subscriptions_.erase(request.id);
        std::erase(held_up_, request.id);
      },
      [&](Credit credit) {
        Subscription* const subscription = serving(credit.id, credit.turn);
        if (subscription == nullptr || subscription->credits_awaited == 0) return;
        --subscription->credits_awaited;
        if (subscription->halvings > 0) --subscription->halvings;
        pump(*subscription);
      },
      [&](Stop stop) {
        Subscription* const subscription = serving(stop.id, stop.turn);
        if (subscription == nullptr) return;
        subscription->read.cancel();
        send_missing(*subscription);
        pump(*subscription);
      },
      [&](const Fetch& request) { accepted = fetch(request); });
  return understood && accepted;
}

ReaderService::Subscription* ReaderService::serving(uint64_t id, uint64_t turn) {
  const auto found = subscriptions_.find(id);
  return found != subscriptions_.end() && found->second.request.turn == turn ? &found->second
                                                                             : nullptr;
}

bool ReaderService::subscribe(Subscribe request) {
  if (!well_formed(request.slice) || subscriptions_.size() >= kMaxSubscriptions) return false;
  const Replica& replica = served_streams_.replica(request.stream);
  Subscription& subscription = subscriptions_[request.id];
  subscription = {
      .request = std::move(request), .replica = &replica, .due_at_bytes = replica.received_bytes};
  std::function<void()> on_advance = [this, &subscription] { review(subscription); };
  if (const Duration beat = beat_of(subscription.request); beat > Duration{})
    on_advance = [this, beat] { review_on_beat(beat); };
  subscription.following =
      served_streams_.follow(subscription.request.stream, std::move(on_advance));
  subscription.due = ready_end(subscription);
  notify(subscription);
  // What was committed when it began is never held back.
  if (subscription.request.turn != 0) {
    subscription.due = std::max(subscription.due, replica.view.committed);
  }
  pump(subscription);
  return true;
}

Offset ReaderService::ready_end(const Subscription& subscription) {
  const Subscribe& request = subscription.request;
  const Replica& replica = *subscription.replica;
  if (request.paced) return replica.view.committed;
  const bool piled = request.turn != 0 && !request.slice.shares.empty() &&
                     replica.received_bytes - subscription.due_at_bytes >= kMaxPiledBytes;
  const Offset ready = request.lazy ? replica.released : replica.synced_end();
  const Offset end = piled ? std::max(ready, replica.view.committed) : ready;
  return request.background ? std::min(end, replica.view.committed) : end;
}

void ReaderService::review(Subscription& subscription) {
  const Offset ready = ready_end(subscription);
  if (ready > subscription.due) subscription.due_at_bytes = subscription.replica->received_bytes;
  // A takeover or a new quorum may take back what was only synced.
  subscription.due =
      std::max(ready, std::min(subscription.due, subscription.replica->synced_end()));
  pump(subscription);
}

void ReaderService::review_on_beat(Duration beat) {
  Pending& next = beats_[beat];
  if (next.waiting()) return;
  // A steady beat, which is each link's own, so that their deliveries are even and seldom meet.
  Env& env = served_streams_.env();
  next = env.after(beat - (env.now() - opened_at_) % beat, [this, beat] {
    for (auto& [id, subscription] : subscriptions_) {
      if (beat_of(subscription.request) == beat) review(subscription);
    }
  });
}

void ReaderService::pump(Subscription& subscription) {
  Subscribe& request = subscription.request;
  while (request.turn != 0 && !subscription.read.waiting() &&
         subscription.credits_awaited < kMaxCreditsAwaited) {
    if (served_streams_.is_archive())
      subscription.due = served_streams_.replica(request.stream).view.committed;
    const bool waits = (request.seek ? Offset{} : request.from) >= subscription.due;
    if (waits && !served_streams_.is_archive()) break;
    if (!waits && !has_room(subscription)) break;
    if (!waits && is_coming(subscription)) {
      notify(subscription, kWholeReadBytes);
      Env& env = served_streams_.env();
      subscription.giving_up = env.after(subscription.replica->fed_until - env.now(),
                                         [this, &subscription] { pump(subscription); });
      break;
    }
    if (waits || !serve_next(subscription)) send_missing(subscription);
  }
  if (subscription.noticed_moves != subscription.replica->moves) {
    send_copies(subscription, subscription.noticed_end);
    notify(subscription);
  } else if (request.turn == 0 && !request.background &&
             subscription.due > subscription.noticed_due) {
    if (!send_copies(subscription, subscription.noticed_due)) notify(subscription);
  } else if (std::min(subscription.due, subscription.replica->view.committed) >
                 subscription.noticed_end &&
             !subscription.late_notice.waiting()) {
    subscription.late_notice =
        served_streams_.env().after(request.paced ? 2 * kReadersPace : kRetryPause,
                                    [this, &subscription] { notify(subscription); });
  }
}

bool ReaderService::is_coming(const Subscription& subscription) const {
  const Subscribe& request = subscription.request;
  const Replica& replica = *subscription.replica;
  if (request.seek || request.from < replica.coming_from(served_streams_.env().now()) ||
      replica.find_recent(request.from) != nullptr) {
    return false;
  }
  const std::optional<store::SegmentId> segment = replica.segment_at(request.from);
  return segment && !contains(served_streams_.store().held(*segment), request.from);
}

bool ReaderService::has_room(Subscription& subscription) {
  const Subscribe& request = subscription.request;
  const bool bodies = request.verbatim || request.slice.whole || !request.slice.shares.empty();
  if (!bodies || link_->backlog_bytes() < kMaxQueuedBytes) return true;
  if (std::ranges::count(held_up_, request.id) == 0) held_up_.push_back(request.id);
  return false;
}

void ReaderService::resume() {
  while (!held_up_.empty() && link_->backlog_bytes() < kMaxQueuedBytes) {
    Subscription& subscription = subscriptions_.at(held_up_.front());
    held_up_.pop_front();
    pump(subscription);
  }
}

bool ReaderService::serve_next(Subscription& subscription) {
  Subscribe& request = subscription.request;
  const Replica& replica = *subscription.replica;
  if (request.seek) {
    const std::optional<Offset> start =
        replica.seek(served_streams_.store(), *request.seek, request.from);
    if (!start) return false;
    request.from = *start;
    request.seek.reset();
    subscription.due = std::max(subscription.due, replica.view.committed);
    if (request.from + kRecentEntries < replica.view.committed)
      subscription.halvings = kFirstHalvings;
  }
  const Chain& chain = replica.view.chain;
  const Segment* segment = chain.segment_at(request.from);
  if (segment == nullptr) return false;
  const Epoch epoch = segment->epoch;
  store::OffsetRange range{request.from, std::min(chain.end_of(*segment), subscription.due)};

  const bool whole = request.verbatim || request.slice.whole;
  const size_t max_bytes = (whole ? kWholeReadBytes : kSlicedReadBytes) >> subscription.halvings;
  if (replica.recent.contains({epoch, range.begin})) {
    std::vector<Entry> entries;
    replica.add_recent(range, epoch, max_bytes, entries);
    send_batch(subscription, std::move(entries));
    return true;
  }
  // A takeover may end the segment during the read, but not before its commit point.
  range.end = std::min(range.end, replica.view.committed);
  if (range.begin >= range.end) return false;
  if (replica.view.committed - range.begin > kRecentEntries) notify(subscription, kSlicedReadBytes);
  const auto read = request.verbatim ? &store::Store::read_to_archive : &store::Store::read;
  subscription.read = (served_streams_.store().*read)(
      {chain.stream, epoch}, range.begin, max_bytes,
      [this, &subscription, range, epoch](std::vector<Entry> entries) {
        std::optional<Entry> deleted;
        if (!entries.empty() && entries.front().deleted > 0) deleted = entries.front();
        entries.erase(std::ranges::find_if(entries, &Entry::deleted), entries.end());
        keep_before(range.end, entries);
        subscription.replica->add_recent(range, epoch, kWholeReadBytes, entries);
        if (entries.empty()) {
          send_missing(subscription, deleted);
        } else {
          send_batch(subscription, std::move(entries));
        }
        pump(subscription);
      });
  return true;
}

void ReaderService::send_batch(Subscription& subscription, std::vector<Entry> entries) {
  Subscribe& request = subscription.request;
  request.from = entries.back().offset + 1;
  Batch batch{.id = request.id, .turn = request.turn};
  size_t bytes = 0;
  for (Entry& entry : entries) {
    if (request.shares_disk && !entry.body.empty())
      locate(*subscription.replica, entry.offset, batch);
    bytes += request.verbatim ? weight(batch.entries.emplace_back(std::move(entry)))
                              : weight(batch.deliveries.emplace_back(cut(entry, request.slice)));
  }
  served_streams_.bytes_served += bytes;
  subscription.bytes_since_credit += bytes;
  if (subscription.bytes_since_credit >= kCreditBytes >> subscription.halvings) {
    subscription.bytes_since_credit = 0;
    ++subscription.credits_awaited;
    batch.wants_credit = true;
  }
  if (bytes >= kHugeBatchBytes) notify(subscription, bytes);
  send_with_progress(subscription, std::move(batch));
}

void ReaderService::locate(const Replica& replica, Offset offset, Batch& batch) {
  const std::optional<store::SegmentId> segment = replica.segment_at(offset);
  if (!segment) return;
  if (const auto where = served_streams_.store().share(*segment, offset))
    batch.whereabouts[offset] = *where;
}

bool ReaderService::send_copies(Subscription& subscription, Offset from) {
  const Subscribe& request = subscription.request;
  if (!request.copies || from >= subscription.due) return false;
  // A reader that is late with its credit is behind, or its network is full.
  if (subscription.credits_awaited > 0) {
    subscription.free_copies = 0;
    return false;
  }
  Batch batch{.id = request.id};
  size_t bytes = 0;
  for (; from < subscription.due; ++from) {
    const Entry* const entry = subscription.replica->find_recent(from);
    if (entry == nullptr) return false;
    const Delivery& delivery = batch.deliveries.emplace_back(cut(*entry, request.slice));
    bytes += weight(delivery);
    if (bytes > kMaxCopiedBytes || !std::ranges::all_of(delivery.parts, &Bytes::empty))
      return false;
  }
  served_streams_.bytes_served += bytes;
  batch.wants_credit = subscription.free_copies == 0;
  subscription.credits_awaited = batch.wants_credit ? 1 : 0;
  subscription.free_copies = batch.wants_credit ? kFreeCopies : subscription.free_copies - 1;
  send_with_progress(subscription, std::move(batch));
  return true;
}

void ReaderService::send_missing(Subscription& subscription, const std::optional<Entry>& deleted) {
  Subscribe& request = subscription.request;
  const store::Store& store = served_streams_.store();
  const Replica& replica = *subscription.replica;
  Missing missing{.id = request.id, .turn = std::exchange(request.turn, 0)};
  if (request.seek) {
    missing.seek_floor = replica.seek_floor(store, *request.seek);
  } else {
    missing.offset = request.from;
  }
  if (deleted) {
    missing.lack = Lack::kDeleted;
    missing.until = deleted->end();
    missing.reach = deleted->reach;
  } else if (!served_streams_.is_archive()) {
    missing.lack = lack_in_log(store, replica, request);
    missing.until = replica.view.kept_from();
  } else if (!served_streams_.filling(request.stream)) {
    missing.lack = lack_in_archive(store, replica, request);
    missing.until = next_held(store.held(archive_segment(request.stream)), request.from);
  }
  link_->send(missing);
  subscription.due = ready_end(subscription);
}

void ReaderService::notify(Subscription& subscription, size_t coming_bytes) {
  const Replica& replica = *subscription.replica;
  Notice notice{
      .id = subscription.request.id, .member = replica.member(), .coming_bytes = coming_bytes};
  if (std::exchange(subscription.noticed_moves, replica.moves) != replica.moves) {
    notice.nodes = replica.nodes;
  }
  send_with_progress(subscription, std::move(notice));
}

template <class T>
void ReaderService::send_with_progress(Subscription& subscription, T message) {
  const Replica& replica = *subscription.replica;
  subscription.late_notice.cancel();
  subscription.noticed_due = subscription.due;
  subscription.noticed_end = message.end = std::min(subscription.due, replica.view.committed);
  message.synced = {replica.view.chain.open_epoch(), replica.quorum, subscription.due};
  link_->send(message);
}

bool ReaderService::fetch(const Fetch& request) {
  std::erase_if(fetches_, [](const Pending& fetch) { return !fetch.waiting(); });
  if (fetches_.size() >= kMaxFetches) return false;
  const store::SegmentId segment =
      served_streams_.is_archive() ? archive_segment(request.segment.stream) : request.segment;
  const auto answer = [this, request](std::vector<Entry> entries) {
    keep_before(request.range.end, entries);
    for (Entry& entry : entries) {
      if (!request.with_bodies) entry = without_body(std::move(entry));
      served_streams_.bytes_served += weight(entry);
    }
    link_->send(Fetched{request.id, request.segment, request.range.begin, std::move(entries)});
  };
  const auto read =
      served_streams_.is_archive() ? &store::Store::read_to_archive : &store::Store::read;
  fetches_.push_back((served_streams_.store().*read)(
      segment, request.range.begin, request.with_bodies ? kFetchBytes : 1, answer));
  return true;
}

}  // namespace halvard::log
