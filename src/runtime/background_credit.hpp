#pragma once

#include <cstddef>
#include <functional>
#include <list>
#include <memory>

#include "runtime/env.hpp"

namespace halvard {

/// How much work that no live window waits for may be under way: replay, repair and the archive.
/// A machine's port and disk serve all its processes in order of arrival, so such work keeps out of
/// their queues only by having little in flight.
///
/// The credit counts steps. It grows while they are quick, and halves when they take longer than
/// they can. When live work is known to be behind, it drops to `kLeastCredit`. Less than one means
/// a rest after each step.
class BackgroundCredit {
 public:
  /// A step that takes this much over twice the quickest has stood in a queue.
  static constexpr Duration kToleratedDelay = 5ms;
  /// So that the work ends even if the trouble does not.
  static constexpr Duration kLongestRest = 250ms;
  static constexpr double kLeastCredit = 1.0 / 32;

  /// Dropping it ends the step, or withdraws one that has not started.
  using Step = std::shared_ptr<void>;

  /// Delay alone takes the credit no lower than `least`. This outlives its steps.
  BackgroundCredit(Env& env, double least, double most);
  BackgroundCredit(const BackgroundCredit&) = delete;
  BackgroundCredit& operator=(const BackgroundCredit&) = delete;

  /// Steps start in order of asking, and never from inside a call.
  [[nodiscard]] Step request(std::function<void()> start);
  /// Live work is behind on something that this work uses too. Call it for as long as that lasts.
  void give_way();
  double credit() const { return credit_; }

 private:
  struct Request {
    std::function<void()> start;
    Instant started_at;
  };

  bool has_room() const;
  void start_after(Duration rest);
  void finish(Instant started_at);

  Env& env_;
  double least_;
  double most_;
  double credit_;
  std::list<Request> waiting_;
  std::list<Request> started_;
  Duration quickest_ = Duration::max();
  bool gave_way_ = false;
  Instant halved_at_;
  Pending next_;
};

}  // namespace halvard
