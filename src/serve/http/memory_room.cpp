#include "serve/http/memory_room.hpp"

#include "serve/api/limits.hpp"
#include "serve/api/refusal.hpp"

namespace halvard::gateway {

std::shared_ptr<void> MemoryRoom::take(const std::string& holder, size_t bytes) {
  if (bytes <= kUncountedBytes) return nullptr;
  const std::lock_guard lock(held_->mutex);
  const auto found = held_->by_holder.find(holder);
  const size_t own = found == held_->by_holder.end() ? 0 : found->second;
  if ((own + bytes) + (held_->total + bytes) > kMaxBodiesBytes) {
    throw Refusal(Status::kUnavailable,
                  "this gateway has no room for {} KiB more: requests and answers under way hold "
                  "{} MiB, of which {} MiB are yours",
                  bytes >> 10, held_->total >> 20, own >> 20);
  }
  held_->by_holder[holder] += bytes;
  held_->total += bytes;
  return {held_.get(), [held = held_, holder, bytes](void* /*held*/) {
            const std::lock_guard releasing(held->mutex);
            held->total -= bytes;
            if ((held->by_holder[holder] -= bytes) == 0) held->by_holder.erase(holder);
          }};
}

}  // namespace halvard::gateway
