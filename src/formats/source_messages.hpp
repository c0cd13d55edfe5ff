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
#include <string_view>
#include <vector>

#include "formats/batch.hpp"
#include "model/shares/stripe_layout.hpp"
#include "runtime/message.hpp"

namespace halvard::source {

/// A source sends no further parcel while this much is unacknowledged on the link. That is the only
/// flow control: an ingest always reads, so that a `Ping` tells a busy ingest from a paused one.
inline constexpr size_t kMaxFlightBytes = size_t{32} << 20;
inline constexpr size_t kMaxFlightParcels = 512;

/// An ingest leaves the `Open` of a library that speaks another unanswered, and says why in each
/// `Pong`. So that library keeps its batches.
inline constexpr uint32_t kProtocol = 1;

/// A spool's cursors begin with this. It is not UTF-8, so no cursor that is text does.
inline constexpr std::string_view kSpoolCursorMark = "\xffHSPL";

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
  /// It answers each `Tick`.
  bool follows_timing = false;
  /// It may be unable to go on from the standing, and would then leave the incumbent alone.
  bool wants_preview = false;
  /// Whether this life goes on from the saved cursor, if it says.
  std::optional<bool> resumes;
  /// It plays made-up or recorded data, so it leaves no backlog that is worth waiting for.
  bool plays = false;
  /// It is rejected if any life but this one has the stream and has not ended.
  std::optional<uint64_t> only_replaces;
  /// A library that does not say speaks 0.
  uint32_t protocol = 0;
  /// It is timing, and declares pulses well after they happen. So it answers each `AskPresent`.
  bool declares_late = false;
  /// It is such a source, but is asked nothing: orders beside it are times, on a clock that is this
  /// far ahead of UTC. Only at level 4.
  std::optional<int64_t> pulse_clock_lead_ns;
  MSGPACK_DEFINE(source, session, established, stamp, patience_ns, replaces, follows_timing,
                 wants_preview, resumes, plays, only_replaces, protocol, declares_late,
                 pulse_clock_lead_ns)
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
  /// How often this life's sensors have lost their values: at its start, and by the silence limit.
  uint64_t suspensions = 0;
  MSGPACK_DEFINE(through, refusals, suspensions)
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
  /// From timing and the sensors that follow it, if they have changed.
  ClockMeetings meetings;
  /// With readings: how long they had waited when it was sent.
  int64_t given_age_ns = 0;
  MSGPACK_DEFINE(sequence, settled, batch, sampled_flight_ns, meetings, given_age_ns)
};

/// Is answered at once with a `Pong`, and with `LogReached` after a round trip to the log.
struct Ping {
  static constexpr MessageType kType = 0x0306;

  /// The source's clock. With none, only the `Pong` comes.
  std::optional<int64_t> stamp;
  /// Its name, which a standby has not been told.
  std::string source;
  MSGPACK_DEFINE(stamp, source)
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

/// Asks a source that follows timing for a watermark, as when timing has closed a window.
struct Tick {
  static constexpr MessageType kType = 0x030a;

  /// By the source's steady clock. An earlier watermark would not close that window.
  int64_t not_before_ns = 0;
  /// When the next tick is due, or 0 while timing is idle.
  int64_t next_in_ns = 0;
  MSGPACK_DEFINE(not_before_ns, next_in_ns)
};

/// Asks timing which pulse is the present one. A batch answers it, and all those before it.
struct AskPresent {
  static constexpr MessageType kType = 0x0310;

  uint64_t question = 0;
  /// Whether a stop may be among the orders that wait, so that a run needs the pulses until then.
  bool ends_run = true;
  MSGPACK_DEFINE(question, ends_run)
};

/// Is answered at once, on any link. It has the source's steady clock.
struct AskTime {
  static constexpr MessageType kType = 0x030c;

  ClockName clock = 0;
  int64_t steady_ns = 0;
  MSGPACK_DEFINE(clock, steady_ns)
};

struct ToldTime {
  static constexpr MessageType kType = 0x030d;

  AskTime question;
  ClockName clock = 0;
  int64_t steady_ns = 0;
  MSGPACK_DEFINE(question, clock, steady_ns)
};

}  // namespace halvard::source
