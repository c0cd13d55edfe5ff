#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>

namespace halvard::gateway {

/// The memory that the bodies of all of a gateway's requests and answers share. A holder may have
/// no more than it leaves free. Any thread may use it.
class MemoryRoom {
 public:
  /// Counts `bytes` as the holder's until the result is dropped, which may be after this has gone.
  /// A small amount always fits. Throws a `Refusal`.
  std::shared_ptr<void> take(const std::string& holder, size_t bytes);

 private:
  struct Held {
    std::mutex mutex;
    std::map<std::string, size_t> by_holder;
    size_t total = 0;
  };

  std::shared_ptr<Held> held_ = std::make_shared<Held>();
};

}  // namespace halvard::gateway
