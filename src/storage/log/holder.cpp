#include "storage/log/holder.hpp"

#include <algorithm>

#include "base/planted.hpp"
#include "formats/log_slicing.hpp"
#include "model/shares/stripe_names.hpp"
#include "runtime/durations.hpp"
#include "storage/log/boots.hpp"

namespace halvard::log {
namespace {

/// Entries are refused while this much waits for the disk. Writers offer them again.
constexpr size_t kMaxUnsyncedBytes = size_t{1} << 30;

bool writer_is_current(const Chain& chain, const Run& request) {
  if (planted(Bug::kMissingFence)) return true;
  return chain.owner == request.id && chain.claimed == request.segment.epoch;
}

}  // namespace

Holder::Holder(Env& env, store::Store& store, std::function<void(const View&)> on_advance)
    : env_(env), store_(store), on_advance_(std::move(on_advance)), boot_(env.random() | 1) {
  note_boot(store_, boot_);
  for (const auto& [name, view] : saved_views(store_.notes())) {
    Replica& replica = open(name).replica;
    replica.view = view;
    replica.released = view.committed;
    replica.nodes = view.chain.nodes();
  }
  for (const store::SegmentId& segment : store_.segments()) {
    if (pieces::is_stripe(segment.stream)) continue;
    Epoch& found = open(segment.stream).found;
    found = std::max(found, segment.epoch);
  }
}

Holder::Stream& Holder::open(const std::string& stream) {
  const auto [found, is_new] = streams_.try_emplace(stream);
  if (is_new) found->second.replica.view.chain.stream = stream;
  return found->second;
}

Pong Holder::status() const {
  return {.boot = boot_, .room = store_.space() == store::Space::kPlenty, .failed = failed_};
}

void Holder::learn(const View& view) {
  Stream& stream = open(view.chain.stream);
  Replica& replica = stream.replica;
  const Offset committed = replica.view.committed;
  const Epoch epoch = replica.view.chain.open_epoch();
  stream.unsaved = stream.unsaved || view.archived > replica.view.archived;
  if (!replica.view.merge(view) && replica.view.committed == committed) return;
  const Chain& chain = replica.view.chain;
  const bool member = !chain.quorums.empty() &&
                      std::ranges::count(chain.quorums.back(), Member{env_.address(), boot_}) != 0;
  const uint64_t quorum = member ? name_of(chain.quorums.back()) : 0;
  const bool reopened = chain.open_epoch() != epoch;
  std::vector<Address> nodes = chain.nodes();
  if (reopened || quorum != replica.quorum || nodes != replica.nodes) ++replica.moves;
  replica.quorum = quorum;
  replica.nodes = std::move(nodes);
  replica.released = std::min(replica.released, replica.synced_end());
  publish(stream, reopened ? replica.view.committed : Offset{});
  if (!chain.lists(env_.address())) stream.noted.reset();
  if (member && stream.noted != chain.open_epoch()) note_membership(stream);
}

void Holder::note_membership(Stream& stream) {
  if (std::exchange(stream.noting, true)) return;
  const Chain& chain = stream.replica.view.chain;
  store_.set_note(chain_key(chain.stream), store_view(stream.replica.view));
  const auto epoch = chain.lists(env_.address()) ? std::optional(chain.open_epoch()) : std::nullopt;
  store_.sync_notes([this, alive = std::weak_ptr(life_), &stream, epoch](store::WriteStatus got) {
    if (alive.expired()) return;
    failed_ = failed_ || got == store::WriteStatus::kFailed;
    stream.noting = false;
    const bool synced = got == store::WriteStatus::kSynced;
    if (synced) stream.noted = epoch;
    for (auto& [request, answer] : std::exchange(stream.early, {})) {
      synced ? append(std::move(request), std::move(answer)) : answer(refusal_of(request));
    }
  });
}

Stored Holder::refusal_of(const Run& request) const {
  return {
      request.id,    request.entries.front().offset, false,
      status().room, request.segment.epoch,          static_cast<uint32_t>(request.entries.size())};
}

void Holder::append(Run request, Answer answer) {
  Stream& stream = open(request.segment.stream);
  const Stored refusal = refusal_of(request);
  const Chain& chain = stream.replica.view.chain;
  if (request.boot != boot_ || !writer_is_current(chain, request) || !chain.lists(env_.address())) {
    answer(refusal);
    return;
  }
  if (stream.noted != chain.open_epoch()) {
    stream.early.emplace_back(std::move(request), std::move(answer));
    return note_membership(stream);
  }
  stream.replica.appended_end = refusal.end();
  stream.replica.fed_until = env_.now() + kSilenceLimit / 2;
  // The fence is checked again after the sync, so that fencing never has to wait for the disk.
  Answer acknowledge = [this, &stream, answer = std::move(answer),
                        writer = Run{request.id, request.segment}](Stored stored) {
    Replica& replica = stream.replica;
    stored.synced = stored.synced && writer_is_current(replica.view.chain, writer);
    answer(stored);
    if (!stored.synced) return;
    if (std::exchange(replica.acknowledged_epoch, stored.epoch) != stored.epoch) {
      replica.acknowledged.clear();
    }
    for (Offset offset = stored.offset; offset < stored.end(); ++offset) {
      insert(replica.acknowledged, offset);
    }
    publish(stream);
  };
  if (planted(Bug::kMissingSync)) {
    std::exchange(acknowledge, [](const Stored& /*stored*/) {})(
        {request.id, refusal.offset, true, refusal.room, refusal.epoch, refusal.count});
  }
  write(std::move(request), std::move(acknowledge));
  if (planted(Bug::kPublishBeforeCommit)) {
    const Offset committed = std::exchange(stream.replica.view.committed, refusal.end());
    const Offset released = std::exchange(stream.replica.released, refusal.end());
    on_advance_(stream.replica.view);
    stream.replica.view.committed = committed;
    stream.replica.released = released;
  }
}

void Holder::copy(Copy request, Answer answer) {
  write({request.id, std::move(request.segment), 0, {std::move(request.entry)}}, std::move(answer));
}

void Holder::write(Run run, Answer answer) {
  Stored stored = refusal_of(run);
  if (store_.unsynced_bytes() >= kMaxUnsyncedBytes) return answer(stored);
  Replica& replica = open(run.segment.stream).replica;
  const Offset end = stored.end();
  stored.count = 0;
  // The store finishes a stream's appends in order. `stored` is about those that are not answered.
  const auto on_written = std::make_shared<std::function<void(store::WriteStatus)>>(
      [this, alive = std::weak_ptr(life_), &replica, stored, end,
       answer = std::move(answer)](store::WriteStatus outcome) mutable {
        if (alive.expired()) return;
        failed_ = failed_ || outcome == store::WriteStatus::kFailed;
        const bool synced = outcome == store::WriteStatus::kSynced;
        const auto tell = [&] {
          stored.room = status().room;
          answer(stored);
          stored.offset = stored.offset + std::exchange(stored.count, 0);
        };
        if (stored.count > 0 && stored.synced != synced) tell();
        replica.note_written(stored.epoch, stored.end(), synced);
        stored.synced = synced;
        ++stored.count;
        if (stored.end() == end) tell();
      });
  for (Entry& entry : run.entries) {
    replica.received_bytes += entry.body.size();
    replica.recent[{stored.epoch, entry.offset}] = {entry};
    bytes_stored_ += weight(entry);
    store_.append(run.segment, std::move(entry),
                  [on_written](store::WriteStatus outcome) { (*on_written)(outcome); });
  }
}

void Holder::commit(const Commit& commit) {
  Stream& stream = open(commit.segment.stream);
  View& view = stream.replica.view;
  if (commit.segment.epoch > view.chain.open_epoch()) return;
  view.committed = std::max(view.committed, commit.end);
  publish(stream, std::min(commit.woken, commit.end), commit.held ? kCommitHold : Duration{});
}

Holdings Holder::fence(const Fence& request) {
  learn(request.view);
  const Stream& stream = open(request.view.chain.stream);
  const Epoch epoch = request.view.chain.open_epoch();
  const Replica& replica = stream.replica;
  Holdings holdings{
      .id = request.id,
      .view = replica.view,
      .boot = boot_,
      .held = store_.held({request.view.chain.stream, epoch}),
      .acknowledged = replica.acknowledged_epoch == epoch ? replica.acknowledged : Ranges{},
      .found = stream.found,
      .succession = stream.succession};
  if (request.view.chain.recovering() && !holdings.held.empty()) {
    const auto last = replica.recent.find({epoch, holdings.held.back().end - 1});
    if (last != replica.recent.end()) holdings.last = without_body(last->second.entry);
  }
  return holdings;
}

void Holder::release(const std::string& name, Offset end) {
  View view = open(name).replica.view;
  view.archived = std::min(end, view.committed);
  learn(view);
}

// The commit point is noted first. A node that forgot both it and the entries would tell a recovery
// that they were never committed.
void Holder::trim() {
  save();
  for (auto& [name, stream] : streams_) {
    std::erase_if(stream.replica.recent, [&stream = stream](const auto& item) {
      return item.second.synced && item.first.second < stream.replica.view.kept_from();
    });
  }
  for (const store::SegmentId& segment : store_.segments()) {
    if (pieces::is_stripe(segment.stream)) continue;
    const Offset kept_from = replica(segment.stream).view.kept_from();
    const Ranges held = store_.held(segment);
    if (!held.empty() && held.front().begin < kept_from) store_.trim(segment, kept_from);
  }
}

void Holder::publish(Stream& stream, Offset woken, Duration held) {
  Replica& replica = stream.replica;
  woken = std::max(woken, replica.woken_end());
  if (woken > replica.released) {
    replica.release(woken);
    stream.release.cancel();
  }
  if (replica.released < replica.synced_end() && !stream.release.waiting()) {
    stream.release = env_.after(kLazyHold - held,
                                [this, &stream] { publish(stream, stream.replica.synced_end()); });
  }
  std::erase_if(replica.acknowledged, [&](const store::OffsetRange& range) {
    return range.end <= replica.view.committed;
  });
  stream.unsaved = true;
  if (!save_.waiting()) save_ = env_.after(kTick / 2, [this] { save(); });
  on_advance_(replica.view);
}

void Holder::save() {
  for (auto& [name, stream] : streams_) {
    if (std::exchange(stream.unsaved, false)) {
      store_.set_note(chain_key(name), store_view(stream.replica.view));
    }
  }
}

}  // namespace halvard::log
