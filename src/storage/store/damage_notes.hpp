#pragma once

// Damage in a file that an archiver has taken over spoils the archive's copy too. So a log node
// gives such a file one more name, which outlasts trimming and restarts. The archiver removes that
// once it has read its entries there.

#include "storage/store/journal_file.hpp"

namespace halvard::store {

inline Path damage_notes(const Path& logs_directory) {
  return logs_directory / "damaged";
}

/// Does nothing unless the file is shared. Blocks, and does not throw.
void note_damage(FileSystem& files, const Path& directory, const JournalFile& file);

}  // namespace halvard::store
