#include "ops/chaos/active_fault.hpp"

#include <spdlog/spdlog.h>

#include <csignal>

#include "base/error.hpp"
#include "storage/store/faults.hpp"

namespace halvard::chaos {
namespace {

/// A slowed process runs for a tenth of the time, and is never silent for long enough to look dead.
constexpr Duration kSlowRunning = 3ms;
constexpr Duration kSlowStopped = 27ms;
constexpr Duration kSlowSync = 300ms;

}  // namespace

ActiveFault::ActiveFault(Env& env, Kind kind, const std::vector<int>& pids,
                         std::filesystem::path disk)
    : env_(env), kind_(kind), disk_(std::move(disk)), process_handles_(pids) {
  if (strikes_disk(kind)) {
    store::inject_fault(disk_, {.delay = kind == Kind::kSlowDisk ? kSlowSync : Duration{},
                                .full = kind == Kind::kFullDisk,
                                .fail_sync = kind == Kind::kFailSync});
    reached_ = pids;
    return;
  }
  reached_ = process_handles_.signal(SIGSTOP);
  // Stopping all first means that no worker outlives its node, as on a machine that fails.
  if (kind == Kind::kKill) process_handles_.signal(SIGKILL);
  if (kind == Kind::kSlow) stutter(false);
}

ActiveFault::~ActiveFault() {
  if (!strikes_disk(kind_)) return;
  try {
    store::inject_fault(disk_, {});
  } catch (const Error& error) {
    // A process that has restarted has shed its fault already.
    spdlog::debug("{}", error.what());
  }
}

void ActiveFault::stutter(bool running) {
  process_handles_.signal(running ? SIGCONT : SIGSTOP);
  stuttering_ =
      env_.after(running ? kSlowRunning : kSlowStopped, [this, running] { stutter(!running); });
}

}  // namespace halvard::chaos
