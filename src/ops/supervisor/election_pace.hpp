#pragma once

#include "base/time.hpp"

namespace halvard::cluster {

/// Chooses one etcd member's election timeout. The usual one replaces a lost leader soon. But a
/// voter syncs before it answers, so on slow disks only a patient candidate wins. It does no I/O.
class ElectionPace {
 public:
  static constexpr Duration kUsualTimeout = 250ms;
  static constexpr Duration kPatientTimeout = 3s;
  static constexpr Duration kLookEvery = 2s;

  struct Look {
    bool patient = false;
    /// Whether its term has risen since the last look.
    bool voted = false;
    bool any_has_leader = false;
    /// If so, the other two could do without this member.
    bool all_have_leader = false;
  };

  explicit ElectionPace(size_t member) : member_(member) {}

  /// Call it every `kLookEvery`. Returns whether to restart the member with the other timeout.
  [[nodiscard]] bool wants_change(const Look& look);

 private:
  size_t member_;
  bool had_leader_ = false;
  /// The looks that have found an election lost, since a leader last lasted.
  size_t failures_ = 0;
  size_t calm_looks_ = 0;
};

}  // namespace halvard::cluster
