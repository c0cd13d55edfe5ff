#include "cluster/access/presence.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "base/error.hpp"

namespace halvard::cluster {
namespace {

namespace fs = std::filesystem;

constexpr off_t kRecipeStart = off_t{1} << 32;
constexpr const char* kSuffix = ".lock";
constexpr const char* kMarkOfLife = "alive";
/// No name has this character.
constexpr char kFlatSlash = '+';

bool lock(const shell::Descriptor& file, off_t start, off_t length, int16_t type = F_WRLCK) {
  struct flock range {
    .l_type = type, .l_whence = SEEK_SET, .l_start = start, .l_len = length
  };
  return ::fcntl(file.get(), F_OFD_SETLK, &range) == 0;
}

/// The length of the lock that covers `start`, or 0.
off_t locked_length(const shell::Descriptor& file, off_t start) {
  struct flock range {
    .l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = start, .l_len = 1
  };
  return ::fcntl(file.get(), F_OFD_GETLK, &range) == 0 && range.l_type != F_UNLCK ? range.l_len : 0;
}

}  // namespace

std::string flat_name(Address address) {
  std::ranges::replace(address, '/', kFlatSlash);
  return address;
}

shell::Descriptor claim_presence(const fs::path& run, const Address& address, uint32_t recipe) {
  const fs::path path = run / (flat_name(address) + kSuffix);
  shell::Descriptor file(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!file) throw Error("cannot open {}: {}", path.string(), shell::last_error());
  if (lock(file, 0, ::getpid()) && lock(file, kRecipeStart, off_t{recipe} + 1)) return file;
  if (errno == EAGAIN || errno == EACCES) return shell::Descriptor();
  throw Error("cannot lock {}: {}", path.string(), shell::last_error());
}

std::optional<Presence> find_presence(const fs::path& run, const Address& address) {
  const shell::Descriptor file(
      ::open((run / (flat_name(address) + kSuffix)).c_str(), O_RDONLY | O_CLOEXEC));
  const off_t pid = file ? locked_length(file, 0) : 0;
  if (pid == 0) return std::nullopt;
  return Presence{static_cast<int>(pid),
                  static_cast<uint32_t>(locked_length(file, kRecipeStart) - 1)};
}

std::vector<Address> claimed_addresses(const fs::path& run) {
  std::vector<Address> addresses;
  std::error_code missing;
  for (const fs::directory_entry& entry : fs::directory_iterator(run, missing)) {
    if (entry.path().extension() != kSuffix) continue;
    std::ranges::replace(addresses.emplace_back(entry.path().stem()), kFlatSlash, '/');
  }
  std::ranges::sort(addresses);
  return addresses;
}

shell::Descriptor mark_of_life(const fs::path& run) {
  const fs::path path = run / kMarkOfLife;
  shell::Descriptor file(::open(path.c_str(), O_RDONLY | O_CREAT | O_CLOEXEC, 0600));
  if (!file || !lock(file, 0, 1, F_RDLCK))
    throw Error("cannot lock {}: {}", path.string(), shell::last_error());
  return file;
}

bool any_marked_is_alive(const fs::path& run) {
  const shell::Descriptor file(::open((run / kMarkOfLife).c_str(), O_RDONLY | O_CLOEXEC));
  return file && locked_length(file, 0) != 0;
}

bool is_paused(int pid) {
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", pid)), line);
  const size_t name_end = line.rfind(") ");
  return name_end != std::string::npos && std::toupper(line[name_end + 2]) == 'T';
}

}  // namespace halvard::cluster
