#pragma once

#include <deque>
#include <map>

#include "runtime/port.hpp"
#include "storage/log/ranges.hpp"
#include "storage/pieces/journal.hpp"
#include "storage/pieces/links.hpp"
#include "storage/pieces/trimmer.hpp"

namespace halvard::pieces {

/// From a log node to a stripe's other keepers: it has long had these pieces, and two archives have
/// not.
struct Overdue {
  static constexpr MessageType kType = 0x0705;

  Address holder;
  store::SegmentId segment;
  log::Ranges sequences;
  MSGPACK_DEFINE(holder, segment, sequences)
};

struct FetchOverdue {
  static constexpr MessageType kType = 0x0706;

  store::SegmentId segment;
  Offset from;
  MSGPACK_DEFINE(segment, from)
};

struct OverduePieces {
  static constexpr MessageType kType = 0x0707;

  /// As the journal keeps them, from the one that was asked for on. None if it lacks that.
  std::vector<log::Entry> entries;
  MSGPACK_DEFINE(entries)
};

/// Two copies of a piece are enough because the archive soon takes over, and makes a lost one good.
/// Where it does not, this gives the piece to every keeper of its stripe, and again to one that has
/// lost it. A log node offers what is overdue, and takes what it lacks of the others' offers.
class ThirdCopies {
 public:
  /// The archivers have time to find a stand-in for one that has failed.
  static constexpr Duration kOverdueAfter = 20s;
  static constexpr Duration kOfferInterval = 2s;

  /// The references outlive it.
  ThirdCopies(Env& env, const log::Roster& roster, store::Store& store, Journal& journal,
              const Trimmer& trimmer);

  /// Returns false if the offer is malformed.
  [[nodiscard]] bool hear(Overdue offer);
  /// `link` outlives the result.
  Pending serve(Link& link, const FetchOverdue& request);
  /// How many pieces it has taken.
  uint64_t taken() const { return taken_; }

 private:
  void make_offers();
  /// Null unless the stripe's pieces have two copies.
  const Stripe* find_stripe(const std::string& name) const;
  log::Ranges unsecured(const store::SegmentId& segment, const log::Ranges& sequences) const;
  void fetch_next();
  bool take(const Address& holder, const OverduePieces& answer);
  void finish_step(bool took_any);

  Env& env_;
  const log::Roster& roster_;
  store::Store& store_;
  Journal& journal_;
  const Trimmer& trimmer_;
  /// Where each segment ended in the last rounds, the oldest first. Time is counted in rounds, so
  /// that a pause of this process makes nothing overdue.
  std::deque<std::map<store::SegmentId, Offset>> ends_;
  /// They take turns. There is at most one for each holder and segment.
  std::deque<Overdue> offers_;
  /// The one step that is under way is for the first offer.
  enum class Step : uint8_t { kNone, kQueued, kFetching, kWriting } step_ = Step::kNone;
  Port::Turn turn_;
  uint64_t taken_ = 0;
  Links links_;
  Pending round_;
  Pending next_step_;
};

}  // namespace halvard::pieces
