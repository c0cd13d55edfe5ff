#pragma once

#include <map>
#include <span>
#include <vector>

#include "adapters/kafka/cursor.hpp"

namespace halvard::kafka {

/// Watches messages, as they are read, for what only two producers of one name can send: two
/// different messages with one id and time, or two counts that rise side by side. None of it is
/// saved, so a step records what it has found.
class Namesakes {
 public:
  explicit Namesakes(int64_t disorder_ns) : disorder_ns_(disorder_ns) {}

  void watch(const ProducerKey& key, int32_t partition, int64_t id, int64_t time_ns,
             std::span<const uint8_t> message);
  /// Instead, for a message that may be like another. With no time, it only goes on with a count.
  void follow(const ProducerKey& key, int32_t partition, int64_t id,
              std::optional<int64_t> time_ns);
  /// Until they are forgotten.
  const SharedNames& found() const { return found_; }
  void forget(const ProducerKey& key);

 private:
  struct Seen {
    /// Of its name, id and time.
    uint64_t label = 0;
    uint64_t content = 0;
    int32_t partition = 0;
  };
  /// Consecutive ids on one partition.
  struct Count {
    int32_t partition = 0;
    uint64_t next_id = 0;
    int64_t first_ns = 0;
    int64_t last_ns = 0;
  };

  const int64_t disorder_ns_;
  std::vector<Seen> seen_;
  /// The latest to have risen is first.
  std::map<ProducerKey, std::vector<Count>> counts_;
  SharedNames found_;
};

}  // namespace halvard::kafka
