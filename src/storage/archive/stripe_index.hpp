#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "storage/archive/shared_records.hpp"
#include "storage/pieces/messages.hpp"
#include "storage/store/store.hpp"

namespace halvard::archive {

/// What a source's stream lists for one stripe, from the first piece that is not released.
class StripeIndex {
 public:
  /// It reads no further while it has this many.
  static constexpr size_t kMaxPieces = size_t{1} << 18;

  struct Piece {
    /// One number, unless it stands for pieces whose records were deleted.
    store::OffsetRange numbers;
    pieces::Mark mark;
    pieces::Listed listed;
    Pulse pulse;
    /// The record's watermark, its entry's reach, and when ingest took it.
    Pulse closed;
    Pulse reach;
    int64_t received_ns = 0;
    /// No host has it, so nothing waits for it to be archived.
    bool gone = false;
    /// Only `numbers` and `reach` are known.
    bool deleted = false;
  };

  /// `on_piece` is called when `end` has risen.
  StripeIndex(SharedRecords& source, std::string stream, uint32_t stripe,
              std::function<void()> on_piece);

  /// Begins to read, unless it has. The source's stream has at least `records` committed.
  void start(Offset records);
  /// Whether it has found the first piece that is not released, or that there is none.
  bool ready() const { return ready_; }
  Offset begin() const { return release_.end; }
  Offset end() const { return end_; }
  /// The first piece that ends after `number`, or null. Those whose records are lost are left out.
  const Piece* from(Offset number) const;
  /// The same, if it has that number.
  const Piece* find(Offset number) const;
  void note_gone(Offset number);

  /// Two archives hold the pieces before `known.end`.
  void raise(const pieces::Release& known);
  /// The same, by a log node's word, which may be far ahead.
  void learn(const pieces::Release& known);
  /// How many of the source's records it has read.
  Offset records_read() const { return next_; }
  /// Of all the source's stripes, as in the last `Listing` that it has read in order.
  const std::vector<uint64_t>& counts() const { return counts_; }
  const pieces::Release& release() const { return release_; }
  /// Two archives hold the pieces before `secured`.
  pieces::Progress progress(Offset secured) const;

 private:
  /// For the record that lists piece `end`, which is not before `early`, nor after `late`.
  struct Search {
    Offset early;
    Offset late;
    /// Where the present reading began.
    Offset tried;
    uint64_t step = 0;
  };

  void search();
  void search_on();
  void read_from(Offset offset);
  /// Returns whether it ends the search, so that the reading goes on from this record.
  bool narrow(Offset offset, Offset number);
  void take(Offset offset, const Record& record);
  /// The last batch before that of piece `number`, as far as it has read.
  pieces::Mark mark_before(Offset number) const;

  SharedRecords& source_;
  std::string stream_;
  uint32_t stripe_;
  std::function<void()> on_piece_;
  pieces::Release release_;
  std::deque<Piece> pieces_;
  Offset end_;
  /// Of the last record that was read in order.
  std::optional<pieces::Mark> read_;
  std::vector<uint64_t> counts_;
  Offset next_;
  /// The records that it has had to pass since that one.
  std::optional<log::Gap> passed_;
  bool ready_ = false;
  /// How many records are known to be committed, and how many were at the start.
  Offset records_;
  Offset records_at_start_;

  std::optional<Search> search_;
  /// Whether it has read a record in order since the last search began.
  bool has_read_on_ = true;
  std::unique_ptr<log::Reader> reader_;
};

}  // namespace halvard::archive
