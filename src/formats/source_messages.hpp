#pragma once

// Between a source and an ingest. A link serves one source:
//
//   Open, Challenge, Open, Welcome, then any number of Parcels and Acks.
//
// A new life gets a second `Challenge`, which names the life before it.
// After `Dropped` the source starts again with `Open`. After `Rejected` it gives up.

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "formats/batch.hpp"
#include "formats/transit.hpp"
#include "model/shares/stripe_layout.hpp"
#include "runtime/message.hpp"

namespace halvard::source {

/// A source sends no further parcel while this much is unacknowledged on the link. That is the only
/// flow control: an ingest always reads, so that a `Ping` tells a busy ingest from a paused one.
inline constexpr size_t kMaxFlightBytes = size_t{32} << 20;
inline constexpr size_t kMaxFlightParcels = 512;

/// Asks an ingest to take the source's stream over.
struct Open {
  static constexpr MessageType kType = 0x0301;

  std::string source;
  /// Random, and the same for one life of the source.
  uint64_t session = 0;
  /// Whether this life has had a `Welcome`. If so it never wins its name back from a later one.
  bool established = false;
  /// From the last `Challenge`. The ingest acts only if that is at most `patience_ns` old, so an
  /// ingest that wakes from a pause does not obey a source that has long since moved on.
  std::optional<int64_t> stamp;
  int64_t patience_ns = 0;
  /// A new life replaces only the one that a `Challenge` has named to it. So the delayed `Open` of
  /// a dead life cannot evict its successor, of which it never heard.
  uint64_t replaces = 0;
  /// It has readings to stamp that it may have taken while it got no ticks.
  bool wants_history = false;
  /// It may be unable to go on from the standing, and would then leave the incumbent alone.
  bool wants_preview = false;
  /// Whether this life goes on from the saved cursor, if it says.
  std::optional<bool> resumes;
  /// It plays made-up or recorded data, so it leaves no backlog that is worth waiting for.
  bool plays = false;
  /// It is rejected if any life but this one has the stream and has not ended.
  std::optional<uint64_t> only_replaces;
  MSGPACK_DEFINE(source, session, established, stamp, patience_ns, replaces, wants_history,
                 wants_preview, resumes, plays, only_replaces)
};

struct Challenge {
  static constexpr MessageType kType = 0x0302;

  int64_t stamp = 0;
  /// The session that has the stream, if the ingest has looked.
  uint64_t incumbent = 0;
  /// For `Open::wants_preview`, if that session has joined: as far as it is committed.
  std::optional<Standing> standing;
  MSGPACK_DEFINE(stamp, incumbent, standing)
};

struct Refusal {
  uint64_t sequence = 0;
  std::string reason;
  MSGPACK_DEFINE(sequence, reason)
};

/// Every parcel up to `through` is saved, except those in `refusals`. Refusals are in the log too,
/// so that no later ingest can take a refused parcel for a saved one.
struct Ack {
  static constexpr MessageType kType = 0x0303;

  uint64_t through = 0;
  std::vector<Refusal> refusals;
  MSGPACK_DEFINE(through, refusals)
};

/// No parcel after `settled.through` is in the log, or ever will be unless it is sent again.
struct Welcome {
  static constexpr MessageType kType = 0x0304;

  Ack settled;
  Standing standing;
  /// If not empty, this life is over, and this is why.
  std::string ended;
  /// For sending batches as pieces: the source's stream, this life's number in it, and how to cut
  /// them. With a life of 0, all go inline.
  std::string stream;
  uint64_t life = 0;
  pieces::Layout layout;
  MSGPACK_DEFINE(settled, standing, ended, stream, life, layout)
};

struct Parcel {
  static constexpr MessageType kType = 0x0305;

  /// Counts from 1 in each session.
  uint64_t sequence = 0;
  /// The source knows what became of every parcel up to this one.
  uint64_t settled = 0;
  Batch batch;
  /// The longest time of flight among some of its events, which ingest may not get to see.
  std::optional<int32_t> sampled_flight_ns;
  /// Answers a `closing` tick: no reading waits behind it.
  bool placed = false;
  /// From the timing system: when its library got the batch, and how late that is known to be.
  std::optional<HostTime> given;
  int64_t given_age_ns = 0;  ///< With readings: how long they had waited when it was sent.
  MSGPACK_DEFINE(sequence, settled, batch, sampled_flight_ns, placed, given, given_age_ns)
};

/// Is answered at once with a `Pong`, and with `LogReached` after a round trip to the log.
struct Ping {
  static constexpr MessageType kType = 0x0306;

  /// The source's clock. With none, only the `Pong` comes.
  std::optional<int64_t> stamp;
  MSGPACK_DEFINE(stamp)
};

struct LogReached {
  static constexpr MessageType kType = 0x030b;

  int64_t stamp = 0;
  MSGPACK_DEFINE(stamp)
};

struct Pong {
  static constexpr MessageType kType = 0x0307;

  /// The ingest is holding a parcel back on purpose, and any other ingest would do the same.
  bool holding = false;
  std::string trouble;
  MSGPACK_DEFINE(holding, trouble)
};

/// The ingest no longer has the stream.
struct Dropped {
  static constexpr MessageType kType = 0x0308;
  MSGPACK_DEFINE()
};

struct Rejected {
  static constexpr MessageType kType = 0x0309;

  std::string reason;
  MSGPACK_DEFINE(reason)
};

/// When a pulse began, as the timing system declared it.
struct PulseTime {
  Pulse pulse;
  int64_t time_ns = 0;
  MSGPACK_DEFINE(pulse, time_ns)
};

/// Sent to a source of sensors each time that the timing system has closed a window.
struct Tick {
  static constexpr MessageType kType = 0x030a;

  Pulse closed;
  /// Where the window under way is due to end. The same as `closed` while timing is idle.
  Pulse next;
  int64_t period_ns = 0;
  /// How long the ingest has known it.
  int64_t age_ns = 0;
  /// The timing system's time for the last pulse before `closed`, or 0 if it gave none.
  int64_t time_ns = 0;
  /// In the first tick after `Open::wants_history`, what timing did since the source's watermark,
  /// in order of both pulse and time. From each, pulses came steadily for as long as the next
  /// allows.
  std::vector<PulseTime> history;
  /// It is no news of timing. The source is about to be closed, so its readings are waited for.
  bool closing = false;
  /// How long it was held up between the timing system's program and the ingest.
  int64_t delay_ns = 0;
  std::optional<HostTime> sent;
  /// It is no news of timing either, and only keeps `sent` fresh while timing is idle.
  bool repeat = false;
  MSGPACK_DEFINE(closed, next, period_ns, age_ns, time_ns, history, closing, delay_ns, sent, repeat)
};

}  // namespace halvard::source
