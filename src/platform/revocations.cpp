#include "platform/revocations.hpp"

#include <spdlog/spdlog.h>

#include <cstdlib>
#include <fstream>
#include <ranges>

#include "base/error.hpp"
#include "platform/files.hpp"

namespace halvard::shell {

namespace fs = std::filesystem;

fs::path revocations_directory() {
  for (const auto& [variable, rest] : {std::pair("XDG_STATE_HOME", "halvard/revoked"),
                                       std::pair("HOME", ".local/state/halvard/revoked")}) {
    const char* value = std::getenv(variable);  // NOLINT(concurrency-mt-unsafe)
    if (value != nullptr && fs::path(value).is_absolute()) return fs::path(value) / rest;
  }
  return {};
}

std::set<std::string> load_revocations(const fs::path& directory) {
  std::set<std::string> digests;
  try {
    if (!fs::exists(directory)) return digests;
    for (const auto& file : fs::directory_iterator(directory)) {
      digests.insert(file.path().filename());
    }
  } catch (const fs::filesystem_error& error) {
    spdlog::warn("tokens that a restore has brought back may work: {}", error.what());
  }
  return digests;
}

void save_revocations(const fs::path& directory, const TokenTable& table) {
  try {
    bool added = false;
    for (const std::string& digest : table.revoked | std::views::keys) {
      if (directory.empty()) throw Error("neither XDG_STATE_HOME nor HOME is set");
      const fs::path file = directory / digest;
      if (fs::exists(file)) continue;
      if (!std::exchange(added, true)) make_private_directory(directory);
      if (!std::ofstream(file)) throw Error("cannot make {}: {}", file.string(), last_error());
    }
    if (added) sync_path(directory);
  } catch (const std::exception& error) {
    spdlog::warn("a restore would bring revoked tokens back: {}", error.what());
  }
}

}  // namespace halvard::shell
