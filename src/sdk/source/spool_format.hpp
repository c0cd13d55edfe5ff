#pragma once

// What a spool keeps on disk. Every file is a row of frames:
//
//   "HSPL", version (4 bytes), length (4), checksum (8), and `length` bytes of MessagePack.
//
// Numbers are little-endian. The checksum is seeded with the spool's id, so that nothing inside a
// batch, and no file of another spool, can pass for a frame.

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "formats/batch.hpp"

namespace halvard::source {

inline constexpr uint32_t kSpoolVersion = 1;

/// Orders all batches that ever went through one spool.
struct SpoolPlace {
  /// Counts the times that the spool was opened.
  uint64_t life = 0;
  uint64_t number = 0;
  auto operator<=>(const SpoolPlace&) const = default;
  MSGPACK_DEFINE(life, number)
};

struct SpoolRecord {
  /// Of the last batch that it stands for.
  SpoolPlace place;
  /// If not 0, `batch` is the library's declaration that so many batches did not fit.
  uint64_t dropped = 0;
  /// It keeps a place in the format.
  bool unused = false;
  Batch batch;
  /// When it was taken, by the spool's clock. 0 if that is not known.
  int64_t taken_ns = 0;
  MSGPACK_DEFINE(place, dropped, unused, batch, taken_ns)

  uint64_t events() const;
  bool has_data() const {
    return batch.has_events() || !batch.readings.empty() || !batch.pulses.empty();
  }
  /// Whether no batch lies between `earlier` and this record.
  bool follows(SpoolPlace earlier) const {
    return place == SpoolPlace{earlier.life, earlier.number + std::max<uint64_t>(dropped, 1)};
  }
};

/// The one frame of the file `identity`, whose checksum has no seed.
struct SpoolIdentity {
  uint64_t id = 0;
  /// Such as `powder/bank1`.
  std::string source;
  uint64_t life = 0;
  /// The spool that the cluster's cursor named, or 0 for none, before this one sent anything.
  /// Once a batch of its own has an outcome, it is `id`. Nothing if none of its records can have
  /// been sent.
  std::optional<uint64_t> predecessor;
  /// The last that it has heard of. Its records are of that era or a later one.
  std::optional<Era> era;
  /// The end of the last life that left no record without an outcome.
  SpoolPlace drained;
  /// When it was last opened with no such record, by the source's clock.
  int64_t empty_ns = 0;
  /// What the spool's clock adds to the machine's steady one, which holds until it boots again. So
  /// setting the time does not move the records.
  std::optional<int64_t> clock_offset_ns;
  std::string boot;
  /// The life that took that offset. The times of earlier lives' records are only labels.
  uint64_t clock_life = 0;
  /// It keeps a place in the format.
  int64_t unused = 0;
  /// The records up to here were set aside as it heard of `era`.
  SpoolPlace before_era;
  /// The last life that joined in `era`. Releases up to 14da856 left it 0.
  uint64_t era_life = 0;
  /// The last that it has joined in. It is not `era` while records are being set aside.
  Era joined_era = 0;
  MSGPACK_DEFINE(id, source, life, predecessor, era, drained, empty_ns, clock_offset_ns, boot,
                 clock_life, unused, before_era, era_life, joined_era)
};

/// The cursor of each batch from a spool. The cluster saves it in one step with the batch, or with
/// its refusal.
struct SpoolCursor {
  enum State : uint8_t {
    kWhole,
    /// Batches before this one are missing, and the loss is not declared yet.
    kBroken,
    kSignedOff,
  };

  uint64_t spool = 0;
  SpoolPlace place;
  uint8_t state = kWhole;
  /// The most pulses by which a batch's events have been behind those of an earlier batch.
  uint64_t disorder = 0;
  /// The most pulses with events that a watermark has left open.
  uint64_t overhang = 0;
  /// The highest watermark that the program itself has given, with its era. 14da856 wrote none.
  std::optional<Pulse> closed;
  /// The stream's watermark before that one, with no era. f716f8f8 wrote none.
  std::optional<Pulse> stood_at;
  MSGPACK_DEFINE(spool, place, state, disorder, overhang, closed, stood_at)
};

/// A frame of a file in the directory `aside`. After a crash, two files may have the same one.
struct AsideRecord {
  enum Cause : uint8_t {
    /// It may be from before a restart of timing.
    kDoubtfulEra,
    /// Its own source had closed its pulse, or one with the same ID.
    kShutOut,
  };

  SpoolRecord spooled;
  uint8_t cause = kDoubtfulEra;
  /// It is of one of these eras, or of one between.
  Era first_era = 0;
  Era last_era = 0;
  /// If it is of `first_era`, the spool's order proves that it repeats nothing.
  bool is_new_in_first_era = false;
  MSGPACK_DEFINE(spooled, cause, first_era, last_era, is_new_in_first_era)
};

/// The one frame of the file `aside.groups`. A group keeps its number when batches are removed, so
/// that a repeated command means the same ones.
struct AsideNumbering {
  /// Where each group begins, in order.
  std::vector<SpoolPlace> starts;
  /// The last batch that is in any.
  SpoolPlace through;
  bool operator==(const AsideNumbering&) const = default;
  MSGPACK_DEFINE(starts, through)
};

/// The parts of one frame, to be written one after the other.
Rope spool_frame(Bytes content, uint64_t seed);

/// The records of all sound frames, in order. It passes over damage and a torn end, which show as
/// places that are missing. Safe on any input.
std::vector<SpoolRecord> read_spool_records(const Bytes& bytes, uint64_t spool);
std::vector<AsideRecord> read_aside_records(const Bytes& bytes, uint64_t spool, bool& is_damaged);
/// Nothing if it is damaged.
std::optional<AsideNumbering> read_aside_numbering(const Bytes& bytes, uint64_t spool);

/// Throws `Error` if it is damaged, or of a version that this program does not know.
SpoolIdentity read_spool_identity(const Bytes& bytes);

Bytes write_spool_cursor(const SpoolCursor& cursor);
/// Nothing if it is a program's own cursor.
std::optional<SpoolCursor> read_spool_cursor(const Bytes& bytes);

}  // namespace halvard::source
