#pragma once

#include <cstddef>
#include <map>
#include <optional>
#include <string>

namespace halvard::shell {

inline constexpr size_t kUsualFreedMemory = size_t{128} << 20;

/// Makes `malloc` reuse large buffers, keeping up to about this much freed memory. By default it
/// maps and unmaps each, and the page faults cost more than filling the buffer does.
void retain_freed_memory(size_t bytes);

/// Makes all threads share one heap. Otherwise each thread that reads the disk has a heap of its
/// own, in which nothing fills the holes between its aligned buffers, and memory creeps up for
/// hours.
void share_one_heap();

/// Returns the heap's free pages to the system, also those between the blocks that are in use.
/// Otherwise a process keeps all that it has ever needed at once.
void trim_heap();

/// Raises the limit on open files as far as is allowed.
void allow_many_files();

/// Sends spdlog's messages to standard error as `time=… level=… process=… message="…"` lines.
/// A flood is cut to a few lines a second, and the next line says how many were left out.
void start_logging(const std::string& process);

/// `pid`, `cpu_seconds_total`, `resident_bytes` and `private_bytes`. Empty if there is no process.
std::map<std::string, double> usage_of(int pid);
std::optional<int> parent_of(int pid);

}  // namespace halvard::shell
