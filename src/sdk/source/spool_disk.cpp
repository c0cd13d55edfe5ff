#include "sdk/source/spool_disk.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>
#include <random>
#include <thread>
#include <utility>

#include "base/error.hpp"
#include "base/parse_number.hpp"
#include "base/time.hpp"
#include "platform/files.hpp"
#include "sdk/source/aside_files.hpp"

namespace halvard::source {
namespace {

namespace fs = std::filesystem;

/// The life before may still be writing its last batches.
constexpr Duration kLockPatience = 2s;
constexpr size_t kSectorBytes = 512;

/// Dates a spool whose identity and records have no times. A copy has only its last write's.
int64_t made_ns(const fs::path& path) {
  struct statx facts {};
  if (statx(AT_FDCWD, path.c_str(), 0, STATX_BTIME | STATX_MTIME, &facts) != 0) return 0;
  const auto ns = [](const statx_timestamp& time) {
    return Duration(std::chrono::seconds(time.tv_sec)).count() + time.tv_nsec;
  };
  const bool born = (facts.stx_mask & STATX_BTIME) != 0;
  return std::min(ns(facts.stx_mtime), born ? ns(facts.stx_btime) : INT64_MAX);
}

/// Empty if the system does not tell.
std::string this_boot() {
  std::string id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> id;
  return id;
}

class SpoolDirectory final : public SpoolDisk {
 public:
  SpoolDirectory(fs::path directory, const std::string& source) : directory_(std::move(directory)) {
    fs::create_directories(directory_);
    shell::sync_path(directory_ / "..");
    lock_ = open_file(directory_, O_RDONLY | O_DIRECTORY);
    const Instant give_up_at = std::chrono::steady_clock::now() + kLockPatience;
    while (flock(lock_.get(), LOCK_EX | LOCK_NB) != 0) {
      if (std::chrono::steady_clock::now() > give_up_at) throw Error("another source is using it");
      std::this_thread::sleep_for(10ms);
    }
    for (const fs::directory_entry& entry : fs::directory_iterator(directory_)) {
      const auto number = parse_number<uint64_t>(entry.path().stem().string());
      if (number && entry.path() == path_of(*number)) found_.segments[*number] = entry.file_size();
    }
    SpoolIdentity& identity = found_.identity;
    if (fs::exists(directory_ / "identity")) {
      identity = read_spool_identity(Bytes::copy_of(shell::read_file(directory_ / "identity")));
    } else if (!found_.segments.empty()) {
      throw Error("it has batches, but its file 'identity' is missing");
    } else {
      std::random_device random;
      identity = {.id = std::uniform_int_distribution<uint64_t>(1)(random), .source = source};
    }
    if (identity.source != source) throw Error("it belongs to {}", identity.source);
    if (identity.empty_ns == 0 && !found_.segments.empty()) {
      identity.empty_ns = made_ns(path_of(found_.segments.begin()->first));
    }
    const std::string boot = this_boot();
    if (std::exchange(identity.boot, boot) != boot || boot.empty())
      identity.clock_offset_ns.reset();
    ++identity.life;
    save(identity);
  }

  const Contents& at_opening() const override { return found_; }

  void save(const SpoolIdentity& identity) override {
    const fs::path path = directory_ / "identity";
    const Bytes bytes = Bytes::join(spool_frame(encode(identity), 0));
    try {
      shell::write_private_file(path, bytes.text());
    } catch (const Error&) {
      // A spool on a full disk must still open, or it could never be emptied. One sector is
      // written whole or not at all, and what follows the frame is ignored.
      const shell::Descriptor file(open(path.c_str(), O_WRONLY | O_CLOEXEC));
      if (!file || bytes.size() > kSectorBytes ||
          transfer(pwrite, file, bytes.data(), bytes.size(), 0) != std::ssize(bytes.span()) ||
          fdatasync(file.get()) != 0) {
        throw;
      }
    }
  }

  void write(uint64_t segment, uint64_t offset, const Rope& parts) override {
    const shell::Descriptor file = open_file(path_of(segment), O_WRONLY | O_CREAT);
    const Bytes bytes = Bytes::join(parts);
    if (transfer(pwrite, file, bytes.data(), bytes.size(), offset) != std::ssize(bytes.span()) ||
        fdatasync(file.get()) != 0) {
      const std::string cause = shell::last_error();
      std::ignore = ftruncate(file.get(), static_cast<off_t>(offset));
      throw Error("cannot write {}: {}", path_of(segment).string(), cause);
    }
    if (offset == 0) shell::sync_path(directory_);
  }

  Bytes read(uint64_t segment, uint64_t offset, uint64_t size) override {
    if (access(path_of(segment).c_str(), F_OK) != 0 && errno == ENOENT) return {};
    std::vector<uint8_t> bytes(size);
    const ssize_t got =
        transfer(pread, open_file(path_of(segment), O_RDONLY), bytes.data(), size, offset);
    if (got < 0) throw Error("cannot read {}: {}", path_of(segment).string(), shell::last_error());
    bytes.resize(static_cast<size_t>(got));
    return Bytes(std::move(bytes));
  }

  void remove(uint64_t segment) override {
    // One that stays is passed over, and removed, by the next life.
    unlink(path_of(segment).c_str());
  }

  void set_aside(const std::vector<AsideRecord>& records, uint64_t limit) override {
    AsideFiles(directory_, found_.identity.id).add(records, limit);
  }

 private:
  fs::path path_of(uint64_t segment) const {
    return directory_ / fmt::format("{:012}.spool", segment);
  }

  static shell::Descriptor open_file(const fs::path& path, int flags) {
    shell::Descriptor file(open(path.c_str(), flags | O_CLOEXEC, 0600));
    if (!file) throw Error("cannot open {}: {}", path.string(), shell::last_error());
    return file;
  }

  /// Repeats `pread` or `pwrite` until all is done or the file ends. Negative on failure.
  static ssize_t transfer(auto call, const shell::Descriptor& file, auto* data, size_t size,
                          uint64_t offset) {
    size_t done = 0;
    while (done < size) {
      const ssize_t step =
          call(file.get(), data + done, size - done, static_cast<off_t>(offset + done));
      if (step < 0 && errno != EINTR) return step;
      if (step == 0) break;
      if (step > 0) done += static_cast<size_t>(step);
    }
    return static_cast<ssize_t>(done);
  }

  fs::path directory_;
  shell::Descriptor lock_;
  Contents found_;
};

}  // namespace

std::shared_ptr<SpoolDisk> open_spool_directory(const fs::path& directory,
                                                const std::string& source) {
  try {
    return std::make_shared<SpoolDirectory>(directory, source);
  } catch (const std::runtime_error& error) {
    throw Error("{} cannot spool to {}: {}", source, directory.string(), error.what());
  }
}

}  // namespace halvard::source
