#pragma once

#include <list>
#include <map>

#include "storage/store/journal_file.hpp"
#include "storage/store/store.hpp"

namespace halvard::store {

/// One append on its way to the disk and back.
struct Write {
  StoredEntry stored;
  /// Whatever is not `kSynced` on the way in is only passed on, to keep its turn.
  WriteStatus status = WriteStatus::kSynced;
  /// For the caller to know it again.
  uint64_t id = 0;
  /// It begins a new file if it would take the present one past this size.
  uint64_t file_bytes = 0;

  // Filled in for those that are synced. The kind of file is known from the start.
  JournalFile file;
  Place place;
};

/// Appends that wait for the disk. Streams get equal shares of each batch, as far as they have use
/// for them, so that one stream's backlog does not hold up the others. Each keeps its own order.
class WriteQueue {
 public:
  void push(Write write);
  bool empty() const { return streams_.empty(); }
  /// Takes writes until they weigh `bytes`, or none is left.
  std::vector<Write> take(size_t bytes);

 private:
  struct Stream {
    std::list<Write> writes;
    /// Rises with what it has written. The stream where this is least goes next.
    uint64_t served_bytes = 0;
  };

  /// Those with something to write.
  std::map<std::string, Stream> streams_;
  /// Of the stream that went last, before it did. A newcomer starts there.
  uint64_t served_bytes_ = 0;
};

}  // namespace halvard::store
