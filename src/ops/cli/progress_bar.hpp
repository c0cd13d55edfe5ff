#pragma once

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <string>

#include "base/time.hpp"

namespace halvard::cli {

/// Shows progress on standard error: redrawn in place on a terminal, and otherwise as a line every
/// few seconds.
class ProgressBar {
 public:
  ProgressBar() = default;
  ProgressBar(const ProgressBar&) = delete;
  ProgressBar& operator=(const ProgressBar&) = delete;
  ~ProgressBar() {
    if (drawn_) std::fputs("\r\033[K", stderr);
  }

  void show(uint64_t done, uint64_t total, std::string_view text) {
    const Instant now = std::chrono::steady_clock::now();
    if (!terminal_ && now < printed_at_ + 2s) return;
    printed_at_ = now;
    drawn_ = terminal_;
    const uint64_t percent = done >= total ? 100 : 100 * done / total;
    fmt::print(stderr, "{}[{:.<{}}] {:3}% {}{}", terminal_ ? "\r\033[K" : "",
               std::string(percent * kWidth / 100, '#'), kWidth, percent, text,
               terminal_ ? "" : "\n");
  }

 private:
  static constexpr size_t kWidth = 30;

  bool terminal_ = ::isatty(STDERR_FILENO) != 0;
  bool drawn_ = false;
  Instant printed_at_ = std::chrono::steady_clock::now();
};

}  // namespace halvard::cli
