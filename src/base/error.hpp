#pragma once

#include <fmt/core.h>

#include <stdexcept>
#include <utility>

namespace halvard {

/// A failure that a user can act on. Its text names the cause, and is shown as it is.
/// Commands and loaders throw it; protocol code returns values instead.
class Error : public std::runtime_error {
 public:
  template <class... Args>
  explicit Error(fmt::format_string<Args...> text, Args&&... args)
      : std::runtime_error(fmt::format(text, std::forward<Args>(args)...)) {}
};

}  // namespace halvard
