#include "storage/log/peers.hpp"

#include <algorithm>

#include "base/check.hpp"
#include "base/planted.hpp"
#include "storage/log/placement.hpp"

namespace halvard::log {
namespace {

constexpr Duration kAliveSilence = kSilenceLimit / 2;
/// One huge message on a slow network looks like a dead link, so the limit of silence doubles each
/// time that a link meets it, and then creeps back.
constexpr Duration kMostSilenceLimit = 16 * kSilenceLimit;
/// The same for a link that has not answered yet. Hundreds of processes that keep dialling a busy
/// log node afresh would keep it busy with handshakes.
constexpr Duration kMostOpeningLimit = 4 * kSilenceLimit;
/// Longer than anyone waits to pin a peer again.
constexpr Duration kPinnedFor = 2 * kSilenceLimit;

}  // namespace

bool Peer::alive() const {
  return status_.boot != 0 && silence_ < kAliveSilence;
}

bool Peer::silent() const {
  return silence_ >= kAliveSilence;
}

Peers::Listener::Listener(Peers& peers, uint64_t id) : peers_(peers), id_(id) {
  const bool is_new = peers_.listeners_.emplace(id, this).second;
  HALVARD_CHECK(is_new);
}

Peers::Listener::~Listener() {
  peers_.listeners_.erase(id_);
}

Peers::Peers(Env& env, Roster roster)
    : env_(env),
      roster_(std::move(roster)),
      rule_(rack_rule(roster_)),
      roster_watch_(env, roster_, [this] {
        rule_ = rack_rule(roster_);
        ++roster_changes_;
        preferred_.clear();
        add_peers();
      }) {
  add_peers();
  tick_ = env_.after(kTick, [this] { tick(); });
}

void Peers::add_peers() {
  for (const bool archiver : {false, true}) {
    for (const Address& address : archiver ? roster_.archivers : roster_.logs) {
      Peer*& peer = by_address_[address];
      if (peer == nullptr) peer = &peers_.emplace_back(address, peers_.size(), archiver);
    }
  }
}

Peer* Peers::find(const Address& address) {
  const auto found = by_address_.find(address);
  return found == by_address_.end() ? nullptr : found->second;
}

uint64_t Peers::witness(const Address& node) const {
  const racks::Site site = site_of(roster_, node);
  return planted(Bug::kQuorumInOneRack) ? site.host : rule_.witness(site);
}

std::vector<Address> Peers::preferred(const std::string& stream) {
  std::vector<const Peer*>& order = preferred_[stream];
  if (order.empty()) {
    for (const Address& node : preferred_nodes(roster_, stream)) order.push_back(find(node));
  }
  std::vector<Address> first;
  std::vector<uint64_t> hopeful;
  for (const Peer* peer : order) {
    const uint64_t own = witness(peer->address());
    if (first.size() >= kFollowers && hopeful.size() > kCopies) {
      if (std::ranges::min(hopeful) != std::ranges::max(hopeful)) break;
      if (own == hopeful.front()) continue;
    }
    first.push_back(peer->address());
    if (!peer->silent()) hopeful.push_back(own);
  }
  return first;
}

std::vector<Peer*> Peers::followers(const Chain& chain) {
  std::vector<Address> nodes = chain.nodes();
  std::ranges::copy(preferred(chain.stream), std::back_inserter(nodes));
  std::vector<Peer*> found;
  for (const Address& node : nodes) {
    Peer* const peer = find(node);
    if (peer != nullptr && std::ranges::count(found, peer) == 0) found.push_back(peer);
  }
  std::ranges::sort(found, {}, &Peer::index);
  return found;
}

std::vector<Peer*> Peers::archivers(const std::string& stream) {
  const auto keepers = roster_.keepers.find(stream);
  std::vector<Peer*> found;
  for (const Address& address :
       keepers == roster_.keepers.end() ? roster_.archivers : keepers->second) {
    if (address != env_.address()) found.push_back(find(address));
  }
  return found;
}

std::shared_ptr<void> Peers::hold(Peer& peer) {
  ++peer.holds_;
  if (!peer.dialled_) dial(peer);
  return {nullptr, [&peer](void* /*nothing*/) { --peer.holds_; }};
}

std::vector<Peer*> Peers::pin(std::vector<Peer*> peers) {
  for (Peer* peer : peers) {
    peer->pinned_for_ = kPinnedFor;
    if (!peer->dialled_) dial(*peer);
  }
  return peers;
}

void Peers::prepare_to_write(const std::string& stream) {
  pin(followers({.stream = *prepared_.insert(stream).first}));
}

void Peers::dial(Peer& peer) {
  peer.dialled_ = true;
  peer.link_silence_ = {};
  peer.link_ = env_.dial(peer.address());
  peer.link_->gather_sends();
  peer.link_->on_message = [this, &peer](const Message& message) { on_message(peer, message); };
  peer.link_->on_close = [this, &peer](const std::string& /*reason*/) { drop(peer); };
  peer.link_->send(Ping{});
}

void Peers::drop(Peer& peer) {
  peer.link_.reset();
  peer.timed_at_.reset();
  peer.redial_delay_ = std::clamp(2 * peer.redial_delay_, kLeastWait / 2, kRetryPause);
  peer.redial_ = env_.after(peer.redial_delay_, [this, &peer] { dial(peer); });
  if (std::exchange(peer.connected_, false)) announce(peer);
}

void Peers::on_message(Peer& peer, const Message& message) {
  peer.heard_ = true;
  peer.silence_ = peer.link_silence_ = {};
  const auto route = [&](auto reply) {
    const auto listener = listeners_.find(reply.id);
    if (listener != listeners_.end()) listener->second->on_reply(peer, std::move(reply));
  };
  const bool understood = dispatch(
      message, [&](Batch reply) { route(std::move(reply)); },
      [&](Notice reply) { route(std::move(reply)); },
      [&](Stored reply) {
        peer.status_.room = reply.room;
        route(reply);
      },
      [&](Missing reply) { route(reply); }, [&](Described reply) { route(std::move(reply)); },
      [&](Holdings reply) { route(std::move(reply)); },
      [&](Fetched reply) { route(std::move(reply)); },
      [&](Pong pong) {
        peer.status_ = pong;
        if (const auto at = std::exchange(peer.timed_at_, {})) peer.round_trip_ = env_.now() - *at;
        peer.redial_delay_ = {};
        if (!std::exchange(peer.connected_, true)) announce(peer);
      });
  if (!understood) drop(peer);
}

void Peers::announce(Peer& peer) {
  tell_listeners([&peer](Listener& listener) { listener.on_link_change(peer); });
}

void Peers::tell_listeners(const std::function<void(Listener&)>& tell) {
  std::vector<uint64_t> ids;
  ids.reserve(listeners_.size());
  for (const auto& [id, listener] : listeners_) ids.push_back(id);
  for (const uint64_t id : ids) {
    if (const auto found = listeners_.find(id); found != listeners_.end()) tell(*found->second);
  }
}

void Peers::tick() {
  tick_ = env_.after(kTick, [this] { tick(); });
  ++ticks_;
  for (const std::string& stream : prepared_) prepare_to_write(stream);
  for (Peer& peer : peers_) {
    if (!peer.dialled_) continue;
    peer.pinned_for_ -= std::min(peer.pinned_for_, kTick);
    const bool wanted = peer.pinned_for_ > Duration{} || peer.holds_ > 0;
    peer.unwanted_for_ = wanted ? Duration{} : peer.unwanted_for_ + kTick;
    if (wanted || (peer.connected_ && peer.unwanted_for_ < kUnusedLinkLimit)) {
      look_after(peer);
      time_round_trip(peer);
    } else {
      peer = Peer(peer.address(), peer.index(), peer.archiver());
    }
  }
  tell_listeners([](Listener& listener) { listener.on_tick(); });
}

bool Peers::is_near(const Peer& peer) const {
  return std::ranges::count(roster_.near, peer.address()) > 0;
}

bool Peers::port_is_full() {
  const Instant now = env_.now();
  timing_until_ = now + kSilenceLimit;
  bool any = false;
  for (const Peer& peer : peers_) {
    if (!peer.connected_ || peer.archiver() || is_near(peer)) continue;
    // TCP keeps a full port's own queue short. The rest waits in the senders' sockets.
    if (std::max(peer.round_trip_, now - peer.timed_at_.value_or(now)) < 2 * port::kShortQueue)
      return false;
    any = true;
  }
  return any;
}

void Peers::time_round_trip(Peer& peer) {
  if (env_.now() >= timing_until_) {
    peer.round_trip_ = {};
  } else if (peer.connected_ && !peer.timed_at_ && !peer.archiver() && !is_near(peer)) {
    peer.timed_at_ = env_.now();
    peer.send(Ping{});
  }
}

// Silence is counted in ticks, so that a pause of this process does not condemn its peers.
void Peers::look_after(Peer& peer) {
  if (std::exchange(peer.heard_, false)) {
    peer.silence_limit_ -= peer.silence_limit_ / 16;
  } else {
    peer.silence_ += kTick;
    peer.link_silence_ += kTick;
  }
  peer.silence_limit_ = std::clamp(peer.silence_limit_, kSilenceLimit, kMostSilenceLimit);
  if (!peer.link_) return;
  const Duration longest = peer.connected_ ? kMostSilenceLimit : kMostOpeningLimit;
  // Only writers need the news in a pong. For a reader, any message shows that the link works.
  const bool ping_due =
      peer.pinned_for_ > Duration{} ? ticks_ % 2 == 0 : peer.link_silence_ > Duration{};
  if (peer.link_silence_ >= std::min(peer.silence_limit_, longest)) {
    peer.silence_limit_ = std::max(peer.silence_limit_, std::min(2 * peer.silence_limit_, longest));
    drop(peer);
  } else if (ping_due) {
    peer.send(Ping{});
  }
}

}  // namespace halvard::log
