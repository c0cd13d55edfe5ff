#include "storage/store/file_system.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <new>
#include <system_error>

#include "base/error.hpp"
#include "storage/store/host_budgets.hpp"

namespace halvard::store {
namespace {

constexpr size_t kHugePageBytes = size_t{2} << 20;

[[noreturn]] void fail(std::string_view action, const Path& path) {
  const int cause = errno;
  throw std::system_error(cause, std::generic_category(),
                          fmt::format("cannot {} {}", action, path.string()));
}

int open_or_fail(const Path& path, int flags) {
  int descriptor = ::open(path.c_str(), flags | O_CLOEXEC, 0644);
  if (descriptor < 0 && errno == EINVAL) {
    descriptor = ::open(path.c_str(), (flags & ~O_DIRECT) | O_CLOEXEC, 0644);
  }
  if (descriptor < 0) fail("open", path);
  return descriptor;
}

class LocalFile : public File {
 public:
  LocalFile(Path path, int flags)
      : path_(std::move(path)), descriptor_(open_or_fail(path_, flags)), budget_(descriptor_) {}
  LocalFile(const LocalFile&) = delete;
  LocalFile& operator=(const LocalFile&) = delete;
  ~LocalFile() override { ::close(descriptor_); }

  void write(uint64_t position, std::span<const uint8_t> blocks) override {
    budget_.transfer(blocks.size(), [&](size_t begin, size_t size) {
      write_all(position + begin, blocks.subspan(begin, size));
      return true;
    });
  }

  Bytes read(uint64_t position, size_t size) override {
    const size_t skip = position % kBlockBytes;
    const size_t wanted = round_up(skip + size, kBlockBytes);
    const std::shared_ptr<uint8_t> buffer = allocate_blocks(wanted);
    size_t got = 0;
    budget_.transfer(wanted, [&](size_t begin, size_t step) {
      got += read_all(position - skip + begin, {buffer.get() + begin, step});
      return got == begin + step;
    });
    if (got <= skip) return {};
    return {buffer, {buffer.get() + skip, std::min(size, got - skip)}};
  }

  void sync() override {
    if (::fdatasync(descriptor_) != 0) fail("sync", path_);
  }

  uint64_t size() override {
    struct stat status {};
    if (::fstat(descriptor_, &status) != 0) fail("measure", path_);
    return static_cast<uint64_t>(status.st_size);
  }

  void reserve(uint64_t size) override {
    if (::fallocate(descriptor_, 0, 0, static_cast<off_t>(size)) != 0 && errno != EOPNOTSUPP) {
      fail("make room for", path_);
    }
  }

  void truncate(uint64_t size) override {
    if (::ftruncate(descriptor_, static_cast<off_t>(size)) != 0) fail("shorten", path_);
  }

  void sync_names() {
    if (::fsync(descriptor_) != 0) fail("sync", path_);
  }

  void lock() {
    if (::flock(descriptor_, LOCK_EX | LOCK_NB) == 0) return;
    fail(errno == EWOULDBLOCK ? "share with another process the directory" : "lock", path_);
  }

 private:
  void write_all(uint64_t position, std::span<const uint8_t> blocks) {
    while (!blocks.empty()) {
      const ssize_t count =
          ::pwrite(descriptor_, blocks.data(), blocks.size(), static_cast<off_t>(position));
      if (count < 0 && errno == EINTR) continue;
      if (count < 0) fail("write", path_);
      position += static_cast<size_t>(count);
      blocks = blocks.subspan(static_cast<size_t>(count));
    }
  }

  /// Returns how many bytes it got before the file ended.
  size_t read_all(uint64_t position, std::span<uint8_t> blocks) {
    size_t got = 0;
    while (got < blocks.size() && got % kBlockBytes == 0) {
      const ssize_t count = ::pread(descriptor_, blocks.data() + got, blocks.size() - got,
                                    static_cast<off_t>(position + got));
      if (count < 0 && errno == EINTR) continue;
      if (count < 0) fail("read", path_);
      if (count == 0) break;
      got += static_cast<size_t>(count);
    }
    return got;
  }

  Path path_;
  int descriptor_;
  FileBudget budget_;
};

class LocalFileSystem : public FileSystem {
 public:
  explicit LocalFileSystem(bool direct) : direct_(direct ? O_DIRECT : 0) {}

  std::unique_ptr<File> open(const Path& path, Mode mode) override {
    return std::make_unique<LocalFile>(
        path, direct_ | (mode == Mode::kRead ? O_RDONLY : O_RDWR | O_CREAT));
  }

  std::vector<std::string> list(const Path& directory) override {
    std::vector<std::string> names;
    if (!std::filesystem::exists(directory)) return names;
    for (const auto& item : std::filesystem::directory_iterator(directory)) {
      names.push_back(item.path().filename());
    }
    std::ranges::sort(names);
    return names;
  }

  void rename(const Path& from, const Path& to) override { std::filesystem::rename(from, to); }
  void link(const Path& from, const Path& to) override {
    std::filesystem::create_hard_link(from, to);
  }
  uint64_t count_names(const Path& path) override { return std::filesystem::hard_link_count(path); }
  void remove(const Path& path) override { std::filesystem::remove(path); }

  void make_directory(const Path& directory) override {
    if (std::filesystem::is_directory(directory)) return;
    const Path parent = std::filesystem::absolute(directory).parent_path();
    make_directory(parent);
    std::filesystem::create_directory(directory);
    sync_directory(parent);
  }

  void sync_directory(const Path& directory) override {
    LocalFile(directory, O_RDONLY | O_DIRECTORY).sync_names();
  }

  uint64_t free_bytes(const Path& directory) override {
    return std::filesystem::space(directory).available;
  }

  std::shared_ptr<void> lock(const Path& directory) override {
    auto file = std::make_shared<LocalFile>(directory, O_RDONLY | O_DIRECTORY);
    file->lock();
    return file;
  }

 private:
  int direct_;
};

}  // namespace

std::shared_ptr<uint8_t> allocate_blocks(size_t size) {
  // The kernel pins every page of a direct transfer, and huge pages make that far cheaper.
  const bool huge = size >= kHugePageBytes;
  const std::align_val_t alignment{huge ? kHugePageBytes : kBlockBytes};
  void* memory = ::operator new(size, alignment);
  if (huge) ::madvise(memory, size, MADV_HUGEPAGE);
  return {static_cast<uint8_t*>(memory),
          [alignment](uint8_t* old) { ::operator delete(old, alignment); }};
}

std::shared_ptr<FileSystem> local_file_system(bool direct) {
  return std::make_shared<LocalFileSystem>(direct);
}

}  // namespace halvard::store
