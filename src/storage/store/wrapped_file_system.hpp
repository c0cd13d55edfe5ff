#pragma once

#include "storage/store/file_system.hpp"

namespace halvard::store {

/// Passes every call on. Whatever injects faults overrides the calls that it spoils.
class WrappedFile : public File {
 public:
  explicit WrappedFile(std::unique_ptr<File> inner) : inner_(std::move(inner)) {}

  void write(uint64_t position, std::span<const uint8_t> blocks) override {
    inner_->write(position, blocks);
  }
  Bytes read(uint64_t position, size_t size) override { return inner_->read(position, size); }
  void sync() override { inner_->sync(); }
  uint64_t size() override { return inner_->size(); }
  void reserve(uint64_t size) override { inner_->reserve(size); }
  void truncate(uint64_t size) override { inner_->truncate(size); }

 private:
  std::unique_ptr<File> inner_;
};

class WrappedFileSystem : public FileSystem {
 public:
  explicit WrappedFileSystem(std::shared_ptr<FileSystem> inner) : inner_(std::move(inner)) {}

  std::unique_ptr<File> open(const Path& path, Mode mode) override {
    return inner_->open(path, mode);
  }
  std::vector<std::string> list(const Path& directory) override { return inner_->list(directory); }
  void rename(const Path& from, const Path& to) override { inner_->rename(from, to); }
  void link(const Path& from, const Path& to) override { inner_->link(from, to); }
  uint64_t count_names(const Path& path) override { return inner_->count_names(path); }
  void remove(const Path& path) override { inner_->remove(path); }
  void make_directory(const Path& directory) override { inner_->make_directory(directory); }
  void sync_directory(const Path& directory) override { inner_->sync_directory(directory); }
  uint64_t free_bytes(const Path& directory) override { return inner_->free_bytes(directory); }
  std::shared_ptr<void> lock(const Path& directory) override { return inner_->lock(directory); }

 private:
  std::shared_ptr<FileSystem> inner_;
};

}  // namespace halvard::store
