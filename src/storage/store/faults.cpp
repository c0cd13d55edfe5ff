#include "storage/store/faults.hpp"

#include <cstdlib>
#include <fstream>
#include <system_error>
#include <thread>

#include "base/error.hpp"
#include "storage/store/wrapped_file_system.hpp"

namespace halvard::store {
namespace {

/// It exists while the directory's owner obeys, and holds the fault as three numbers.
constexpr const char* kFaultFile = "injected-fault";

[[noreturn]] void fail(std::errc cause) {
  throw std::system_error(std::make_error_code(cause), "injected fault");
}

class FaultyFile : public WrappedFile {
 public:
  FaultyFile(std::unique_ptr<File> inner, std::function<DiskFault()> fault)
      : WrappedFile(std::move(inner)), fault_(std::move(fault)) {}

  void write(uint64_t position, std::span<const uint8_t> blocks) override {
    if (fault_().full && position + blocks.size() > size()) fail(std::errc::no_space_on_device);
    WrappedFile::write(position, blocks);
  }

  void sync() override {
    const DiskFault fault = fault_();
    std::this_thread::sleep_for(fault.delay);
    if (fault.fail_sync) fail(std::errc::io_error);
    WrappedFile::sync();
  }

  void reserve(uint64_t bytes) override {
    if (fault_().full && bytes > size()) fail(std::errc::no_space_on_device);
    WrappedFile::reserve(bytes);
  }

 private:
  std::function<DiskFault()> fault_;
};

class FaultyFileSystem : public WrappedFileSystem {
 public:
  FaultyFileSystem(std::shared_ptr<FileSystem> inner, std::function<DiskFault()> fault)
      : WrappedFileSystem(std::move(inner)), fault_(std::move(fault)) {}

  std::unique_ptr<File> open(const Path& path, Mode mode) override {
    return std::make_unique<FaultyFile>(WrappedFileSystem::open(path, mode), fault_);
  }

  uint64_t free_bytes(const Path& directory) override {
    return fault_().full ? 0 : WrappedFileSystem::free_bytes(directory);
  }

 private:
  std::function<DiskFault()> fault_;
};

DiskFault read_fault(const Path& path) {
  DiskFault fault;
  int64_t delay_ns = 0;
  std::ifstream(path) >> delay_ns >> fault.full >> fault.fail_sync;
  fault.delay = Duration(delay_ns);
  return fault;
}

void write_fault(const Path& path, const DiskFault& fault) {
  const Path draft = Path(path) += ".new";
  std::ofstream file(draft);
  file << fault.delay.count() << ' ' << fault.full << ' ' << fault.fail_sync << std::flush;
  if (!file) throw Error("cannot write {}", draft.string());
  std::filesystem::rename(draft, path);
}

}  // namespace

std::shared_ptr<FileSystem> with_faults(std::shared_ptr<FileSystem> inner,
                                        std::function<DiskFault()> fault) {
  return std::make_shared<FaultyFileSystem>(std::move(inner), std::move(fault));
}

std::shared_ptr<FileSystem> file_system_for(const Path& directory) {
  std::shared_ptr<FileSystem> local = local_file_system();
  const Path path = directory / kFaultFile;
  const char* value = std::getenv(kFaultSwitch);  // NOLINT(concurrency-mt-unsafe): none sets it
  if (value == nullptr || std::string_view(value) != "1") {
    local->remove(path);
    return local;
  }
  local->make_directory(directory);
  write_fault(path, {});
  return with_faults(local, [path] { return read_fault(path); });
}

void inject_fault(const Path& directory, const DiskFault& fault) {
  const Path path = directory / kFaultFile;
  if (!std::filesystem::exists(path)) {
    throw Error("{} takes no disk faults: start the cluster with {}=1", directory.string(),
                kFaultSwitch);
  }
  write_fault(path, fault);
}

}  // namespace halvard::store
