#pragma once

#include <atomic>
#include <csignal>
#include <tuple>

namespace halvard::cli {

/// From now on the first SIGINT or SIGTERM only sets the result. A second one ends the process.
inline const std::atomic<bool>& catch_interrupts() {
  static std::atomic<bool> interrupted = false;
  for (const int number : {SIGINT, SIGTERM}) {
    std::ignore = std::signal(number, [](int caught) {
      interrupted = true;
      std::ignore = std::signal(caught, SIG_DFL);
    });
  }
  return interrupted;
}

}  // namespace halvard::cli
