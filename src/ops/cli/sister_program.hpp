#pragma once

#include <unistd.h>

#include <filesystem>
#include <string>
#include <system_error>
#include <vector>

#include "base/error.hpp"

namespace halvard::cli {

/// The place of a program that lies beside this one.
inline std::filesystem::path sister_program(const std::string& name) {
  return std::filesystem::read_symlink("/proc/self/exe").replace_filename(name);
}

/// Replaces this process. The first word is the program.
[[noreturn]] inline void become(std::vector<std::string> words) {
  std::vector<char*> arguments(words.size() + 1);
  std::ranges::transform(words, arguments.begin(), [](std::string& word) { return word.data(); });
  execv(arguments[0], arguments.data());
  throw Error("{} cannot be started: {}", words[0], std::generic_category().message(errno));
}

}  // namespace halvard::cli
