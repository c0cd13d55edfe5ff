#include "storage/store/host_budgets.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <utility>

#include "base/bytes.hpp"

namespace halvard::store {
namespace {

/// All of a user's budgets on a machine lie in one file in memory, each at a place that its host
/// and disk give. So nobody makes, owns or removes one. Two that meet only share their slots.
constexpr uint64_t kBudgetCells = 16384;
constexpr uint64_t kCellBytes = 64;
static_assert(sizeof(DiskBudget::Shared) <= kCellBytes);

/// Null if it cannot be had. It stays mapped.
uint8_t* map_budget_page(off_t position, off_t size) {
  // Passing this limit would end the process.
  if (rlimit limit{}; ::getrlimit(RLIMIT_FSIZE, &limit) == 0 &&
                      limit.rlim_cur < static_cast<rlim_t>(position + size)) {
    return nullptr;
  }
  const int file =
      ::shm_open(fmt::format("/halvard-budgets-{}", ::geteuid()).c_str(), O_RDWR | O_CREAT, 0600);
  if (file < 0) return nullptr;
  struct stat facts {};
  // Another user could shorten it, and to touch a page that has no memory ends the process.
  const bool is_safe = ::fstat(file, &facts) == 0 && facts.st_uid == ::geteuid() &&
                       ::fallocate(file, 0, position, size) == 0;
  void* const page = is_safe ? ::mmap(nullptr, static_cast<size_t>(size), PROT_READ | PROT_WRITE,
                                      MAP_SHARED, file, position)
                             : MAP_FAILED;
  ::close(file);
  return page == MAP_FAILED ? nullptr : static_cast<uint8_t*>(page);
}

struct Membership {
  std::mutex mutex;
  HostMember member;
  /// By cell.
  std::map<uint64_t, DiskBudget> budgets;
  std::deque<DiskBudget::Shared> unshared;
  /// It stands for the cores, and has the live writes of all the host's disks.
  const DiskBudget* whole_host = nullptr;

  const DiskBudget* budget_of(dev_t device) {
    const uint64_t cell =
        checksum(Bytes::copy_of(member.data.string()).span(), device) % kBudgetCells;
    if (const auto known = budgets.find(cell); known != budgets.end()) return &known->second;
    const auto position = static_cast<off_t>(cell * kCellBytes);
    const off_t page_bytes = ::sysconf(_SC_PAGESIZE);
    uint8_t* const page = map_budget_page(position - position % page_bytes, page_bytes);
    if (page == nullptr && unshared.empty())
      spdlog::warn("cannot use /dev/shm, so exports and reductions may delay frames");
    void* const memory = page == nullptr ? static_cast<void*>(&unshared.emplace_back())
                                         : page + position % page_bytes;
    return &budgets.try_emplace(cell, *static_cast<DiskBudget::Shared*>(memory)).first->second;
  }
};

struct Cores {
  std::mutex mutex;
  const DiskBudget* host = nullptr;
  size_t spare = SIZE_MAX;
  size_t busy = 0;
  std::deque<std::condition_variable*> waiting;

  bool has_room() const { return busy < spare || host == nullptr || !host->has_live_writes(); }
  void wake_next() const {
    if (!waiting.empty() && has_room()) waiting.front()->notify_one();
  }
};

// These outlive `main`, as the threads that use them may.
Membership& membership() {
  static auto* const own = new Membership;  // NOLINT(*-owning-memory)
  return *own;
}

Cores& spare_cores() {
  static auto* const own = new Cores;  // NOLINT(*-owning-memory)
  return *own;
}

thread_local std::optional<Standing> threads_standing;

}  // namespace

void join_host(HostMember member) {
  std::error_code missing;
  member.data = std::filesystem::canonical(member.data, missing);
  Membership& own = membership();
  Cores& cores = spare_cores();
  const std::scoped_lock lock(own.mutex, cores.mutex);
  own.member = std::move(member);
  own.whole_host = own.member.data.empty() ? nullptr : own.budget_of(0);
  cores.host = own.whole_host;
  cores.spare = own.member.spare_cores;
}

FileBudget::FileBudget(int descriptor) {
  struct stat file {};
  if (::fstat(descriptor, &file) != 0) return;
  struct statfs disk {};
  // Only file systems without a device of their own may be in memory.
  const bool in_memory =
      major(file.st_dev) == 0 && ::fstatfs(descriptor, &disk) == 0 && disk.f_type == TMPFS_MAGIC;
  Membership& own = membership();
  const std::scoped_lock lock(own.mutex);
  host_ = own.whole_host;
  usual_ = own.member.standing;
  if (host_ != nullptr && !in_memory) disk_ = own.budget_of(file.st_dev);
}

void FileBudget::transfer(size_t bytes, const DiskBudget::Step& step) const {
  const Standing standing = threads_standing.value_or(usual_);
  if (host_ != nullptr && standing == Standing::kLive) host_->note_live_write();
  if (disk_ != nullptr) return disk_->transfer(standing, bytes, step);
  step(0, bytes);
}

StandingScope::StandingScope(Standing standing)
    : before_(std::exchange(threads_standing, standing)) {}

StandingScope::~StandingScope() {
  threads_standing = before_;
}

SpareWork::SpareWork() {
  Cores& cores = spare_cores();
  std::condition_variable turn;
  std::unique_lock lock(cores.mutex);
  cores.waiting.push_back(&turn);
  turn.wait(lock, [&] { return cores.waiting.front() == &turn && cores.has_room(); });
  cores.waiting.pop_front();
  ++cores.busy;
  cores.wake_next();
}

SpareWork::~SpareWork() {
  Cores& cores = spare_cores();
  const std::scoped_lock lock(cores.mutex);
  --cores.busy;
  cores.wake_next();
}

}  // namespace halvard::store
