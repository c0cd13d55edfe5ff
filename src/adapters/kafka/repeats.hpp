#pragma once

#include <map>
#include <vector>

#include "adapters/kafka/decode.hpp"
#include "adapters/kafka/held_messages.hpp"

namespace halvard::kafka {

/// Finds the messages of events that a producer has sent again, for want of an acknowledgement.
/// Such a message has the same partition and the very same bytes. What is remembered of a message
/// is also held, so a new bridge judges alike.
class Repeats {
 public:
  /// It keeps its state in `checkpoint.places`.
  explicit Repeats(Checkpoint& checkpoint)
      : checkpoint_(checkpoint), seen_(checkpoint.places.size()) {}

  /// Remembers the message if it is not one.
  bool is_repeat(const Record& record, const EventMessage& message);
  /// At the end of a step, forgets the messages whose repeats could no longer be counted, and those
  /// that are over `disorder` behind their partition.
  void forget_old(Duration disorder);
  /// For a message that is given up.
  void forget(Origin origin);
  /// Adds the first that each partition remembers.
  void list(std::vector<HeldTime>& times) const;

 private:
  /// The time of a message's last pulse, and the checksum of its bytes.
  using Key = std::pair<int64_t, uint64_t>;

  Checkpoint& checkpoint_;
  /// For each place, their offsets.
  std::vector<std::map<Key, int64_t>> seen_;
};

}  // namespace halvard::kafka
