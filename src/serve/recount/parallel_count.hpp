#pragma once

#include <atomic>
#include <functional>
#include <optional>

#include "formats/log_entry.hpp"
#include "serve/recount/counter.hpp"

namespace halvard::recount {

/// A piece as its record lists it.
struct ListedPiece {
  Offset number;
  pieces::Mark mark;
  uint64_t hash = 0;
  uint32_t blocks = 0;
  PulseFacts facts;
  MSGPACK_DEFINE(number, mark, hash, blocks, facts)
};

/// Some pieces of one stripe, in rising order. The entries of a source's stream that have their
/// events inline are listed in the same way.
struct PieceList {
  SourceIndex source = 0;
  std::string stripe;
  std::vector<ListedPiece> pieces;
  MSGPACK_DEFINE(source, stripe, pieces)
};

/// Cuts the lists into ones of about so many events. The stripes take turns.
std::vector<PieceList> cut_up(const std::vector<PieceList>& lists, uint64_t events);

/// Counts on all the cores that live work leaves, each into sums of its own.
class ParallelCount {
 public:
  /// Consecutive entries from that of `first`, and none from `end` on. None if it is not there.
  using Read = std::function<std::vector<log::Entry>(const std::string& stripe,
                                                     const ListedPiece& first, Offset end)>;

  /// With very many bins, fewer threads are used, so that the sums take about `max_bytes`.
  /// `on_wait` is called every millisecond, on the caller's thread, and may throw to stop.
  ParallelCount(const Counter& counter, uint64_t max_bytes, std::function<void()> on_wait);

  /// Calls `work` once for each number below `tasks`, and throws what any call throws.
  void for_each(size_t tasks, const std::function<void(size_t task, Sums& sums)>& work);
  /// Counts each piece whose entry has the listed checksum, and returns the others, in order.
  std::vector<PieceList> count(const std::vector<PieceList>& lists, const Read& read);
  /// Of the pieces so far.
  uint64_t events() const { return events_; }
  /// Ends its use. The sums are partial.
  Sums total();

 private:
  const Counter& counter_;
  std::function<void()> on_wait_;
  /// By thread.
  std::vector<std::optional<Sums>> sums_;
  std::atomic<uint64_t> events_ = 0;
};

}  // namespace halvard::recount
