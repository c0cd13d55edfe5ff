#include "cluster/access/spare_files.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <cstdio>
#include <random>
#include <string>

#include "base/error.hpp"
#include "platform/files.hpp"

namespace halvard::cluster {
namespace {

namespace fs = std::filesystem;

/// A change of places takes two or three, and a drain may make several changes.
constexpr int kSpareFiles = 24;
constexpr const char* kBallastFile = "ballast";
constexpr size_t kBallastFileBytes = size_t{1} << 20;

fs::path spare_folder(const fs::path& directory) {
  return directory / "spare";
}

bool write_over(const fs::path& spare, std::string_view content) {
  const shell::Descriptor out(::open(spare.c_str(), O_WRONLY | O_CLOEXEC));
  return out && ::write(out.get(), content.data(), content.size()) == std::ssize(content) &&
         ::ftruncate(out.get(), std::ssize(content)) == 0 && ::fsync(out.get()) == 0;
}

/// Its bytes are random, since a file system that compresses would keep no room for zeros.
void stock_ballast(const fs::path& directory) {
  std::error_code unknown;
  const uintmax_t room = fs::space(directory, unknown).available;
  // It must not take back the room that it has just given.
  if (unknown || room < 4 * kBallastFileBytes || fs::exists(directory / kBallastFile, unknown))
    return;
  std::string noise(kBallastFileBytes, '\0');
  std::minstd_rand random(std::random_device{}());
  std::ranges::generate(noise, [&random] { return static_cast<char>(random()); });
  try {
    shell::write_private_file(directory / kBallastFile, noise);
  } catch (const Error&) {
    return;
  }
}

}  // namespace

void stock_spare_files(const fs::path& directory, size_t bytes) {
  std::error_code no_room;
  fs::create_directory(spare_folder(directory), no_room);
  const auto size = static_cast<off_t>(std::bit_ceil(bytes + bytes / 4));
  for (int number = 0; number < kSpareFiles; ++number) {
    const fs::path spare = spare_folder(directory) / std::to_string(number);
    const shell::Descriptor out(::open(spare.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
    if (!out || ::posix_fallocate(out.get(), 0, size) != 0) break;
  }
  stock_ballast(directory);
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
    if (!fs::remove(file.parent_path() / kBallastFile, absent)) throw;
    shell::write_private_file(file, content);
  }
}

}  // namespace halvard::cluster
