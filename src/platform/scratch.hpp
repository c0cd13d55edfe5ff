#pragma once

#include <cstdlib>
#include <filesystem>

#include "base/error.hpp"

namespace halvard::shell {

/// A new directory, which goes with it.
class Scratch {
 public:
  explicit Scratch(const std::filesystem::path& parent) {
    std::string name = std::filesystem::absolute(parent) / "halvard-XXXXXX";
    if (mkdtemp(name.data()) == nullptr) {
      throw Error("cannot make a directory in {}: {}", parent.string(),
                  std::generic_category().message(errno));
    }
    path_ = name;
  }
  ~Scratch() {
    std::error_code ignored;
    std::filesystem::remove_all(path_, ignored);
  }
  Scratch(const Scratch&) = delete;
  Scratch& operator=(const Scratch&) = delete;

  const std::filesystem::path& path() const { return path_; }

 private:
  std::filesystem::path path_;
};

}  // namespace halvard::shell
