#include "serve/queries/turns.hpp"

#include <algorithm>

namespace halvard::gateway {

std::shared_ptr<void> Turns::take(uint64_t question) {
  waiting_.insert(question);
  if (std::ranges::count(next(), question) == 0) return nullptr;
  forget(question);
  return std::make_shared<std::shared_ptr<bool>>(held_);
}

std::vector<uint64_t> Turns::next() const {
  const auto taken = static_cast<size_t>(held_.use_count() - 1);
  std::vector<uint64_t> first;
  for (const uint64_t question : waiting_) {
    if (taken + first.size() >= kAtOnce) break;
    first.push_back(question);
  }
  return first;
}

}  // namespace halvard::gateway
