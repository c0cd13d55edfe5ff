#pragma once

#include <iostream>
#include <string>

#include "base/error.hpp"

namespace halvard::cli {

/// Throws unless the user types yes. `done` is a past participle, such as "deleted".
inline void confirm(const std::string& question, const char* done) {
  fmt::print(stderr, "{} This cannot be undone. Type yes to go on: ", question);
  std::string answer;
  if (!std::getline(std::cin, answer) || answer != "yes") {
    throw Error("nothing was {}. To go on without being asked, add --yes", done);
  }
}

}  // namespace halvard::cli
