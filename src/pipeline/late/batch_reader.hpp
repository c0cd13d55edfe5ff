#pragma once

#include "pipeline/late/fold.hpp"
#include "pipeline/windows/context.hpp"
#include "storage/log/record_reader.hpp"

namespace halvard::late {

/// The readers of all sources hold about `bytes` between them, and each may always hold its part.
struct ReadingRoom {
  size_t bytes = 0;
  size_t sources = 1;
  size_t taken = 0;
};

/// Finds the late batches in a source's stream, in order. It passes over what is deleted or lost.
class BatchReader {
 public:
  /// It reads those that came under the watermarks `pulses`, and pauses while it lacks room.
  /// `on_change` says that it has more, or has passed them, and may not destroy it.
  BatchReader(Context& context, SourceIndex source, PulseRange pulses, ReadingRoom& room,
              std::function<void()> on_change);
  ~BatchReader() { room_.taken -= bytes_; }
  BatchReader(const BatchReader&) = delete;
  BatchReader& operator=(const BatchReader&) = delete;

  /// Moves the end of those watermarks.
  void read_until(Pulse end);
  /// A source that signs off ends a window without a watermark past it. Given that the windows
  /// before that end are over, this finds whether the stream has no more of them.
  void look_for_end();

  bool is_full() const {
    return room_.taken >= room_.bytes && bytes_ >= room_.bytes / room_.sources;
  }
  /// It has found all that came under watermarks before this one.
  Pulse passed() const { return passed_; }
  /// Takes those of pulses before `known`. Once it has left one, it takes only those of pulses
  /// before `settled`, where the runs that end after `known` begin. So each run's stay in order.
  std::vector<SavedBatch> take(Pulse known, Pulse settled);

 private:
  void read(std::variant<Offset, Pulse> from);
  void absorb(Offset entry, const Record& record, const std::vector<Bytes>& body);
  void note_progress();
  void throttle();

  Context& context_;
  SourceIndex source_;
  PulseRange pulses_;
  ReadingRoom& room_;
  std::function<void()> on_change_;
  /// It reads only heads until it meets a late batch.
  bool with_bodies_ = false;
  Offset next_;
  Pulse passed_;
  std::vector<SavedBatch> held_;
  size_t bytes_ = 0;
  std::unique_ptr<log::Reader> reader_;
  Pending skipping_;
  /// While it lives: all that came before `surveyed_for_` is in the entries before `stream_end_`.
  std::shared_ptr<void> survey_;
  Pulse surveyed_for_;
  Offset stream_end_ = Offset::max();
};

}  // namespace halvard::late
