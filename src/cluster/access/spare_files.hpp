#pragma once

// A host acts only on places that it has saved, and one whose disk is full is the likeliest to be
// drained. So its data directory has spare files, which can be written over without any free space.
// A file system that never writes in place needs some all the same, which a ballast file gives.

#include <filesystem>
#include <string_view>

namespace halvard::cluster {

/// Makes those that are missing or too small for a file of about this size, as far as there is
/// room.
void stock_spare_files(const std::filesystem::path& directory, size_t bytes);

/// As `shell::write_private_file`. If that fails, it uses up a spare file of the same directory,
/// or else its ballast.
void write_despite_full_disk(const std::filesystem::path& file, std::string_view content);

}  // namespace halvard::cluster
