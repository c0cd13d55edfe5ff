#include "serve/http/token_shares.hpp"

#include "serve/api/limits.hpp"
#include "serve/api/refusal.hpp"

namespace halvard::gateway {

std::shared_ptr<void> TokenShares::take(const std::string& token, size_t open) {
  const std::lock_guard lock(mutex_);
  const auto share = held_.try_emplace(token).first;
  if (share->second > 0 && share->second + open >= kMaxConnections) {
    throw Refusal(Status::kUnavailable, "this token has its share of the gateway's connections: {}",
                  share->second);
  }
  ++share->second;
  return {this, [this, share](void* /*self*/) {
            const std::lock_guard releasing(mutex_);
            if (--share->second == 0) held_.erase(share);
          }};
}

}  // namespace halvard::gateway
