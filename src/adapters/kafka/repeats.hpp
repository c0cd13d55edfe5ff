#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "adapters/kafka/decode.hpp"
#include "adapters/kafka/held_messages.hpp"
#include "adapters/kafka/pulse_times.hpp"

namespace halvard::kafka {

/// Messages' offsets, by the time of their last pulse and a checksum of their partition and bytes.
using SeenMessages = std::map<std::pair<int64_t, uint64_t>, int64_t>;

/// What a process remembers of the messages that are not held. It outlasts an outage of the
/// brokers, which is when producers send again.
struct OldMessages {
  SeenMessages seen;
  /// It has every one of this time or later.
  int64_t from_ns = kNeverNs;
  /// The last `Progress::handed_on`, whose messages are all from before that time.
  std::set<uint64_t> inherited;
  int64_t inherited_before_ns = 0;
};

/// Finds the messages of events that a producer has sent again, for want of an acknowledgement.
/// Such a message has the same partition and the very same bytes. A new bridge must judge alike. So
/// recent messages are also held, and a step lists the repeats of old ones. A new bridge recalls
/// the old ones of open pulses, from Kafka or from the last bridge's checksums.
class Repeats {
 public:
  /// It keeps its state in `checkpoint.places`.
  Repeats(Checkpoint& checkpoint, const PulseTimes& times, std::shared_ptr<OldMessages> old);

  /// The messages that come next are those of this step, which has been judged before.
  void expect(const Step& step) { expected_ = step.old_repeats; }
  /// Remembers the message if it is not one.
  bool is_repeat(const Record& record, const EventMessage& message);
  /// For a message from before those that its place holds.
  void recall(const Record& record, const EventMessage& message);
  /// For the present step.
  const std::vector<uint64_t>& old_repeats() const { return old_repeats_; }
  int64_t remembered_from_ns() const { return old_->from_ns; }
  /// Lets go of the messages whose repeats could no longer be counted, and those that are over
  /// `disorder` behind their partition.
  void end_step(Duration disorder);
  /// For a message that is given up. Returns its repeats, which a new bridge could no longer tell.
  std::vector<Origin> forget(Origin origin);
  /// Adds the first that each partition holds.
  void list(std::vector<HeldTime>& times) const;
  /// For `Progress::handed_on`. The oldest go first, as they do in Kafka.
  std::vector<uint64_t> to_hand_on(size_t most) const;

 private:
  void note_old(size_t partition, int64_t time_ns, int64_t offset);

  Checkpoint& checkpoint_;
  const PulseTimes& times_;
  /// For each place.
  std::vector<SeenMessages> seen_;
  /// The offsets of those messages' repeats. No cursor lists them, since they can be found again.
  std::multimap<Origin, int64_t> again_;
  /// For each place, the first offset of an old message in each period since its pulses opened.
  std::vector<std::map<int64_t, int64_t>> first_old_;
  std::shared_ptr<OldMessages> old_;
  std::vector<uint64_t> old_repeats_;
  std::optional<std::vector<uint64_t>> expected_;
};

}  // namespace halvard::kafka
