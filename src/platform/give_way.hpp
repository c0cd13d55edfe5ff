#pragma once

#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace halvard::shell {

/// Gives this thread the lowest priority for cores and disks.
/// The threads that this one starts take after it.
inline void give_way() {
  constexpr int kNicest = 19;
  ::setpriority(PRIO_PROCESS, static_cast<id_t>(::gettid()), kNicest);

  // The values of ioprio_set(2). Some kernels' <linux/ioprio.h> is not valid C++.
  constexpr int kWhoProcess = 1;
  constexpr int kBestEffortClass = 2 << 13;
  constexpr int kLowestLevel = 7;
  ::syscall(SYS_ioprio_set, kWhoProcess, 0, kBestEffortClass | kLowestLevel);
}

}  // namespace halvard::shell
