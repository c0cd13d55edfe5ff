#include "cluster/access/pending_edits.hpp"

#include <fstream>

#include "base/error.hpp"
#include "platform/files.hpp"

namespace halvard::cluster {
namespace {

/// Each is an empty file, so that ending one needs no room on the disk.
constexpr const char* kPendingEditSuffix = ".edit";

}  // namespace

void note_pending_edits(const std::filesystem::path& run,
                        const std::set<std::string>& instruments) {
  std::error_code absent;
  for (const std::string& name : pending_edits(run)) {
    if (!instruments.contains(name))
      std::filesystem::remove(run / (name + kPendingEditSuffix), absent);
  }
  for (const std::string& name : instruments) {
    const std::filesystem::path note = run / (name + kPendingEditSuffix);
    if (!std::ofstream(note)) throw Error("cannot make {}: {}", note.string(), shell::last_error());
  }
}

std::set<std::string> pending_edits(const std::filesystem::path& run) {
  std::set<std::string> instruments;
  std::error_code absent;
  for (const auto& file : std::filesystem::directory_iterator(run, absent)) {
    if (file.path().extension() == kPendingEditSuffix) instruments.insert(file.path().stem());
  }
  return instruments;
}

}  // namespace halvard::cluster
