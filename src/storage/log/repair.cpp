#include "storage/log/repair.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "formats/log_slicing.hpp"
#include "storage/log/membership.hpp"
#include "storage/log/placement.hpp"

namespace halvard::log {
namespace {

constexpr Duration kRepairTick = 500ms;
constexpr uint64_t kTicksPerPoll = 4;
/// More log nodes than this each ask etcd less often, so that its load stays the same.
constexpr size_t kPollingNodes = 16;
constexpr Duration kLeastJobPatience = 250ms;
constexpr Duration kMostJobPatience = 30s;
constexpr size_t kScrubBytesPerTick = size_t{1} << 20;
/// Repair gives way while the disk is this far behind its writers.
constexpr size_t kBusyDiskBytes = size_t{2} << 20;

}  // namespace

Repair::Repair(Peers& peers, Holder& holder)
    : Listener(peers, peers.env().random()), holder_(holder), job_patience_(kLeastJobPatience) {
  poll_etcd();
  link_to_followers();
  tick_ = env().after(kRepairTick, [this] { tick(); });
}

void Repair::tick() {
  tick_ = env().after(kRepairTick, [this] { tick(); });
  const size_t nodes = std::max(peers().roster().logs.size(), kPollingNodes);
  if (++ticks_ % (kTicksPerPoll * nodes / kPollingNodes) == 0 || failed_polls_ > 0) poll_etcd();
  link_to_followers();
  share_views();
  ask_unheard();
  holder_.trim();
  if (!scrub_.waiting()) scrub(kScrubBytesPerTick);
  replace_lost_nodes();
  if (!step_) {
    cursor_ = {};
    request_step();
  }
}

bool Repair::follows(const Chain& chain, const Address& node) const {
  return std::ranges::count(peers().followers(chain), node, &Peer::address) > 0;
}

bool Repair::lacks_quorum(const Chain& chain) const {
  if (chain.quorums.empty() || !follows(chain, env().address())) return false;
  const auto answers = [this](const Member& member) {
    const Peer* peer = peers().find(member.address);
    return peer != nullptr && peer->silence() < kSilenceLimit && !peer->status().failed;
  };
  return std::cmp_less(std::ranges::count_if(chain.quorums.back(), answers), kSyncsToCommit);
}

void Repair::link_to_followers() {
  for (const auto& [name, stream] : holder_.streams()) {
    const Chain& chain = stream.replica.view.chain;
    if (follows(chain, env().address())) peers().pin(peers().followers(chain));
  }
}

void Repair::poll_etcd() {
  // With no spares, a stream cannot move.
  if (peers().roster().logs.size() > kCopies) bearings_.take();
  if (poll_.waiting()) return;
  poll_ = env().meta().list(std::string(kChainPrefix),
                            [this](const std::optional<std::vector<MetaValue>>& values) {
                              failed_polls_ = values ? 0 : failed_polls_ + 1;
                              if (!values) return;
                              for (const MetaValue& value : *values) {
                                const auto view = load_view(value.value);
                                if (view) on_listed(*view);
                              }
                              restore_chains(*values);
                              if (!std::exchange(listed_, true)) note_whom_to_hear();
                            });
}

void Repair::on_listed(const View& view) {
  const Chain& chain = view.chain;
  if (holder_.streams().contains(chain.stream) || follows(chain, env().address())) {
    holder_.learn(view);
  }
  bearings_.note(chain);
}

// A live writer seldom swaps, so an etcd that has lost its chain would otherwise stay without it.
void Repair::restore_chains(const std::vector<MetaValue>& listed) {
  restoring_.clear();
  for (const auto& [name, stream] : holder_.streams()) {
    const Chain& chain = stream.replica.view.chain;
    if (chain.lists(env().address())) restoring_.push_back(restore_chain(env(), chain, listed));
  }
}

void Repair::note_whom_to_hear() {
  for (const auto& [name, stream] : holder_.streams()) {
    std::vector<Address> nodes = stream.replica.view.chain.nodes();
    if (std::erase(nodes, env().address()) == 0) continue;
    for (const Address& node : nodes) unheard_.emplace(name, node);
  }
  ask_unheard();
}

// A node that stays silent is a problem of its own, which is reported as such.
void Repair::ask_unheard() {
  std::erase_if(unheard_, [this](const auto& item) {
    const Peer* peer = peers().find(item.second);
    return peer == nullptr || peer->silence() >= kSilenceLimit;
  });
  for (const auto& [stream, node] : unheard_) {
    peers().pin({peers().find(node)}).front()->send(Describe{id(), stream});
  }
}

// What was committed before this node started will not come from the writer.
void Repair::hear(const Peer& peer, const View& view) {
  const std::string& stream = view.chain.stream;
  if (unheard_.erase({stream, peer.address()}) == 0) return;
  holder_.learn(view);
  ripe_[stream] = ripening_[stream] = holder_.replica(stream).view.committed;
}

// A node that the writer cannot reach, or has left, learns the commit point this way.
void Repair::share_views() {
  ripe_ = ripening_;
  for (const auto& [name, stream] : holder_.streams()) {
    const View& view = stream.replica.view;
    if (std::exchange(ripening_[name], view.committed) == view.committed) continue;
    if (view.chain.segments.empty()) continue;
    for (const Address& node : view.chain.segments.back().nodes) {
      if (Peer* peer = peers().find(node)) peer->send(Learn{view});
    }
  }
}

void Repair::on_link_change(Peer& peer) {
  if (job_ && job_->asked == &peer) ask_next();
  if (peer.archiver()) return;
  for (const auto& [name, stream] : holder_.streams()) {
    const View& view = stream.replica.view;
    if (view.chain.version != 0 && follows(view.chain, peer.address())) peer.send(Learn{view});
    if (unheard_.contains({name, peer.address()})) peer.send(Describe{id(), name});
  }
}

Ranges Repair::holes(const std::string& stream) const {
  const auto ripe = ripe_.find(stream);
  if (ripe == ripe_.end()) return {};
  return holder_.replica(stream).holes(holder_.store(), env().address(), ripe->second);
}

uint64_t Repair::missing_entries(const std::string& stream) const {
  return size_of(holes(stream));
}

void Repair::request_step() {
  if (holder_.store().unsynced_bytes() > kBusyDiskBytes) credit_.give_way();
  step_ = credit_.request([this] {
    if (!start_job()) step_.reset();
  });
}

bool Repair::start_job() {
  if (!holder_.status().room || holder_.status().failed) return false;
  for (auto ripe = ripe_.lower_bound(cursor_.first); ripe != ripe_.end(); ++ripe) {
    const std::string& name = ripe->first;
    const Replica& replica = holder_.replica(name);
    for (store::OffsetRange hole : holes(name)) {
      if (name == cursor_.first) hole.begin = std::max(hole.begin, cursor_.second);
      hole.end = std::min(hole.end, replica.coming_from(env().now()));
      if (hole.begin >= hole.end) continue;
      const Segment& segment = *replica.view.chain.segment_at(hole.begin);
      // It came from the writer, and this disk is slow.
      if (replica.unsynced(segment.epoch, hole.begin)) continue;

      job_ = Job{.segment = {name, segment.epoch}, .range = hole};
      for (Peer& peer : peers().all()) {
        if (peer.address() != env().address()) job_->sources.push_back(&peer);
      }
      const uint64_t seed = env().random();
      std::ranges::sort(job_->sources, {}, [&](const Peer* peer) {
        return std::tuple(!peer->archiver(), peer->alive(),
                          std::ranges::count(segment.nodes, peer->address()),
                          spread(peer->address(), seed));
      });
      job_began_ = env().now();
      ask_next();
      return true;
    }
  }
  return false;
}

void Repair::ask_next() {
  std::erase_if(job_->sources, [](const Peer* peer) { return !peer->connected(); });
  if (job_->sources.empty()) {
    peers().pin(peers().archivers(job_->segment.stream));
    cursor_ = {job_->segment.stream, job_->range.end};
    job_.reset();
    next_source_.cancel();
    return request_step();
  }
  job_->asked = job_->sources.back();
  job_->sources.pop_back();
  job_->asked->send(Fetch{id(), job_->segment, job_->range, true});
  next_source_ = env().after(job_patience_, [this] {
    if (job_->asked->alive()) job_patience_ = std::min(2 * job_patience_, kMostJobPatience);
    ask_next();
  });
}

void Repair::on_reply(Peer& peer, Reply reply) {
  if (const auto* described = std::get_if<Described>(&reply)) return hear(peer, described->view);
  const auto* fetched = std::get_if<Fetched>(&reply);
  if (fetched == nullptr || !job_ || fetched->segment != job_->segment ||
      fetched->from != job_->range.begin) {
    return;
  }
  const auto fits = [&](const Entry& entry) {
    return well_formed(entry) && entry.deleted == 0 && entry.offset < job_->range.end;
  };
  if (!fetched->entries.empty() && std::ranges::all_of(fetched->entries, fits)) {
    store_all(*fetched);
  } else if (job_->asked == &peer) {
    ask_next();
  }
}

void Repair::store_all(const Fetched& fetched) {
  job_.reset();
  next_source_.cancel();
  job_patience_ = std::clamp(4 * (env().now() - job_began_), kLeastJobPatience, kMostJobPatience);
  cursor_ = {fetched.segment.stream, fetched.entries.back().offset + 1};
  copies_unsynced_ = fetched.entries.size();
  for (const Entry& entry : fetched.entries) {
    holder_.copy({id(), fetched.segment, entry}, [this](const Stored& stored) {
      repaired_entries_ += stored.synced ? 1 : 0;
      if (--copies_unsynced_ == 0) request_step();
    });
  }
}

// A read that meets damage makes the store forget the entry, which is then a hole like any other.
void Repair::scrub(size_t budget_bytes) {
  std::vector<store::SegmentId> segments = holder_.store().segments();
  std::ranges::sort(segments);
  for (const store::SegmentId& segment : segments) {
    for (const store::OffsetRange& range : holder_.store().held(segment)) {
      if (std::pair(segment, range.end) <= scrubbed_) continue;
      const Offset from =
          segment == scrubbed_.first ? std::max(range.begin, scrubbed_.second) : range.begin;
      const auto go_on = [this, segment, from, budget_bytes](const std::vector<Entry>& read) {
        scrubbed_ = {segment, from + std::max<size_t>(read.size(), 1)};
        size_t bytes = 0;
        for (const Entry& entry : read) bytes += weight(entry);
        if (bytes < budget_bytes) scrub(budget_bytes - bytes);
      };
      scrub_ = holder_.store().read(segment, from, budget_bytes, go_on);
      return;
    }
  }
  scrubbed_ = {};
}

void Repair::replace_lost_nodes() {
  if (peers().roster().logs.size() < kCopies || (editor_ && editor_->busy())) return;
  for (const auto& [name, stream] : holder_.streams()) {
    Chain trial = stream.replica.view.chain;
    if (!follows(trial, env().address()) || !replace_lost_nodes(trial)) continue;
    spdlog::info("stream {} gets new copies in place of lost, drained or crowded ones", name);
    editor_.emplace(env(), name);
    editor_->learn(stream.replica.view);
    editor_->edit([this](Chain& chain) { return replace_lost_nodes(chain); },
                  [this](bool /*changed*/) {
                    holder_.learn(editor_->view());
                    peers().broadcast(editor_->chain(), Learn{editor_->view()});
                  });
    return;
  }
}

// A segment's nodes only say where copies belong. No decision about what is committed uses them.
bool Repair::replace_lost_nodes(Chain& chain) {
  const auto lost = [&](const Address& node) {
    const Peer* peer = peers().find(node);
    return (peer != nullptr ? peer->silence() : kRepairTick * static_cast<int64_t>(ticks_)) >=
           kLostAfter;
  };
  const Roster& roster = peers().roster();
  const auto retired = [&](const Address& node) { return is_retired(roster, node); };
  bool changed = false;
  for (Segment& segment : chain.segments) {
    auto gone = std::ranges::find_if(segment.nodes, lost);
    if (gone == segment.nodes.end()) gone = std::ranges::find_if(segment.nodes, retired);
    const auto weakness = peers().rule().weakness(sites_of(roster, segment.nodes));
    // The open segment goes with its quorum.
    const bool only_crowded =
        gone == segment.nodes.end() && weakness && &segment != &chain.segments.back();
    if (only_crowded) gone = segment.nodes.begin() + static_cast<ptrdiff_t>(weakness->holder);
    if (gone == segment.nodes.end()) continue;
    // A node that is itself cut off from the others must not judge them.
    if (std::ranges::count_if(segment.nodes, lost) > 1 && peers().find(*gone) != nullptr) continue;
    std::vector<Address> spares = peers().preferred(chain.stream);
    std::erase_if(spares, [&](const Address& node) {
      return node == *gone || retired(node) || !peers().find(node)->alive();
    });
    std::vector<Address> staying = segment.nodes;
    std::erase(staying, *gone);
    const std::optional<Address> spare = apart_from(roster, staying, spares);
    if (!spare) continue;
    staying.push_back(*spare);
    if (only_crowded && peers().rule().weakness(sites_of(roster, staying))) continue;
    std::ranges::sort(staying);
    segment.nodes = std::move(staying);
    changed = true;
  }
  return changed;
}

}  // namespace halvard::log
