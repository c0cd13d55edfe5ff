#include "log/peers.hpp"

#include <algorithm>

#include "base/check.hpp"

namespace halvard::log {
namespace {

/// Pings go out about once a second. They find dead links; lateness is found without them.
constexpr Duration kPeerTick = 500ms;
constexpr Duration kAliveSilence = 1500ms;
/// A link that is silent for this long is dialled afresh. One huge message on a slow network looks
/// the same, so the limit doubles each time that a working link meets it, and then creeps back.
constexpr Duration kLeastSilenceLimit = 3s;
constexpr Duration kMostSilenceLimit = 48s;
/// The same for a link that has not answered yet. Hundreds of processes that keep dialling a busy
/// log node afresh would keep it busy with handshakes.
constexpr Duration kMostOpeningLimit = 12s;
/// A working link outlasts its last use by this long, since a reader that stood in once may again.
constexpr Duration kUnwantedLimit = 60s;
constexpr Duration kLeastRedialDelay = 10ms;
constexpr Duration kMostRedialDelay = 200ms;

}  // namespace

bool Peer::alive() const {
  return status_.boot != 0 && silence_ < kAliveSilence;
}

Peers::Listener::Listener(Peers& peers, uint64_t id) : peers_(peers), id_(id) {
  const bool is_new = peers_.listeners_.emplace(id, this).second;
  HALVARD_CHECK(is_new);
}

Peers::Listener::~Listener() {
  peers_.listeners_.erase(id_);
}

Peers::Peers(Env& env, Roster roster) : env_(env), roster_(std::move(roster)) {
  for (const Address& log : roster_.logs) peers_.emplace_back(log, peers_.size(), false);
  for (const Address& other : roster_.archivers) peers_.emplace_back(other, peers_.size(), true);
  tick_ = env_.after(kPeerTick, [this] { tick(); });
}

Peer* Peers::find(const Address& address) {
  const auto found = std::ranges::find(peers_, address, &Peer::address);
  return found == peers_.end() ? nullptr : &*found;
}

std::shared_ptr<void> Peers::hold(Peer& peer) {
  ++peer.holds_;
  if (!peer.dialled_) dial(peer);
  return {nullptr, [&peer](void* /*nothing*/) { --peer.holds_; }};
}

void Peers::pin(bool archivers) {
  for (Peer& peer : peers_) {
    if (peer.archiver() != archivers || (archivers && peer.address() == env_.address())) continue;
    peer.pinned_ = true;
    if (!peer.dialled_) dial(peer);
  }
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
  peer.redial_delay_ = std::clamp(2 * peer.redial_delay_, kLeastRedialDelay, kMostRedialDelay);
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
  tick_ = env_.after(kPeerTick, [this] { tick(); });
  ++ticks_;
  for (Peer& peer : peers_) {
    if (!peer.dialled_) continue;
    const bool wanted = peer.pinned_ || peer.holds_ > 0;
    peer.unwanted_for_ = wanted ? Duration{} : peer.unwanted_for_ + kPeerTick;
    if (wanted || (peer.connected_ && peer.unwanted_for_ < kUnwantedLimit)) {
      look_after(peer);
    } else {
      peer = Peer(peer.address(), peer.index(), peer.archiver());
    }
  }
  tell_listeners([](Listener& listener) { listener.on_tick(); });
}

// Silence is counted in ticks, so that a pause of this process does not condemn its peers.
void Peers::look_after(Peer& peer) {
  if (std::exchange(peer.heard_, false)) {
    peer.silence_limit_ -= peer.silence_limit_ / 16;
  } else {
    peer.silence_ += kPeerTick;
    peer.link_silence_ += kPeerTick;
  }
  peer.silence_limit_ = std::clamp(peer.silence_limit_, kLeastSilenceLimit, kMostSilenceLimit);
  if (!peer.link_) return;
  const Duration longest = peer.connected_ ? kMostSilenceLimit : kMostOpeningLimit;
  // Only writers need the news in a pong. For a reader, any message shows that the link works.
  const bool ping_due = peer.pinned_ ? ticks_ % 2 == 0 : peer.link_silence_ > Duration{};
  if (peer.link_silence_ >= std::min(peer.silence_limit_, longest)) {
    peer.silence_limit_ = std::max(peer.silence_limit_, std::min(2 * peer.silence_limit_, longest));
    drop(peer);
  } else if (ping_due) {
    peer.send(Ping{});
  }
}

}  // namespace halvard::log
