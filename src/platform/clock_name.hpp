#pragma once

#include <cstdint>

namespace halvard::shell {

/// As `Env::clock`. Any thread may call it.
uint64_t steady_clock_name();

}  // namespace halvard::shell
