#include "base/check.hpp"

#include <fmt/core.h>

#include <cstdlib>

namespace halvard {

void fail_invariant(std::string_view condition, std::string_view file, int line) {
  fmt::print(stderr, "{}:{}: broken invariant: {}\n", file, line, condition);
  std::abort();
}

}  // namespace halvard
