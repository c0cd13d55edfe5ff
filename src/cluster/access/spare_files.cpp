#include "cluster/access/spare_files.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <bit>
#include <cstdio>

#include "base/error.hpp"
#include "platform/files.hpp"

namespace halvard::cluster {
namespace {

namespace fs = std::filesystem;

/// A change of places takes two or three, and a drain may make several changes.
constexpr int kSpareFiles = 24;

fs::path spare_folder(const fs::path& directory) {
  return directory / "spare";
}

bool write_over(const fs::path& spare, std::string_view content) {
  const shell::Descriptor out(::open(spare.c_str(), O_WRONLY | O_CLOEXEC));
  return out && ::write(out.get(), content.data(), content.size()) == std::ssize(content) &&
         ::ftruncate(out.get(), std::ssize(content)) == 0 && ::fsync(out.get()) == 0;
}

}  // namespace

void stock_spare_files(const fs::path& directory, size_t bytes) {
  std::error_code no_room;
  fs::create_directory(spare_folder(directory), no_room);
  const auto size = static_cast<off_t>(std::bit_ceil(bytes + bytes / 4));
  for (int number = 0; number < kSpareFiles; ++number) {
    const fs::path spare = spare_folder(directory) / std::to_string(number);
    const shell::Descriptor out(::open(spare.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
    if (!out || ::posix_fallocate(out.get(), 0, size) != 0) return;
  }
}

void write_despite_full_disk(const fs::path& file, std::string_view content) {
  try {
    shell::write_private_file(file, content);
  } catch (const Error&) {
    std::error_code absent;
    for (const auto& spare : fs::directory_iterator(spare_folder(file.parent_path()), absent)) {
      if (!write_over(spare, content)) continue;
      if (::rename(spare.path().c_str(), file.c_str()) != 0) throw;
      return shell::sync_path(file.parent_path());
    }
    throw;
  }
}

}  // namespace halvard::cluster
