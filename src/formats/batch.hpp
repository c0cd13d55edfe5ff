#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/pulse_ranges.hpp"
#include "formats/moment.hpp"
#include "formats/piece_listing.hpp"
#include "formats/readings.hpp"

namespace halvard {

/// Pulse IDs are below this, so that JSON and JavaScript hold them exactly.
inline constexpr Pulse kPulseLimit{uint64_t{1} << kPulseIdBits};
inline constexpr size_t kMaxBatchEvents = size_t{4} << 20;
/// A batch with no more events may be one of its pulse's packets, which are sorted together.
inline constexpr size_t kMaxPacketEvents = 65'536;
inline constexpr size_t kMaxBatchBytes = size_t{48} << 20;
/// The most readings, and the most timing pulses, in one batch.
inline constexpr size_t kMaxBatchItems = 4096;
inline constexpr size_t kMaxOmissionBytes = 256;
inline constexpr size_t kMaxCursorBytes = size_t{64} << 10;
/// The most pulses that a source may have told about without closing them.
inline constexpr size_t kMaxOpenPulses = 4096;
/// The most separate stretches of open pulses that a source may have declared lost.
inline constexpr size_t kMaxOpenLosses = 256;
/// How much a source may have unacknowledged, unless it asks otherwise.
inline constexpr size_t kDefaultBufferBytes = size_t{256} << 20;

/// The answer to a `source::AskPresent`.
struct Present {
  uint64_t question = 0;
  /// Every pulse that had happened when it was asked is before this one.
  Pulse pulse;
  MSGPACK_DEFINE(question, pulse)
};

/// What a source sends at one time. Every part is optional. It is saved whole or refused whole.
struct Batch {
  /// Events of this one pulse, from a detector or a monitor. `event_batch` fills these three.
  Pulse pulse;
  Bytes blocks;
  uint64_t checksum = 0;
  /// From a source of sensors.
  std::vector<Reading> readings;
  /// From the timing system: each pulse once. IDs that it closes without declaring are skipped.
  std::vector<PulseInfo> pulses;
  /// The watermark: after this batch, nothing more comes for any pulse before this one.
  /// One that is not beyond the last changes nothing.
  Pulse closed;
  /// Says that pulse IDs really do leap ahead here. The timing system must say so. Another source
  /// that says so waits a minute, rather than seconds, for the timing system to bear it out.
  bool jump = false;
  /// Replaces the saved cursor, which the next `Standing` gives back. It means nothing to Halvard.
  std::optional<Bytes> cursor;
  /// The source is leaving. All its pulses are closed, and no window waits for it any more.
  bool sign_off = false;
  /// Open pulses of which it lacks some or all events or readings. It is not live for them.
  std::vector<PulseRange> lost;
  /// How many events a detector or monitor has dropped without sending them.
  uint64_t left_out = 0;
  /// A sentence on input that a source other than timing has left out, for `status` and the run.
  std::string omission;
  /// If `pulse` is closed, the events are saved and tallied as late instead of being refused.
  bool late = false;
  /// The events came with no pixel ids, as only a monitor's may. `event_batch` sets it.
  bool without_ids = false;
  /// The library's own. On the way to ingest, it takes the place of blocks that went as pieces.
  pieces::Manifest manifest;
  /// It is one of the batches of `event_batches`, and not the last. Unless it has a cursor, no
  /// `Standing` counts it before the last is saved, and a later life that repeats it adds nothing.
  bool continued = false;
  /// The library's own. It replaces the saved cursor if the batch is refused.
  std::optional<Bytes> cursor_if_refused;
  /// From a source of sensors: nobody watched them between the batch before and this one.
  bool interrupted = false;
  /// The library's own. Its spool sets it aside if it is refused, so its events are not left out.
  bool kept_if_refused = false;
  /// With `late`: the events' pulse is not known. They are saved, and tallied in the present run.
  bool unplaced = false;
  /// The library's own, for timing and the sensors that follow it: when the last of `pulses` was
  /// given, or the readings were taken. A batch that holds nothing else is a watermark in time.
  std::optional<Moment> taken;
  /// The library is to sort the events before it sends them. `event_batch` sets it.
  bool unsorted = false;
  /// Only from a timing source that declares its pulses late.
  std::optional<Present> present;
  /// The library's own. Its spool has taken the events out, since `pulse` was closed.
  bool shut_out = false;
  /// The Kafka bridge's own, in a batch without events. `left_out` and `omission` are recorded
  /// under this pulse if it is open.
  Pulse omitted_at;
  /// From a timing source that states its clock's lead: the watermark as a time. Every pulse with
  /// an earlier time is before `closed`. 0 says nothing.
  int64_t closed_ns = 0;
  /// It only presumes that it has sent all events of the pulses that this batch closes.
  bool presumed = false;
  MSGPACK_DEFINE(pulse, blocks, checksum, readings, pulses, closed, jump, cursor, sign_off, lost,
                 left_out, late, without_ids, omission, manifest, continued, cursor_if_refused,
                 interrupted, kept_if_refused, unplaced, taken, unsorted, present, shut_out,
                 omitted_at, closed_ns, presumed)

  bool has_events() const { return !blocks.empty() || !manifest.pieces.empty(); }
  /// Whether one of its readings is to be placed by its time.
  bool lacks_pulse(const Reading& reading) const { return taken && reading.pulse == Pulse{}; }
};

/// Packs events, whose order is not kept. `pixels` is as long as `tofs_ns`, or empty for a monitor.
/// Any thread may call it. Throws `Error` if the lengths differ or pass `kMaxBatchEvents`.
Batch event_batch(Pulse pulse, std::span<const uint32_t> pixels, std::span<const int32_t> tofs_ns);

/// The same for any number of events, in as few batches as hold them, and at least one.
std::vector<Batch> event_batches(Pulse pulse, std::span<const uint32_t> pixels,
                                 std::span<const int32_t> tofs_ns);

/// Replaces the batch's events with all those of `parts`, sorted. Each part is whole blocks.
void sort_events(Batch& batch, std::span<const Bytes> parts);
/// The batch with its own events sorted, if they are still to be and are sound.
Batch sorted(Batch batch);

/// What `checksum` must be, for the batch's pulse and blocks.
uint64_t checksum_of(const Batch& batch);

/// Which of the limits above a batch passes, if any.
[[nodiscard]] std::optional<std::string> check_size(const Batch& batch);

/// Roughly the memory that a batch holds. Buffers and flow control count in this measure.
size_t weight_of(const Batch& batch);

/// What is saved of a pulse that is not closed yet.
struct OpenPulse {
  Pulse pulse;
  uint64_t events = 0;
  /// Its readings; or, for the timing system, 1 because it is declared.
  uint64_t items = 0;
  bool operator==(const OpenPulse&) const = default;
  MSGPACK_DEFINE(pulse, events, items)
};

/// Where a source's stream stands as it connects. No earlier life of the source can add to this.
struct Standing {
  /// Pulses before this one are refused.
  Pulse closed;
  std::vector<OpenPulse> open;
  Bytes cursor;
  /// Who ordered the source closed, if that is how its last life ended.
  std::string closed_by;
  /// How often timing had been restarted.
  Era era = 0;
  /// When its last reading was saved, by the ingest's clock. 0 if that is not known.
  int64_t last_reading_ns = 0;
  /// For how long steady clocks have seen that era last. It may be older.
  std::optional<int64_t> era_age_ns;
  /// When its last reading was taken. The clock is 0 if that is not known.
  Moment last_reading;
  /// The format level in force. Ingests that have only level 3 say 0.
  uint16_t level = 0;
  MSGPACK_DEFINE(closed, open, cursor, closed_by, era, last_reading_ns, era_age_ns, last_reading,
                 level)
};

/// What became of a batch. Each batch gets exactly one, in the order of sending.
struct Outcome {
  enum Fate : uint8_t {
    /// It is synced on two log nodes.
    kSaved,
    /// It is not in the log, and never will be.
    kRefused,
    /// The source stopped waiting for it after sending it. It may be in the log.
    kInDoubt,
    /// The spool had no room for it, or damaged it, and the library has declared it lost.
    kLost,
    /// The source stopped waiting for it, and it is in the spool for the next life to send.
    kSpooled,
    /// It cannot be saved as it is, and the spool keeps it for `halvard spool send`.
    kSetAside,
  };

  /// What `send` returned. Batches count from 1. It is 0 for one that an earlier life spooled.
  uint64_t number = 0;
  Fate fate = kSaved;
  /// Why, unless it is saved.
  std::string reason;
  Pulse pulse;
  uint64_t events = 0;
};

}  // namespace halvard
