#pragma once

#include <optional>
#include <vector>

#include "adapters/kafka/config.hpp"
#include "adapters/kafka/cursor.hpp"

namespace halvard::kafka {

/// What Kafka holds of a partition.
struct Extent {
  Partition partition;
  int64_t beginning = 0;
  int64_t end = 0;
  /// Whether its topic has another id, or it has another message in place of the last that was
  /// read.
  bool differs = false;
  /// Empty if Kafka does not tell it.
  std::string topic_id;
  /// Only told for a new partition of readings.
  bool compacted = false;

  /// Whether it is not the partition that was read up to `next`, but has taken its place.
  bool replaces(int64_t next) const { return differs || end < next; }
};

struct Resumption {
  /// The cursor that the last bridge saved.
  Cursor saved;
  /// The first pulse that no source has closed or told about.
  Pulse first_free;
  /// Whether to go on although Kafka no longer has messages that are needed.
  bool skip_lost = false;
  /// The bridge's clock.
  int64_t now_ns = 0;
  /// Whether this process was reading the topics until they were replaced.
  bool was_reading = false;
  Era era = 0;
  /// Whether another program has been a source of sensors since.
  bool readings_displaced = false;
};

/// Messages of one place that the bridge goes on without.
struct Loss {
  enum Cause : uint8_t {
    kDeleted,
    kReplaced,
    kReplacedWhileRead,
    /// They are from before where a new place begins.
    kPassedOver,
  };

  size_t place = 0;
  Cause cause = kDeleted;
  /// The partition's first offset.
  int64_t beginning = 0;
  int64_t now_ns = 0;
  /// One past its last offset, at that time.
  int64_t end = 0;
  std::string topic_id;

  bool replaced() const { return cause == kReplaced || cause == kReplacedWhileRead; }
};

struct Resumed {
  Cursor cursor;
  /// If the cursor has a step, that is first repeated with what is left, and these are noted after.
  std::vector<Loss> losses;
  /// Whether the step was made with other topics or names.
  bool other_settings = false;
};

/// It is given the present format. Throws `Error` if it is not a bridge's, or has a step of an
/// earlier format.
Cursor read_cursor(const Instrument& instrument, const Bytes& saved);

/// Where to go on from, with one place for each extent. Throws `Error` if going on could lose or
/// repeat events.
Resumed resume(const Instrument& instrument, const Config& config,
               const std::vector<Extent>& extents, const Resumption& from);

/// Throws the `Error` for a step that cannot be repeated with these topics or names.
[[noreturn]] void refuse_other_settings();

/// Makes the pulses that may lack these messages not live, and moves the place on.
void note_loss(const Instrument& instrument, const Config& config, const Loss& loss,
               Checkpoint& checkpoint);

}  // namespace halvard::kafka
