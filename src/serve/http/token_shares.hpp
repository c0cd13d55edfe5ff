#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>

namespace halvard::gateway {

/// Keeps one token from taking the connections that others need: it may have no more than it leaves
/// free. Any thread may call it.
class TokenShares {
 public:
  /// Counts one of the gateway's `open` connections as the token's, until the result is dropped.
  /// Throws a `Refusal`. This outlives the result.
  std::shared_ptr<void> take(const std::string& token, size_t open);

 private:
  std::mutex mutex_;
  std::map<std::string, size_t> held_;
};

}  // namespace halvard::gateway
