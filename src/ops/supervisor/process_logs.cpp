#include "ops/supervisor/process_logs.hpp"

#include "platform/files.hpp"

namespace halvard::cluster {
namespace {

namespace fs = std::filesystem;

constexpr uintmax_t kMaxLogBytes = uintmax_t{8} << 20;

}  // namespace

std::string last_line_of(const fs::path& file) {
  std::string text = fs::exists(file) ? shell::read_file(file) : "";
  text.erase(text.find_last_not_of('\n') + 1);
  return text.substr(text.rfind('\n') + 1);
}

void rotate_logs(const fs::path& directory) {
  std::error_code ignored;
  for (const fs::directory_entry& log : fs::directory_iterator(directory, ignored)) {
    if (log.path().extension() != ".log" || log.file_size(ignored) < kMaxLogBytes) continue;
    fs::copy_file(log, log.path().string() + ".old", fs::copy_options::overwrite_existing, ignored);
    fs::resize_file(log, 0, ignored);
  }
}

}  // namespace halvard::cluster
