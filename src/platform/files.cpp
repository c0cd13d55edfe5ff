#include "platform/files.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <fstream>
#include <sstream>
#include <system_error>

#include "base/error.hpp"

namespace halvard::shell {

namespace fs = std::filesystem;

Descriptor::~Descriptor() {
  if (number_ >= 0) ::close(number_);
}

std::string last_error() {
  return std::generic_category().message(errno);
}

std::string read_file(const fs::path& file) {
  if (fs::is_directory(file)) throw Error("cannot read {}: it is a directory", file.string());
  const std::ifstream in(file, std::ios::binary);
  if (!in) throw Error("cannot read {}: {}", file.string(), last_error());
  std::ostringstream content;
  content << in.rdbuf();
  return std::move(content).str();
}

void sync_path(const fs::path& path) {
  const Descriptor opened(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!opened || ::fsync(opened.get()) != 0) {
    throw Error("cannot sync {}: {}", path.string(), last_error());
  }
}

void write_private_file(const fs::path& file, std::string_view content) {
  std::string draft = file.string() + ".XXXXXX";
  const Descriptor out(::mkostemp(draft.data(), O_CLOEXEC));
  if (!out || ::write(out.get(), content.data(), content.size()) != std::ssize(content) ||
      ::fsync(out.get()) != 0 || ::rename(draft.c_str(), file.c_str()) != 0) {
    const std::string cause = last_error();
    if (out) ::unlink(draft.c_str());
    throw Error("cannot write {}: {}", file.string(), cause);
  }
  sync_path(fs::absolute(file).parent_path());
}

void make_private_directory(const fs::path& directory) {
  std::error_code error;
  fs::create_directories(directory, error);
  if (!error) fs::permissions(directory, fs::perms::owner_all, error);
  if (error) throw Error("cannot make the directory {}: {}", directory.string(), error.message());
}

void require_private(const fs::path& file) {
  std::error_code error;
  const fs::perms granted = fs::status(file, error).permissions();
  if (error) throw Error("cannot read {}: {}", file.string(), error.message());
  if ((granted & (fs::perms::group_all | fs::perms::others_all)) != fs::perms::none) {
    throw Error("{0} holds a secret, but other users have access to it; run: chmod go= {0}",
                file.string());
  }
}

}  // namespace halvard::shell
