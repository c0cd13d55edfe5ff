#include "store/memory_file_system.hpp"

#include <algorithm>
#include <random>
#include <ranges>
#include <stdexcept>
#include <system_error>

#include "base/check.hpp"

namespace halvard::sim {
namespace {

using store::kBlockBytes;

[[noreturn]] void missing(const store::Path& path) {
  throw std::system_error(std::make_error_code(std::errc::no_such_file_or_directory), path);
}

}  // namespace

class MemoryFileSystem::OpenFile : public store::File {
 public:
  OpenFile(std::shared_ptr<MemoryFileSystem> disk, std::shared_ptr<Content> content)
      : disk_(std::move(disk)), content_(std::move(content)) {}

  void write(uint64_t position, std::span<const uint8_t> blocks) override {
    const auto address = reinterpret_cast<uintptr_t>(blocks.data());
    HALVARD_CHECK((position | blocks.size() | address) % kBlockBytes == 0);
    reserve(position + blocks.size());
    const std::lock_guard lock(disk_->mutex_);
    content_->now.replace(position, blocks.size(), reinterpret_cast<const char*>(blocks.data()),
                          blocks.size());
  }

  Bytes read(uint64_t position, size_t size) override {
    const std::lock_guard lock(disk_->mutex_);
    if (const auto bad = content_->bad_block;
        bad && *bad < position + size && position < *bad + kBlockBytes)
      throw std::system_error(std::make_error_code(std::errc::io_error));
    const std::string_view all = content_->now;
    Bytes bytes = Bytes::copy_of(all.substr(std::min(position, all.size()), size));
    disk_->bytes_read_ += bytes.size();
    return bytes;
  }

  void sync() override {
    const std::lock_guard lock(disk_->mutex_);
    content_->synced = content_->now;
  }

  uint64_t size() override {
    const std::lock_guard lock(disk_->mutex_);
    return content_->now.size();
  }

  void reserve(uint64_t bytes) override { truncate(std::max(bytes, size())); }

  void truncate(uint64_t bytes) override {
    const std::lock_guard lock(disk_->mutex_);
    content_->now.resize(bytes);
  }

 private:
  std::shared_ptr<MemoryFileSystem> disk_;
  std::shared_ptr<Content> content_;
};

std::unique_ptr<store::File> MemoryFileSystem::open(const Path& path, Mode mode) {
  const std::lock_guard lock(mutex_);
  if (!names_.contains(path)) {
    if (mode == Mode::kRead) missing(path);
    names_[path] = std::make_shared<Content>();
  }
  return std::make_unique<OpenFile>(shared_from_this(), names_[path]);
}

std::vector<std::string> MemoryFileSystem::list(const Path& directory) {
  const std::lock_guard lock(mutex_);
  std::vector<std::string> found;
  for (const auto& [path, content] : names_) {
    if (path.parent_path() == directory) found.push_back(path.filename());
  }
  return found;
}

void MemoryFileSystem::rename(const Path& from, const Path& to) {
  const std::lock_guard lock(mutex_);
  if (!names_.contains(from)) missing(from);
  names_[to] = names_.extract(from).mapped();
}

void MemoryFileSystem::link(const Path& from, const Path& to) {
  const std::lock_guard lock(mutex_);
  if (!names_.contains(from)) missing(from);
  if (!names_.emplace(to, names_[from]).second) {
    throw std::system_error(std::make_error_code(std::errc::file_exists), to);
  }
}

uint64_t MemoryFileSystem::count_names(const Path& path) {
  const std::lock_guard lock(mutex_);
  if (!names_.contains(path)) missing(path);
  return static_cast<uint64_t>(std::ranges::count(names_ | std::views::values, names_[path]));
}

void MemoryFileSystem::remove(const Path& path) {
  const std::lock_guard lock(mutex_);
  names_.erase(path);
}

void MemoryFileSystem::sync_directory(const Path& directory) {
  const std::lock_guard lock(mutex_);
  const auto inside = [&](const auto& name) { return name.first.parent_path() == directory; };
  std::erase_if(synced_names_, inside);
  std::ranges::copy_if(names_, std::inserter(synced_names_, synced_names_.end()), inside);
}

std::shared_ptr<MemoryFileSystem> MemoryFileSystem::after_power_cut(uint64_t seed) const {
  const std::lock_guard lock(mutex_);
  std::mt19937_64 random(seed);
  auto after = std::make_shared<MemoryFileSystem>();
  std::map<const Content*, const Path*> first_names;
  for (const auto& [path, content] : synced_names_) {
    if (const auto [first, is_new] = first_names.emplace(content.get(), &path); !is_new) {
      after->names_[path] = after->names_[*first->second];
      continue;
    }
    std::string left = content->synced;
    for (size_t block = 0; seed != 0 && block < content->now.size(); block += kBlockBytes) {
      if (random() % 2 == 0) continue;
      left.resize(std::max(left.size(), block + kBlockBytes));
      left.replace(block, kBlockBytes, content->now, block, kBlockBytes);
    }
    after->names_[path] = std::make_shared<Content>(Content{left, left});
  }
  after->synced_names_ = after->names_;
  return after;
}

std::vector<store::Path> MemoryFileSystem::find(std::string_view ending) const {
  const std::lock_guard lock(mutex_);
  std::vector<Path> found;
  for (const auto& [path, content] : names_) {
    if (path.string().ends_with(ending)) found.push_back(path);
  }
  return found;
}

std::pair<store::Path, uint64_t> MemoryFileSystem::locate(std::string_view ending,
                                                          std::string_view text) const {
  const std::lock_guard lock(mutex_);
  for (const auto& [path, content] : names_) {
    if (!path.string().ends_with(ending)) continue;
    const size_t position = content->now.find(text);
    if (position != std::string::npos) return {path, position};
  }
  throw std::logic_error("no file holds that text");
}

void MemoryFileSystem::copy_from(MemoryFileSystem& other, const Path& path) {
  const std::unique_ptr<store::File> file = other.open(path, Mode::kRead);
  const std::string text(file->read(0, file->size()).text());
  const std::lock_guard lock(mutex_);
  names_[path] = synced_names_[path] = std::make_shared<Content>(Content{text, text});
}

void MemoryFileSystem::flip_bit(const Path& path, uint64_t position) {
  const std::lock_guard lock(mutex_);
  Content& content = *names_.at(path);
  content.now.at(position) ^= 4;
  content.synced = content.now;
}

void MemoryFileSystem::spoil_block(const Path& path, uint64_t position) {
  const std::lock_guard lock(mutex_);
  names_.at(path)->bad_block = position / kBlockBytes * kBlockBytes;
}

void MemoryFileSystem::zero(const Path& path, uint64_t position, size_t size) {
  const std::lock_guard lock(mutex_);
  Content& content = *names_.at(path);
  content.synced = content.now.replace(position, size, size, '\0');
}

uint64_t MemoryFileSystem::total_bytes() const {
  const std::lock_guard lock(mutex_);
  uint64_t sum = 0;
  for (const auto& [path, content] : names_) sum += content->now.size();
  return sum;
}

uint64_t MemoryFileSystem::bytes_read() const {
  const std::lock_guard lock(mutex_);
  return bytes_read_;
}

}  // namespace halvard::sim
