#pragma once

#include "storage/archive/stream.hpp"

namespace halvard::archive {

/// Entries of a stream by which its history is still known once the log has given them up. They are
/// kept on the log nodes, and so are restored with the log.
///
/// Histories part only where the whole cluster was stopped. So an archiver marks the first entries
/// that it takes after its start, ever further apart. Marks may be lost, and then prove nothing.
class Waymarks {
 public:
  /// Checksums, by offset.
  using Marks = std::map<Offset, uint64_t>;

  explicit Waymarks(Stream& stream) : stream_(stream) {}

  /// Is given each entry that comes from the log.
  void note(const log::Entry& entry);
  /// Call it about once a second.
  void save();
  /// Finds the first marked entry in the files that is of another history, if any is. `handle`
  /// cancels it.
  void find_stranger(Pending& handle, std::function<void(std::optional<log::Entry>)> done);

 private:
  Stream& stream_;
  Marks own_;
  Offset next_;
  bool unsaved_ = false;
  Pending saving_;
};

}  // namespace halvard::archive
