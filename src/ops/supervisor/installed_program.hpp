#pragma once

// An upgrade puts a new program at the path of the one that runs.

#include <filesystem>
#include <string>

#include "base/levels.hpp"

namespace halvard::cluster {

/// Changes when the file is replaced.
std::string identity_of_program(const std::filesystem::path& program);
/// That of the program that a process runs, even if it has been deleted.
std::string identity_of_running(int pid);

/// What `halvard fitness` prints if it can read the facility file.
std::string fitness_line(Levels levels);

/// Throws `Error` unless the program at `own_program()` runs, can read the facility file, and can
/// work beside the processes of this data directory.
void require_fit_program(const std::filesystem::path& facility_file,
                         const std::filesystem::path& data);

/// Turns this process into the program at `own_program()`, with the same arguments and children.
/// Requests to end wait for `resume_signals`. Throws `Error`.
[[noreturn]] void become_installed_program();
/// For `halvard up`, once it handles them.
void resume_signals();

}  // namespace halvard::cluster
