#include "storage/store/damage_notes.hpp"

#include <system_error>

namespace halvard::store {

void note_damage(FileSystem& files, const Path& directory, const JournalFile& file) {
  try {
    // A third name is an earlier note.
    if (!file.of_one_stripe || files.count_names(directory / file.name()) != 2) return;
    files.make_directory(damage_notes(directory));
    files.link(directory / file.name(), damage_notes(directory) / file.name());
    files.sync_directory(damage_notes(directory));
  } catch (const std::system_error&) {
    // It has been trimmed or the disk fails, and the archiver's scrubber must find the damage.
    return;
  }
}

}  // namespace halvard::store
