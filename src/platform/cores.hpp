#pragma once

#include <cstddef>
#include <filesystem>

namespace halvard::shell {

/// How many cores this process may keep busy: those that it may run on, or fewer if its control
/// group has a quota. Every pool of threads is sized by it. It is found out once.
size_t usable_cores();

/// The lowest quota of `group` and the groups above it, in whole cores. `SIZE_MAX` if none has one.
/// `top` is where the groups are mounted.
size_t cores_by_quota(const std::filesystem::path& top, std::filesystem::path group);

}  // namespace halvard::shell
