#pragma once

#include <filesystem>
#include <string>

namespace halvard::cluster {

std::string last_line_of(const std::filesystem::path& file);
/// Each log in the directory that has grown large replaces its `.old` copy, and starts again.
void rotate_logs(const std::filesystem::path& directory);

}  // namespace halvard::cluster
