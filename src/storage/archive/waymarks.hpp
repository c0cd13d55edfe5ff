#pragma once

#include "storage/archive/stream.hpp"

namespace halvard::archive {

/// The same for all copies of an entry, and for no other history's. The entry is not deleted.
uint64_t mark_of(const std::string& stream, const log::Entry& entry);

/// Entries of a stream by which its history is still known once the log has given them up. They are
/// kept on the log nodes, and so are restored with the log.
///
/// Histories part only where the whole cluster was stopped. So an archiver marks the first entries
/// that it takes after its start, ever further apart. It also marks both ends of each term, so that
/// an heir needs nobody else's word for what it holds. Marks may be lost, and then prove nothing.
class Waymarks {
 public:
  /// Checksums, by offset.
  using Marks = std::map<Offset, uint64_t>;

  /// Of the marked entries in the files.
  struct Findings {
    /// The last that is the log's own.
    std::optional<Offset> known;
    /// The first after it, which is then of another history.
    std::optional<log::Entry> stranger;
  };

  explicit Waymarks(Stream& stream) : stream_(stream) {}

  /// Is given each entry that comes from the log.
  void note(const log::Entry& entry);
  /// Call it about once a second.
  void save();
  /// Whether any of these entries could have been marked.
  bool may_mark(const log::Ranges& entries) const;
  /// `handle` cancels it.
  void compare(OffsetRange offsets, Pending& handle, std::function<void(const Findings&)> done);

 private:
  Stream& stream_;
  Marks own_;
  /// The first entry that it took, and the next that is far enough from that one.
  std::optional<Offset> first_;
  Offset next_;
  bool unsaved_ = false;
  Pending saving_;
};

}  // namespace halvard::archive
