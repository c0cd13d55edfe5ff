#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "formats/source_record.hpp"
#include "storage/log/client.hpp"
#include "storage/pieces/messages.hpp"

namespace halvard::archive {

/// What a source's stream lists for one stripe, from the first piece that is not released.
class StripeIndex {
 public:
  /// It reads no further while it has this many.
  static constexpr size_t kMaxPieces = size_t{1} << 18;

  struct Piece {
    pieces::Mark mark;
    pieces::Listed listed;
    Pulse pulse;
    /// The record's watermark, its entry's reach, and when ingest took it.
    Pulse closed;
    Pulse reach;
    int64_t received_ns = 0;
    /// No host has it, so nothing waits for it to be archived.
    bool gone = false;
  };

  /// `on_piece` is called when `end` has risen.
  StripeIndex(log::Client& log, std::string stream, uint32_t stripe,
              std::function<void()> on_piece);

  /// Begins to read, unless it has. The source's stream has at least `records` committed.
  void start(Offset records);
  /// Whether it has found the first piece that is not released, or that there is none.
  bool ready() const { return ready_; }
  Offset begin() const { return release_.end; }
  Offset end() const { return begin() + pieces_.size(); }
  Piece& at(Offset number) { return pieces_.at(number - begin()); }

  /// Two archives hold the pieces before `known.end`.
  void raise(const pieces::Release& known);
  /// The same, by a log node's word, which may be far ahead.
  void learn(const pieces::Release& known);
  /// How many of the source's records it has read.
  Offset records_read() const { return read_ ? next_ : Offset{}; }
  const pieces::Release& release() const { return release_; }
  /// Two archives hold the pieces before `secured`.
  pieces::Progress progress(Offset secured) const;

 private:
  void read_from(Offset offset);
  void take(Offset offset, const Record& record);
  void search_on();
  /// The last batch before that of piece `number`, as far as it has read.
  pieces::Mark mark_before(Offset number) const;

  log::Client& log_;
  std::string stream_;
  uint32_t stripe_;
  std::function<void()> on_piece_;
  pieces::Release release_;
  std::deque<Piece> pieces_;
  /// Of the last record that was read in order.
  std::optional<pieces::Mark> read_;
  Offset next_;
  bool ready_ = false;
  Offset records_;

  /// While it searches for where to begin: a record that is too late, and those that are lost.
  std::optional<Offset> too_late_;
  Offset lost_before_;
  std::unique_ptr<log::Reader> reader_;
};

}  // namespace halvard::archive
