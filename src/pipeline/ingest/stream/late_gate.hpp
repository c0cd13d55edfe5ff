#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "pipeline/ingest/stream/entry_composer.hpp"
#include "storage/log/client.hpp"

namespace halvard::ingest {

/// Lets batches that a spool had set aside into a stream, each once, and none that may repeat saved
/// events. It lives with the stream's writer, so nothing comes between its look and its entry.
class LateGate {
 public:
  /// All three references outlive it.
  LateGate(log::Client& log, const Instrument& instrument, SourceIndex source,
           EntryComposer& composer)
      : log_(log), instrument_(instrument), source_(source), composer_(composer) {}

  /// Writes one entry. Returns why the batch is not in the stream by that entry, or nothing if it
  /// is.
  std::string admit(const LateBatch& late);

 private:
  /// What the records that have been read say of the pulses from `from` on.
  struct Survey {
    Pulse from;
    /// What gates saved before it began is in the entries before this one.
    Offset until;
    /// The next entry to read, and the watermark before it.
    std::optional<Offset> next;
    Pulse closed;
    /// Those with events that came in parcels, and those whose records are gone.
    PulseRanges held;
    PulseRanges unknown;
    /// The batches that came through a gate, with their checksums.
    std::map<Pulse, std::map<uint64_t, std::optional<uint64_t>>> origins;
  };

  std::string check_repeat(const LateBatch& late) const;
  void read();
  void note(const log::Delivery& entry);
  void note_gap(const log::Gap& gap);

  log::Client& log_;
  const Instrument& instrument_;
  SourceIndex source_;
  EntryComposer& composer_;
  std::optional<Survey> survey_;
  std::unique_ptr<log::Reader> reader_;
  /// Where the stream stood when the last batch came.
  Offset used_at_;
};

}  // namespace halvard::ingest
