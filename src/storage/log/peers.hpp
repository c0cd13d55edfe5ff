#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>

#include "model/racks/rack_rule.hpp"
#include "runtime/durations.hpp"
#include "runtime/hedge.hpp"
#include "runtime/peer_delays.hpp"
#include "storage/log/client.hpp"
#include "storage/log/messages.hpp"
#include "storage/log/roster_watch.hpp"
#include "storage/log/round.hpp"

namespace halvard::log {

/// So many log nodes follow a stream: its own three, and spares. No others hear of it unless its
/// chain names them, so that links and messages grow with the streams, and not with the cluster.
inline constexpr size_t kFollowers = 8;
/// A log node that is silent for this long loses its place in old segments and in idle quorums.
inline constexpr Duration kLostAfter = 30s;

/// A log node or an archiver, as a client sees it.
class Peer {
 public:
  Peer(Address address, size_t index, bool archiver)
      : address_(std::move(address)), index_(index), archiver_(archiver) {}

  const Address& address() const { return address_; }
  /// Its place in `Peers::all`.
  size_t index() const { return index_; }
  bool archiver() const { return archiver_; }
  /// The last that it said about itself. The boot is 0 if it has never answered.
  const Pong& status() const { return status_; }

  /// Whether it has answered on the present link. Only then is anything sent.
  bool connected() const { return connected_; }
  /// How long ago it was last heard from, or first dialled, to the nearest half second.
  Duration silence() const { return silence_; }
  /// Whether it has been heard from lately. A short pause or a lost link does not change this.
  bool alive() const;
  /// Whether it has been asked for a while, and has not answered.
  bool silent() const;
  /// On the present link.
  uint64_t received_bytes() const { return link_ ? link_->received_bytes() : 0; }

  void send_packet(const Packet& packet) {
    if (connected_) link_->send_packet(packet);
  }
  template <class T>
  void send(const T& message) {
    send_packet(Packet::of(message));
  }

 private:
  friend class Peers;

  Address address_;
  size_t index_;
  bool archiver_;
  Pong status_;
  std::unique_ptr<Link> link_;
  bool connected_ = false;
  bool dialled_ = false;
  /// The link is kept while either of these is set, and for a while after.
  Duration pinned_for_{};
  size_t holds_ = 0;
  Duration unwanted_for_{};
  bool heard_ = false;
  Duration silence_{};
  Duration link_silence_{};
  Duration silence_limit_{};
  /// When it was sent a timed ping that it has not answered, and how long the last one took.
  std::optional<Instant> timed_at_;
  Duration round_trip_{};
  Duration redial_delay_{};
  Pending redial_;
};

/// A process's links to the log: one to each log node or archiver that somebody needs.
/// It redials, notices half-open links, and hands each reply to the listener that it names.
class Peers {
 public:
  /// Gets replies for as long as it lives. Any of its callbacks may destroy it.
  class Listener {
   public:
    Listener(Peers& peers, uint64_t id);
    virtual ~Listener();
    Listener(const Listener&) = delete;
    Listener& operator=(const Listener&) = delete;

    virtual void on_reply(Peer& peer, Reply reply) = 0;
    /// The peer has connected or disconnected. What was sent to it before may have been lost.
    virtual void on_link_change(Peer& peer) = 0;
    /// Twice a second, after the peers' `alive` has been brought up to date.
    virtual void on_tick() {}

   protected:
    Peers& peers() const { return peers_; }
    Env& env() const { return peers_.env_; }
    uint64_t id() const { return id_; }

   private:
    Peers& peers_;
    uint64_t id_;
  };

  Peers(Env& env, Roster roster);

  Env& env() const { return env_; }
  const Roster& roster() const { return roster_; }
  const racks::Rule& rule() const { return rule_; }
  /// A number that log nodes share if their word counts as one.
  uint64_t witness(const Address& node) const;
  /// What it takes to commit, for messages.
  const char* two_witnesses() const {
    return rule_.goes_by_racks() ? "two log nodes of different racks" : "two log nodes";
  }
  /// The log nodes, then the archivers, and then those that have joined since.
  std::deque<Peer>& all() { return peers_; }
  /// Null if the roster has no such process.
  Peer* find(const Address& address);
  /// Links to the peer, for as long as the result lives.
  std::shared_ptr<void> hold(Peer& peer);
  /// Counts changes of the roster.
  uint64_t roster_changes() const { return roster_changes_; }
  /// A node that one reader has found late is passed over by the process's other readers.
  PeerDelays& read_delays() { return read_delays_; }
  /// Whether it is a log node on this machine.
  bool is_near(const Peer& peer) const;
  /// Whether every log node on another machine answers late, which shows a queue at this machine's
  /// port. Answers are timed only while somebody keeps asking, so at first it says no.
  bool port_is_full();
  HedgeBudget& hedge_budget() { return hedge_budget_; }
  Round& round() { return round_; }

  /// The first `kFollowers` of `preferred_nodes`, and more if those that are silent leave no spare,
  /// or no second witness.
  std::vector<Address> preferred(const std::string& stream);
  /// Those, and the nodes that the chain names, in the order of `all`.
  std::vector<Peer*> followers(const Chain& chain);
  /// Those that keep a stream, or all if the roster names none.
  std::vector<Peer*> archivers(const std::string& stream);
  /// Links to each and pings it, for a few seconds from now. Returns them.
  std::vector<Peer*> pin(std::vector<Peer*> peers);
  /// Keeps the stream's preferred nodes pinned for good.
  void prepare_to_write(const std::string& stream);

  /// Sends to each of the chain's followers that is connected.
  template <class T>
  void broadcast(const Chain& chain, const T& message) {
    const Packet packet = Packet::of(message);
    for (Peer* peer : followers(chain)) peer->send_packet(packet);
  }

 private:
  /// Enough for each reader and writer of a busy process to get round one failed node.
  static constexpr double kHedgeBurst = 64;

  void add_peers();
  void dial(Peer& peer);
  void drop(Peer& peer);
  void on_message(Peer& peer, const Message& message);
  void announce(Peer& peer);
  void tell_listeners(const std::function<void(Listener&)>& tell);
  void tick();
  void look_after(Peer& peer);
  void time_round_trip(Peer& peer);

  Env& env_;
  Roster roster_;
  racks::Rule rule_;
  RosterWatch roster_watch_;
  uint64_t roster_changes_ = 0;
  std::deque<Peer> peers_;
  std::map<Address, Peer*> by_address_;
  /// By stream.
  std::map<std::string, std::vector<const Peer*>> preferred_;
  std::set<std::string> prepared_;
  std::map<uint64_t, Listener*> listeners_;
  PeerDelays read_delays_{env_, kLeastWait};
  HedgeBudget hedge_budget_{kHedgeBurst};
  Round round_{env_};
  uint64_t ticks_ = 0;
  Instant timing_until_;
  Pending tick_;
};

}  // namespace halvard::log
