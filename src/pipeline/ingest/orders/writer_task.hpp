#pragma once

// Between an instrument's ingests.

#include <cstdint>
#include <optional>

#include "formats/commands.hpp"
#include "model/instrument/instrument.hpp"

namespace halvard::ingest {

/// Has windows wait for a source from now on. Its number is one more than the source's last saved
/// sign-off, and the count only ever rises to it, so a repeat does no harm however late it comes.
/// The answer's `at` is where the first window begins that is sure to wait.
struct Join {
  SourceIndex source = 0;
  uint64_t number = 0;
  MSGPACK_DEFINE(source, number)
};

/// Something that only a stream's writer can do: one of the optional tasks if there is one, or else
/// the command.
struct WriterTask {
  SourceIndex stream = kTimingSource;
  Command command;
  std::optional<Join> join;
  /// Timing has begun this era, so a source that is still in an earlier one is signed off.
  std::optional<Era> restart;
  /// A stream of sensors is to record this, as in a `SensorWatch`.
  std::optional<Offset> described;
  /// The source has been retired, and so is signed off.
  bool retires = false;
  /// The one that lacks the retired source. A later one may have brought it back.
  uint32_t makeup = 0;
  MSGPACK_DEFINE(stream, command, join, restart, described, retires, makeup)
};

/// Asks another ingest to carry an order out, if it has the stream.
struct Forward {
  static constexpr MessageType kType = 0x0410;

  uint64_t ticket = 0;
  WriterTask order;
  MSGPACK_DEFINE(ticket, order)
};

/// It has the stream, and `Forwarded` will follow.
struct Accepted {
  static constexpr MessageType kType = 0x0411;

  uint64_t ticket = 0;
  MSGPACK_DEFINE(ticket)
};

struct Forwarded {
  static constexpr MessageType kType = 0x0412;

  uint64_t ticket = 0;
  /// Nothing if it does not have the stream, or has just lost it.
  std::optional<CommandReply> reply;
  MSGPACK_DEFINE(ticket, reply)
};

}  // namespace halvard::ingest
