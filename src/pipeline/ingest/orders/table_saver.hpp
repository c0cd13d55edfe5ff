#pragma once

#include <functional>
#include <map>

#include "formats/commands.hpp"
#include "model/instrument/revision.hpp"

namespace halvard::ingest {

/// Saves the tables of commands in the timing stream, in sections, so that pulses can go between.
/// A table that the `present` description has is not saved again.
class TableSaver {
 public:
  static constexpr size_t kSectionBytes = size_t{1} << 20;
  /// Writes an entry, and says where.
  using Save = std::function<Offset(TableSection, Bytes)>;

  explicit TableSaver(Save save) : save_(std::move(save)) {}

  size_t unsaved_bytes(const Command& command, const Revision& present) const;
  /// Saves about a section's worth of them.
  void save_some(const Command& command, const Revision& present);
  /// Saves the rest, and leaves the tables named but without values.
  Command finish(Command command, const Revision& present);

 private:
  struct Begun {
    PixelTable table;
    size_t bytes = 0;
  };

  size_t unsaved_bytes(const PixelTable& table, const std::map<uint64_t, PixelTable>& saved) const;

  Save save_;
  /// By hash.
  std::map<uint64_t, Begun> begun_;
};

}  // namespace halvard::ingest
