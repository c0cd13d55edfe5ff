#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/time.hpp"

namespace halvard::cluster {

/// How long a process that was asked to end has, before it is killed.
inline constexpr Duration kEndingGrace = 2s;

/// Where this program was when it was first asked. An upgrade puts a new one at the same path.
const std::filesystem::path& own_program();

/// Has a file for each node whose workers have been told to run another program.
inline std::filesystem::path workers_programs(const std::filesystem::path& run) {
  return run / "programs";
}

/// Starts a child, and returns its id. Its output is appended to `log`, or if that is empty goes
/// where this process's goes. It has no input. Descriptors that are given take the place of its
/// standard `input` and `output`. Throws `Error`.
int spawn(const std::filesystem::path& program, std::vector<std::string> arguments,
          const std::filesystem::path& log, int input = -1, int output = -1);
/// Turns this process into another program, which is looked up in `PATH`. Throws `Error`.
[[noreturn]] void become(std::vector<std::string> command);
/// Removes the environment's variables whose names begin so. No other thread may be reading it.
void unset_variables(std::string_view prefix);

/// Works on a paused process too.
void ask_to_end(int pid);
/// Clears away the children that have ended, logging crashes. Returns whether any is still alive.
bool reap_children();

/// Ends every process of a run directory but `halvard up`, and waits for them.
void end_everything(const std::filesystem::path& run);

}  // namespace halvard::cluster
