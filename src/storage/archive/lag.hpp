#pragma once

#include <deque>

#include "base/ids.hpp"
#include "base/time.hpp"

namespace halvard::archive {

/// Tells whether a keeper takes a stream too slowly. The log keeps all that it lacks, so a disk or
/// a link that is only slow would in time hold the sources back.
class Lag {
 public:
  /// Call it about once a second, with where its own entries end and where the others' do.
  void note(Instant now, Offset own, Offset others) {
    ahead_.emplace_back(now, others);
    while (!ahead_.empty() && ahead_.front().second <= own) ahead_.pop_front();
    behind_ = !ahead_.empty() && now - ahead_.front().first > kLimit;
    if (behind_) {
      lags_ = true;
      ahead_.resize(std::min(ahead_.size(), kMaxNoted));
    }
  }
  /// It has copied all that it skipped. Until then it would only fall behind again.
  void note_whole() { lags_ = behind_; }
  void forget() { *this = {}; }

  bool lags() const { return lags_; }

 private:
  static constexpr Duration kLimit = 5s;
  static constexpr size_t kMaxNoted = 600;

  /// Where the others' entries ended at times since which it has not got that far.
  std::deque<std::pair<Instant, Offset>> ahead_;
  bool behind_ = false;
  bool lags_ = false;
};

}  // namespace halvard::archive
