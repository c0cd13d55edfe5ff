#pragma once

#include <string_view>

namespace halvard {

[[noreturn]] void fail_invariant(std::string_view condition, std::string_view file, int line);

}  // namespace halvard

/// Aborts, in every build, when an invariant is broken. Never use it on a peer's or a disk's bytes.
#define HALVARD_CHECK(condition) \
  ((condition) ? void() : ::halvard::fail_invariant(#condition, __FILE__, __LINE__))
