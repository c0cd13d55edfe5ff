#pragma once

#include <set>

#include "model/instrument/instrument.hpp"
#include "model/shares/share_set.hpp"
#include "runtime/env.hpp"

namespace halvard::supply {

/// With fewer of an instrument's nodes on a machine, a follower saves less than its step costs.
inline constexpr size_t kLeastNodesToFollow = 4;

/// An instrument's nodes on this machine. Nodes that disagree about them still count exactly.
class Neighbours {
 public:
  /// The follower, and the node that stands in for it.
  static constexpr size_t kFollowers = 2;

  Neighbours(Env& env, const Instrument& instrument, size_t least_nodes)
      : env_(env), instrument_(instrument), least_nodes_(least_nodes) {}

  /// The shares of that source and count whose homes are here.
  ShareSet shares_like(const ShareSet& set);
  /// Whom to ask for windows, in order. A stand-in asks them too, since it has no links to the log.
  std::vector<Address> followers();

  /// Until then each follower counts as late, so a new stream takes the next way too.
  std::array<Instant, kFollowers> doubted_until;

 private:
  void look();

  Env& env_;
  const Instrument& instrument_;
  size_t least_nodes_;
  std::set<uint32_t> nodes_;
  Instant look_again_at_;
};

}  // namespace halvard::supply
