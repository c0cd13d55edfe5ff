#include "chaos/strike.hpp"

#include <spdlog/spdlog.h>

#include <csignal>

#include "base/error.hpp"
#include "store/faults.hpp"

namespace halvard::chaos {
namespace {

/// A slowed process runs for a tenth of the time, and is never silent for long enough to look dead.
constexpr Duration kSlowRunning = 3ms;
constexpr Duration kSlowStopped = 27ms;
constexpr Duration kSlowSync = 300ms;

}  // namespace

Strike::Strike(Env& env, Kind kind, const std::vector<int>& pids, std::filesystem::path disk)
    : env_(env), kind_(kind), disk_(std::move(disk)), grip_(pids) {
  if (strikes_disk(kind)) {
    store::inject_fault(disk_, {.delay = kind == Kind::kSlowDisk ? kSlowSync : Duration{},
                                .full = kind == Kind::kFullDisk,
                                .fail_sync = kind == Kind::kFailSync});
    reached_ = pids;
    return;
  }
  reached_ = grip_.signal(SIGSTOP);
  // Stopping all first means that no worker outlives its node, as on a machine that fails.
  if (kind == Kind::kKill) grip_.signal(SIGKILL);
  if (kind == Kind::kSlow) stutter(false);
}

Strike::~Strike() {
  if (!strikes_disk(kind_)) return;
  try {
    store::inject_fault(disk_, {});
  } catch (const Error& error) {
    // A process that has restarted has shed its fault already.
    spdlog::debug("{}", error.what());
  }
}

void Strike::stutter(bool running) {
  grip_.signal(running ? SIGCONT : SIGSTOP);
  stuttering_ =
      env_.after(running ? kSlowRunning : kSlowStopped, [this, running] { stutter(!running); });
}

}  // namespace halvard::chaos
