#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>

#include "pieces/layout.hpp"
#include "pieces/links.hpp"
#include "pieces/messages.hpp"
#include "runtime/hedge.hpp"
#include "runtime/peer_delays.hpp"

namespace halvard::pieces {

/// One life of a source, as far as its pieces go. It cuts each batch into one for each stripe, and
/// sends them until two hosts have synced each. It prefers a stripe's own keepers, passes over
/// hosts that have lately been slow, and sends a late piece again elsewhere.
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
  /// A batch is inline too while fewer than two hosts that answer could take one of its pieces.
  Progress progress(uint64_t sequence) const;
  /// Only for a batch that is stored.
  Manifest manifest(uint64_t sequence) const;
  /// The batches up to this one are settled.
  void forget_through(uint64_t sequence);

  /// Of the batches that it has cut and not forgotten.
  size_t bytes() const { return bytes_; }
  /// Which hosts the oldest batch has long been waiting for, as a plain sentence, or nothing.
  std::string trouble() const;

 private:
  /// What one host has to do with one piece.
  struct Attempt {
    uint64_t signature = 0;
    bool refused = false;
    /// How often it was on the route of a host that had the piece.
    uint32_t sent = 0;
    /// How often it was the one to pass the piece on.
    uint32_t relayed = 0;
  };
  struct Piece {
    Label label;
    Bytes blocks;
    bool backlog = false;
    std::vector<Address> keepers;
    std::map<Address, Attempt> attempts;
    /// Where it was last sent. The first passes it on.
    std::vector<Address> route;
    Instant sent_at;
    std::optional<Hedge> hedge;

    size_t receipts() const;
    bool stored() const { return receipts() >= kQuorum; }
  };
  struct Cut {
    uint64_t phase = 0;
    size_t bytes = 0;
    Instant offered_at;
    std::deque<Piece> pieces;
  };

  /// The hosts that could still give a receipt for the piece, in order of preference.
  std::vector<Address> candidates(const Piece& piece) const;
  std::vector<Address> choose_route(const Piece& piece, const std::set<Address>& slow);
  void choose_relay(const Piece& piece, std::vector<Address>& route) const;
  void send(Piece& piece, const std::set<Address>& slow);
  void hedge(Piece& piece);
  void take(const Address& host, const Receipt& receipt);
  void leave_flight(const Piece& piece);
  void on_link_change(const Address& host);

  Env& env_;
  std::string stream_;
  uint64_t life_;
  Layout layout_;
  std::function<void()> on_change_;
  /// How many blocks it has cut, so that each share gets every nth whatever a batch's size.
  uint64_t blocks_ = 0;
  uint64_t unsent_ = 1;
  std::map<uint64_t, Cut> cuts_;
  size_t bytes_ = 0;
  size_t unstored_bytes_ = 0;
  size_t unstored_pieces_ = 0;
  Patience usual_;
  HedgeBudget budget_;
  PeerDelays delays_;
  /// When each slow host was last given a piece, to see whether it still is.
  std::map<Address, Instant> tried_at_;
  /// When a piece that each host was to pass on was last late.
  std::map<Address, Instant> missed_at_;
  Links links_;
};

}  // namespace halvard::pieces
