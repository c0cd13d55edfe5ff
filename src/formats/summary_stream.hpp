#pragma once

// A commit goes to an instrument's summary stream first, without a frame's bins, and is published
// once it is saved there. It then follows in the frame stream, whole. So the frame stream is always
// a prefix of what has been published, and no frame waits for its bins to be copied.

#include <string>

#include "base/codec.hpp"
#include "model/instrument/instrument.hpp"

namespace halvard {

inline std::string summary_stream(const Instrument& instrument) {
  return instrument.name + "/_summaries";
}

/// The head of an entry of the summary stream. Its body is the encoded `CommitBody`, or is empty if
/// that holds a frame's bins, which can be folded again from the events.
struct SummaryHead {
  /// The commit's offset in the frame stream, which may be older than the summary stream.
  Offset at;
  /// The entry's reach in both streams.
  Pulse published;
  /// Encoded.
  Bytes commit;
  MSGPACK_DEFINE(at, published, commit)
};

}  // namespace halvard
