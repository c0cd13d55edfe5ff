#pragma once

#include <map>

#include "runtime/env.hpp"

namespace halvard::cli {

/// Says when to give up on an archiver that reports a failure. One that has just restarted does so
/// for a moment, so the time counts from each failure's start, and not from the order's.
class FailurePatience {
 public:
  explicit FailurePatience(Duration patience) : patience_(patience) {}

  bool has_run_out(const Address& archiver, bool failing, Instant now) {
    if (failing) return now - since_.try_emplace(archiver, now).first->second >= patience_;
    since_.erase(archiver);
    return false;
  }

 private:
  Duration patience_;
  std::map<Address, Instant> since_;
};

}  // namespace halvard::cli
