#pragma once

#include <string>

#include "compute/events/blocks.hpp"
#include "model/instrument/instrument.hpp"
#include "pipeline/ingest/state/state.hpp"

namespace halvard::ingest {

/// How many pulses apart two sources, or two batches of one, may be from delays alone.
inline constexpr uint64_t kUsualSkew = 64;

/// The most readings that one pulse may have from one source.
inline constexpr uint64_t kMaxPulseReadings = uint64_t{1} << 16;

struct Admission {
  /// Why the batch is refused. Empty if it may be saved.
  std::string refusal;
  /// Of pieces, it has only the number of events.
  events::BlockIndex index;
  /// For pieces, what their receipts have shown.
  pieces::Listing listing;
  /// The batch's, each with its sensor's generation.
  std::vector<Reading> readings;
  /// As in a `Taking`.
  uint64_t least_version = 0;
};

/// Judges a batch by its stream's state alone. For a source other than the timing system, the
/// caller must still hold `reach_of` against the timing stream.
Admission judge(const Instrument& instrument, SourceIndex source, const StreamState& state,
                const Batch& batch, uint64_t least_version = 0);

/// Whether the batch's events are to be saved as late ones.
bool is_late(const StreamState& state, const Batch& batch);

/// One past the highest pulse that a batch tells about or closes.
Pulse reach_of(const Batch& batch);

/// How far beyond a watermark a pulse ID may lie without being wild: ten seconds' worth.
uint64_t allowed_lead(const Instrument& instrument);

}  // namespace halvard::ingest
