#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <utility>

namespace halvard::shell {

/// Owns a file descriptor. A negative number stands for none.
class Descriptor {
 public:
  explicit Descriptor(int number = -1) : number_(number) {}
  Descriptor(Descriptor&& other) noexcept : number_(other.release()) {}
  Descriptor& operator=(Descriptor&& other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  Descriptor(const Descriptor&) = delete;
  Descriptor& operator=(const Descriptor&) = delete;
  ~Descriptor();

  int get() const { return number_; }
  int release() { return std::exchange(number_, -1); }
  explicit operator bool() const { return number_ >= 0; }

 private:
  int number_;
};

/// What `errno` says just now.
std::string last_error();

/// These throw an `Error` that names the file.
std::string read_file(const std::filesystem::path& file);
/// Makes a file or a directory durable.
void sync_path(const std::filesystem::path& path);
/// Replaces the file in one synced step. Only its owner can read it.
void write_private_file(const std::filesystem::path& file, std::string_view content);
void make_private_directory(const std::filesystem::path& directory);
/// Throws if anyone but its owner has access.
void require_private(const std::filesystem::path& file);

}  // namespace halvard::shell
