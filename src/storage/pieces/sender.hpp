#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>

#include "model/shares/stripe_layout.hpp"
#include "runtime/hedge.hpp"
#include "storage/pieces/backlog_watch.hpp"
#include "storage/pieces/flight_window.hpp"
#include "storage/pieces/links.hpp"
#include "storage/pieces/messages.hpp"
#include "storage/pieces/ranking.hpp"

namespace halvard::pieces {

/// One life of a source, as far as its pieces go. It cuts each batch by `plan_pieces`, and
/// sends them until two witnesses have synced each. A piece goes where `Ranking` says, and a late
/// one goes again, to the next hosts in that order.
class Sender {
 public:
  /// Hosts keep this much of a source's that its stream has not settled.
  static constexpr size_t kMaxUnsettledBytes = size_t{1} << 30;

  enum class Progress {
    /// The batch has to go to ingest whole. That is always safe, whatever became of its pieces.
    kInline,
    kWaiting,
    kStored,
  };

  /// `on_change` is called when `has_room` or a batch's progress may have changed.
  Sender(Env& env, std::string stream, uint64_t life, Layout layout,
         std::function<void()> on_change);

  /// Batches that are cut from now on follow `layout`.
  void set_layout(Layout layout);
  bool has_room() const;
  /// Sends the pieces of a batch, unless it is small or malformed. Sequence numbers rise.
  /// `waiting` is how many batches the source has yet to get saved.
  void offer(uint64_t sequence, const Bytes& blocks, size_t waiting = 1);
  /// A batch is inline too while the hosts that answer are too few to store one of its pieces,
  /// or if one's receipts do not count under a new layout.
  Progress progress(uint64_t sequence) const;
  /// Only for a batch that is stored.
  Manifest manifest(uint64_t sequence) const;
  /// The batches up to this one are settled.
  void forget_through(uint64_t sequence);

  /// Which hosts the oldest batch has long been waiting for, as a plain sentence, or nothing.
  std::string trouble() const;

 private:
  struct Piece {
    Label label;
    Bytes blocks;
    /// As in `PlannedPiece`.
    Address folding_host;
    bool backlog = false;
    bool stored = false;
    Attempts attempts;
    /// Where it was last sent. The first passes it on.
    std::vector<Address> route;
    std::vector<Address> first_route;
    /// The hosts that fold it, and that the first route left out. Its relay passes it on to them.
    std::vector<Address> readers;
    Instant sent_at;
    std::optional<Hedge> hedge;

    uint64_t sequence() const { return label.name.mark.sequence; }
    bool relayed_by(const Address& host) const { return !route.empty() && route.front() == host; }
    /// The first on its route that has not answered, if any.
    Address awaited_host() const;
    /// The host's link is lost, and with it whatever it was sent.
    void stop_awaiting(const Address& host);
  };
  struct Cut {
    uint64_t phase = 0;
    size_t bytes = 0;
    Instant offered_at;
    size_t waiting = 0;
    /// A host has gone away since it gave a receipt, perhaps with its disk.
    bool doubted = false;
    bool of_former_layout = false;
    std::deque<Piece> pieces;
  };

  Piece* find(uint64_t sequence, uint32_t stripe);
  /// Whether too few hosts have been sent it, and not refused it, to store it.
  bool lacks_hosts(const Piece& piece) const;
  void send(Piece& piece);
  std::vector<Address> best_route(const Piece& piece);
  std::vector<Address> first_route(const Piece& piece);
  /// Whether the time that the piece takes says anything of its relay. Where that has signed and
  /// passed it to only one host, that one is blamed, and so the next piece goes to two.
  bool is_relay_to_blame(const Piece& piece) const;
  Instant suspected_until(const Address& relay) const;
  bool has_two_copies() const { return layout_.copies < kCopies; }
  bool is_reachable(const Address& host) const;
  /// Whether it is sent copies that nobody waits for.
  bool takes_copies(const Address& host) const;
  /// Whether the network has no room to pass it over, however slow it is.
  bool must_stay_with(const Address& keeper) const;
  const Stripe& stripe_of(const Piece& piece) const;
  std::vector<Address> keepers_of(const Piece& piece) const;
  std::vector<Address> readers_beyond(const std::vector<Address>& route, const Piece& piece) const;
  void hedge(Piece& piece);
  /// If the host that has made a piece late is silent, the others that wait for it go again too.
  void send_round(const Address& host, const Piece& late);
  /// Doubts the host until it answers an echo.
  void call(const Address& host);
  void call_hosts_behind();
  void send_echoes_behind(const Cut& cut);
  bool receive(const Address& host, const Message& message);
  void take(const Address& host, const Receipt& receipt);
  void take(const Address& relay, const NotPassedOn& missed);
  void leave_flight(const Piece& piece);
  void on_link_change(const Address& host);

  Env& env_;
  std::string stream_;
  uint64_t life_;
  Layout layout_;
  std::function<void()> on_change_;
  /// How many blocks it has cut, so that each share gets every nth whatever a batch's size.
  uint64_t blocks_ = 0;
  /// How many pieces the last batch had.
  size_t width_ = 1;
  uint64_t unsent_ = 1;
  std::map<uint64_t, Cut> cuts_;
  /// Of the batches that it has cut and not forgotten.
  size_t bytes_ = 0;
  size_t unstored_bytes_ = 0;
  size_t unstored_pieces_ = 0;
  BacklogWatch backlog_;
  FlightWindow window_;
  Instant called_at_;
  Patience usual_;
  HedgeBudget budget_;
  PeerDelays delays_;
  /// Counts a stored piece as its relay's answer.
  PeerDelays relays_{env_, {}};
  /// Each has relayed a piece that was late. It or the next host may be at fault, so the two change
  /// places, which costs nothing.
  std::map<Address, Instant> suspected_relays_;
  /// The hosts whose last answer was a refusal.
  std::set<Address> refusing_;
  Ranking ranking_{delays_, usual_};
  Links links_;
};

}  // namespace halvard::pieces
