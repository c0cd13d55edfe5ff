#pragma once

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <filesystem>
#include <memory>

#include "platform/real_env.hpp"

namespace halvard::cluster {

/// Ends the process when its directory is mounted over, unmounted or replaced. Otherwise it would
/// go on writing where nobody will look. The next process checks what is there now.
class DiskWatch {
 public:
  DiskWatch(shell::RealEnv& env, std::filesystem::path directory)
      : env_(env), directory_(std::move(directory)), first_(identify(directory_)) {
    look_later();
  }

 private:
  using FileId = std::pair<dev_t, ino_t>;

  static FileId identify(const std::filesystem::path& path) {
    struct stat facts {};
    ::stat(path.c_str(), &facts);
    return {facts.st_dev, facts.st_ino};
  }

  void look_later() {
    step_ = env_.after(1s, [this] {
      // A network file system may hang.
      const auto found = std::make_shared<FileId>();
      step_ =
          env_.offload([found, directory = directory_] { *found = identify(directory); },
                       [this, found] {
                         if (*found == first_) return look_later();
                         spdlog::warn("{} is no longer the same directory", directory_.string());
                         env_.stop();
                       });
    });
  }

  shell::RealEnv& env_;
  std::filesystem::path directory_;
  FileId first_;
  Pending step_;
};

}  // namespace halvard::cluster
