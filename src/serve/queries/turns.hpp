#pragma once

#include <cstdint>
#include <memory>
#include <set>
#include <vector>

namespace halvard::gateway {

/// Work in the background holds a copy of its counts. So only a few questions of a kind have such
/// work at once, and the others wait without a copy, the oldest first.
class Turns {
 public:
  static constexpr size_t kAtOnce = 2;

  /// Null if the question must wait. The turn ends when the result is dropped, on any thread.
  std::shared_ptr<void> take(uint64_t question);
  void forget(uint64_t question) { waiting_.erase(question); }
  /// The waiting questions that would get a turn now.
  std::vector<uint64_t> next() const;

 private:
  std::shared_ptr<bool> held_ = std::make_shared<bool>();
  std::set<uint64_t> waiting_;
};

}  // namespace halvard::gateway
