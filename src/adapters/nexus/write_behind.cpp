#include "adapters/nexus/write_behind.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <thread>

#include "base/error.hpp"
#include "storage/store/host_budgets.hpp"

namespace halvard::nexus {
namespace {

constexpr int64_t kStepBytes = int64_t{1} << 20;
constexpr int64_t kMostUnsentBytes = int64_t{64} << 20;
/// So much of its end stays in the page cache.
constexpr int64_t kCachedBytes = int64_t{64} << 20;
constexpr std::chrono::milliseconds kRest{2};

}  // namespace

WriteBehind::WriteBehind(const std::filesystem::path& file)
    : path_(file), file_(::open(file.c_str(), O_RDONLY | O_CLOEXEC)) {
  if (!file_) throw Error("cannot open {}: {}", path_.string(), shell::last_error());
  following_ = std::async(std::launch::async, &WriteBehind::follow, this);
}

int64_t WriteBehind::size() const {
  struct stat status {};
  if (::fstat(file_.get(), &status) != 0)
    throw Error("cannot write {}: {}", path_.string(), shell::last_error());
  return status.st_size;
}

void WriteBehind::follow() {
  const store::FileBudget budget(file_.get());
  for (State state = state_; state != State::kAbandoned; state = state_) {
    const int64_t at = sent_bytes_;
    if (size() < at + kStepBytes) {
      if (state == State::kWhole) return;
      std::this_thread::sleep_for(kRest);
      continue;
    }
    budget.transfer(kStepBytes, [&](size_t begin, size_t bytes) {
      // A failure that this call is told of would not be told again to the sync.
      if (::sync_file_range(file_.get(), at + static_cast<int64_t>(begin),
                            static_cast<int64_t>(bytes), SYNC_FILE_RANGE_WRITE_AND_WAIT) != 0 &&
          errno != ENOSYS) {
        throw Error("cannot write {}: {}", path_.string(), shell::last_error());
      }
      return true;
    });
    if (at >= kCachedBytes)
      ::posix_fadvise(file_.get(), at - kCachedBytes, kStepBytes, POSIX_FADV_DONTNEED);
    sent_bytes_ = at + kStepBytes;
  }
}

void WriteBehind::keep_up() {
  while (size() - sent_bytes_ > kMostUnsentBytes) {
    // It ends early only by throwing.
    if (following_.wait_for(kRest) == std::future_status::ready) following_.get();
  }
}

void WriteBehind::finish() {
  state_ = State::kWhole;
  following_.get();
  if (::fsync(file_.get()) != 0)
    throw Error("cannot sync {}: {}", path_.string(), shell::last_error());
}

}  // namespace halvard::nexus
