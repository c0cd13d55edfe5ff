#pragma once

#include "base/time.hpp"

// When to act on a late piece. No answer depends on any of these.
namespace halvard::pieces {

/// Another host is asked after this, plus twice the usual delay.
inline constexpr Duration kLeastPatience = 15ms;
inline constexpr Duration kMostPatience = 2s;
/// How often a host that is behind is called, and how often a host asks what it may drop.
inline constexpr Duration kReviewInterval = 250ms;

}  // namespace halvard::pieces
