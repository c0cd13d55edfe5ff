#pragma once

#include <map>

#include "storage/archive/partners.hpp"

namespace halvard::archive {

/// An heir that starts with nothing of a stream may have lost terms, on which the others still
/// count. They know better once one that takes the stream has given a receipt for its word, or once
/// they have forgotten its former one.
class EmptyHeir {
 public:
  explicit EmptyHeir(Instant now) : forgotten_at_(now + kAwayAfter + 1s) {}

  void add(const std::string& stream, const Succession& order) {
    for (size_t rank = 0; rank < order.planned(); ++rank)
      untold_.emplace(stream, order.address(rank));
  }
  void note_receipt(const std::string& stream) { untold_.erase(stream); }
  void review(Instant now) {
    if (now > forgotten_at_) untold_.clear();
  }
  /// By stream, whom it has to tell.
  const std::multimap<std::string, Address>& untold() const { return untold_; }

 private:
  Instant forgotten_at_;
  std::multimap<std::string, Address> untold_;
};

}  // namespace halvard::archive
