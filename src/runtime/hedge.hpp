#pragma once

#include <cstdint>
#include <functional>

#include "runtime/env.hpp"
#include "runtime/patience.hpp"

namespace halvard {

/// How much work a process may give to a second peer. Without a limit, an overload would make
/// everything late, and so double itself.
class HedgeBudget {
 public:
  /// Each piece of work earns this part of a duplicate.
  static constexpr double kShare = 0.1;
  /// Time earns some too, so that work that is all late still moves on.
  static constexpr double kPerSecond = 8;

  /// At most `burst` duplicates are saved up.
  explicit HedgeBudget(double burst) : burst_(burst), tokens_(burst) {}

  void earn() { tokens_ += kShare; }
  /// Returns whether a duplicate may be made now, and if so counts it.
  [[nodiscard]] bool spend(Instant now);
  /// A duplicate was done at once, so there is no overload for it to have added to.
  void refund() { ++tokens_; }
  uint64_t spent() const { return spent_; }

 private:
  double burst_;
  double tokens_;
  Instant refilled_at_;
  uint64_t spent_ = 0;
};

/// Watches one piece of work that any of several peers can do, and says when to ask one more.
/// Duplicates must be safe, so it never needs to know that a peer is dead. The wait starts from the
/// usual delay of such work, and doubles with each peer that is asked.
class Hedge {
 public:
  struct Work {
    /// Whether a peer that has it has got through other work since then. Work that only stands in
    /// a moving queue is not late. It may be empty.
    std::function<bool(Instant)> moved_since;
    /// It must not destroy the hedge.
    std::function<void()> ask_another;
    /// If set and true, no peer is known to be at work on it, so asking one costs no budget.
    std::function<bool()> unattended;
  };

  /// The first peer has just been asked. `usual` and `budget` outlive this.
  Hedge(Env& env, Patience& usual, HedgeBudget& budget, Work work);
  Hedge(const Hedge&) = delete;
  Hedge& operator=(const Hedge&) = delete;

  /// The work is done.
  void finish();

 private:
  void wait();

  Env& env_;
  Patience& usual_;
  HedgeBudget& budget_;
  Work work_;
  Instant began_at_;
  Duration first_wait_;
  uint32_t duplicates_ = 0;
  Pending deadline_;
};

}  // namespace halvard
