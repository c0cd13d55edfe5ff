#pragma once

#include "storage/archive/repair.hpp"

namespace halvard::archive {

/// Hands closed terms on, one at a time, for as long as `choose_hand_over` finds a reason.
class Evener {
 public:
  /// The references outlive it.
  Evener(Context& context, Keepers& keepers) : context_(context), keepers_(keepers) {}

  /// Call it several times a second.
  void advance();
  /// Not counting repair.
  uint64_t handed_on_entries() const { return handed_on_entries_; }

 private:
  struct Weighed {
    std::string stream;
    log::Ranges entries;
    uint64_t bytes = 0;
  };

  bool is_at_rest() const;
  void weigh_terms();
  /// Returns whether it has handed anything on.
  bool choose(const std::vector<Weighed>& terms);

  Context& context_;
  Keepers& keepers_;
  Pending weighing_;
  Instant next_at_;
  uint64_t handed_on_entries_ = 0;
};

}  // namespace halvard::archive
