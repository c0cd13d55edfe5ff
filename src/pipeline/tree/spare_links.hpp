#pragma once

#include <map>

#include "runtime/env.hpp"

namespace halvard::tree {

/// Keeps unused links to each of some children, so that a new subscription needs no handshake.
class SpareLinks {
 public:
  /// From now on it has at least so many links to `child`, or soon will.
  void keep(Env& env, const Address& child, size_t count = 1);
  /// A spare link if there is one, and otherwise a new one. The caller sets its callbacks.
  std::unique_ptr<Link> take(Env& env, const Address& child);

 private:
  void refill_later(Env& env);

  std::multimap<Address, std::unique_ptr<Link>> links_;
  Pending refilling_;
};

}  // namespace halvard::tree
