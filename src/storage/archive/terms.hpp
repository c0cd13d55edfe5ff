#pragma once

// A stream's offsets are cut into terms of equal length. The archivers that take its new entries
// hold a term at first. Once the log has given all of it up, the term is closed, and its copies may
// be handed on to the stream's heirs, which are the next few archivers in its order.

#include <algorithm>
#include <utility>

#include "storage/log/archiver_order.hpp"
#include "storage/log/placement.hpp"
#include "storage/log/ranges.hpp"

namespace halvard::archive {

class Terms {
 public:
  /// With 0, the stream is one term, which never closes.
  explicit Terms(uint64_t entries = 0) : entries_(entries) {}

  uint64_t entries() const { return entries_; }
  uint64_t number_of(Offset offset) const { return entries_ == 0 ? 0 : offset.value / entries_; }
  /// The term that has this offset.
  store::OffsetRange around(Offset offset) const {
    const Offset begin{number_of(offset) * entries_};
    return {begin, entries_ == 0 ? Offset::max() : begin + entries_};
  }
  /// Whether one of the ranges has an entry beside the border between two terms.
  bool has_edge(const log::Ranges& ranges) const {
    return std::ranges::any_of(ranges, [this](const store::OffsetRange& range) {
      return number_of(range.begin - (range.begin == Offset{} ? 0 : 1)) != number_of(range.end);
    });
  }
  /// Calls `visit` with the part of `ranges` in each term, in order.
  void split(const log::Ranges& ranges, const auto& visit) const {
    for (Offset next = log::next_held(ranges, {}); next != Offset::max();) {
      const store::OffsetRange term = around(next);
      visit(log::in_both({term}, ranges));
      next = log::next_held(ranges, term.end);
    }
  }

 private:
  uint64_t entries_;
};

/// Of three that hold an entry, the one with the highest of these gives it up.
using Precedence = std::pair<bool, uint64_t>;

/// Heirs come first, in an order of the term's own. The two keepers take turns, so that each is
/// the one to be relieved in half of the terms.
inline Precedence precedence(const Address& archiver, size_t rank, bool heir, uint64_t stream_seed,
                             uint64_t term) {
  if (heir) return {false, log::spread(archiver, stream_seed + term)};
  return {true, rank < log::kArchiveCopies ? rank ^ (term % 2) : rank};
}

}  // namespace halvard::archive
