#pragma once

#include <fmt/core.h>
#include <pwd.h>
#include <unistd.h>

#include <string>

namespace halvard::cli {

/// Who runs this command, for the record of an order.
inline std::string user_name() {
  const passwd* const user = ::getpwuid(::getuid());
  return user != nullptr ? user->pw_name : fmt::format("user {}", ::getuid());
}

}  // namespace halvard::cli
