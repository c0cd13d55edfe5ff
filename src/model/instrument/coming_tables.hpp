#pragma once

#include <deque>

#include "model/instrument/revision.hpp"

namespace halvard {

/// Tables that have come in sections, ahead of the settings that name them. It keeps the newest, up
/// to `kMaxTableBytes`. So one that was given only some of another's tables keeps each as long.
class ComingTables {
 public:
  /// Returns whether that completes a table. A section that follows nothing is ignored.
  bool add(const TableSection& section, const Bytes& bytes);
  TableValues values() const;

 private:
  uint64_t forming_hash_ = 0;
  std::vector<uint8_t> forming_;
  /// Oldest first.
  std::deque<PixelTable> whole_;
  size_t whole_bytes_ = 0;
};

}  // namespace halvard
