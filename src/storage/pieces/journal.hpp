#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "storage/pieces/messages.hpp"
#include "storage/store/store.hpp"

namespace halvard::pieces {

/// The pieces on a log node's disk. They share its journal with the log's entries, so that one sync
/// serves both. A piece is in no order and is never fenced: it may come from anyone, at any time,
/// and again. It leaves only by `release` or `drop_lives_after`.
class Journal {
 public:
  /// Whether the piece is synced here. If not, it is refused.
  using Saved = std::function<void(bool synced)>;

  explicit Journal(store::Store& store);

  /// `entry` is from `entry_of`. `saved` may be called at once. It is not called for a piece that
  /// is being written already.
  void put(const Label& label, log::Entry entry, const Saved& saved);
  /// The same for a copy from another log node, whose batch may be settled. It always calls
  /// `saved`.
  void keep(const Label& label, log::Entry entry, const Saved& saved);
  /// Gives the entry, or nothing if it lacks that piece. `done` may be called at once.
  Pending read(const Name& name, bool to_archive, std::function<void(const log::Entry*)> done);
  /// The synced pieces of one life that are not known to be settled, from `first` on.
  std::vector<Label> unsettled(const std::string& stream, Mark first) const;

  /// The stream has settled its batches up to this one, so no piece of theirs is taken any more.
  void settle(const std::string& stream, Mark through);
  /// Drops a stripe's pieces up to this batch.
  void release(const std::string& stripe, Mark through);
  /// Drops a stripe's later lives, but for those of which a piece has come since `puts` was this.
  void drop_lives_after(const std::string& stripe, uint64_t life, uint64_t puts);
  /// Rises with each piece that it takes, or already has.
  uint64_t puts() const { return puts_; }
  /// Of the stripe's pieces, or 0.
  uint64_t newest_life(const std::string& stripe) const;
  /// Those of which it has any piece.
  std::vector<std::string> stripes() const;
  uint64_t bytes_stored() const { return bytes_stored_; }

 private:
  struct Unsettled {
    Label label;
    size_t bytes = 0;
    /// Until it is synced.
    std::optional<log::Entry> entry;
  };
  struct Stream {
    Mark settled;
    /// By batch and stripe.
    std::map<std::pair<Mark, uint32_t>, Unsettled> pieces;
    size_t bytes = 0;
  };

  /// Where the pieces of one life of one stripe end: now, and when the process started.
  struct Life {
    Offset end;
    Offset found_end;
    /// `puts` after the last of them came.
    uint64_t last_put = 0;
  };

  const Unsettled* find(const Name& name) const;
  /// Whether the stream's instrument has as many unsettled pieces as it may.
  bool has_its_share(const std::string& stream) const;
  Life& note(const Name& name);
  void write(const Name& name, Saved saved);
  void finish(const Name& name, bool synced, const Saved& saved);

  store::Store& store_;
  std::map<std::string, Stream> streams_;
  /// By stripe and life, those that may have pieces here.
  std::map<std::string, std::map<uint64_t, Life>> stripes_;
  std::vector<Pending> comparing_;
  uint64_t bytes_stored_ = 0;
  uint64_t puts_ = 0;
  /// The store's callbacks cannot be cancelled, and may come after this is gone.
  std::shared_ptr<void> life_ = std::make_shared<bool>();
};

/// The piece as the journal keeps it, or nothing if the blocks are not what the label says.
std::optional<log::Entry> entry_of(const Label& label, Bytes blocks);
/// Where the journal keeps it.
store::SegmentId segment_of(const Name& name);
/// Whether an entry of the journal is that piece.
bool is_piece(const log::Entry& entry, const Name& name);

}  // namespace halvard::pieces
