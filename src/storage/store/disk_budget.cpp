#include "storage/store/disk_budget.hpp"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>

namespace halvard::store {
namespace {

/// So few bytes under way delay nothing, and their many small requests would queue for slots.
constexpr size_t kFreeBytes = size_t{32} << 10;

Duration since_boot() {
  return std::chrono::steady_clock::now().time_since_epoch();
}

/// A process with another clock may have written the stamp, so it may lie ahead.
Duration age_of(int64_t stamp_ns) {
  return stamp_ns <= 0 ? Duration::max() : std::chrono::abs(since_boot() - Duration(stamp_ns));
}

// The standard's own waiting has no time limit, and works only within a process.
void await_change(std::atomic<uint32_t>& word, uint32_t seen, Duration limit) {
  const timespec time{.tv_sec = limit / 1s, .tv_nsec = (limit % 1s).count()};
  ::syscall(SYS_futex, &word, FUTEX_WAIT, seen, &time);
}

void wake_one(std::atomic<uint32_t>& word) {
  ::syscall(SYS_futex, &word, FUTEX_WAKE, 1);
}

}  // namespace

/// A thread's place among the steps under way. Another may take it, which shows at the next step.
class DiskBudget::Slot {
 public:
  explicit Slot(const DiskBudget& budget)
      : shared_(budget.shared_), lease_(budget.times_.patience) {}
  Slot(const Slot&) = delete;
  Slot& operator=(const Slot&) = delete;
  ~Slot() {
    if (held_ == nullptr || !held_->compare_exchange_strong(stamp_ns_, 0)) return;
    ++shared_.returns;
    wake_one(shared_.returns);
  }

  /// If none comes free within `patience`, it takes the one that has been held longest.
  void take(Duration patience) {
    if (held_ != nullptr && claim(*held_, stamp_ns_)) return;
    for (const Duration end = since_boot() + patience;;) {
      const uint32_t returns = shared_.returns;
      std::atomic<int64_t>& oldest = *std::ranges::max_element(
          shared_.slots, {}, [](const std::atomic<int64_t>& slot) { return age_of(slot); });
      const int64_t found_ns = oldest;
      const Duration wait = std::min(end - since_boot(), lease_ - age_of(found_ns));
      if (wait > 0s) {
        await_change(shared_.returns, returns, wait);
      } else if (claim(oldest, found_ns)) {
        return;
      }
    }
  }

 private:
  bool claim(std::atomic<int64_t>& slot, int64_t found_ns) {
    held_ = &slot;
    stamp_ns_ = since_boot().count();
    return slot.compare_exchange_strong(found_ns, stamp_ns_);
  }

  Shared& shared_;
  Duration lease_;
  std::atomic<int64_t>* held_ = nullptr;
  int64_t stamp_ns_ = 0;
};

void DiskBudget::note_live_write() const {
  shared_.live_ns.store(since_boot().count(), std::memory_order_relaxed);
}

bool DiskBudget::has_live_writes() const {
  return age_of(shared_.live_ns) < times_.live_for;
}

void DiskBudget::transfer(Standing standing, size_t bytes, const Step& step) const {
  if (standing == Standing::kLive) note_live_write();
  const bool is_spare = standing == Standing::kSpare;
  bool in_steps = standing != Standing::kLive && bytes > kFreeBytes && has_live_writes();
  Slot slot(*this);
  for (size_t begin = 0; begin < bytes;) {
    if (in_steps) slot.take(is_spare ? times_.patience : 0s);
    const size_t size = in_steps ? std::min(bytes - begin, kStepBytes) : bytes - begin;
    const Duration began = since_boot();
    if (!step(begin, size)) return;
    begin += size;
    in_steps = is_spare || since_boot() - began < times_.crowded_step;
  }
}

}  // namespace halvard::store
