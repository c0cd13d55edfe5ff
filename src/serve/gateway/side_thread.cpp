#include "serve/gateway/side_thread.hpp"

#include <sys/resource.h>
#include <unistd.h>

#include "model/instrument/names.hpp"

namespace halvard::gateway {
namespace {

constexpr int kBackgroundNiceness = 5;

}  // namespace

SideThread::SideThread(shell::RealEnv& home, const cluster::Cluster& cluster, Priority priority,
                       std::function<Handle(shell::RealEnv&)> set_up, std::string_view instrument)
    : env_(instrument.empty() ? home.address() : address_in(instrument, home.address()),
           cluster.network()),
      outward_(std::make_shared<CallbackQueue>(home, env_)),
      homeward_(std::make_shared<CallbackQueue>(env_, home)) {
  thread_ = std::thread([this, priority, set_up = std::move(set_up)] {
    const auto self = static_cast<id_t>(gettid());
    if (priority == Priority::kBackground) {
      setpriority(PRIO_PROCESS, self, getpriority(PRIO_PROCESS, self) + kBackgroundNiceness);
    }
    const Handle parts = set_up(env_);
    env_.run();
    running_.clear();
  });
}

SideThread::~SideThread() {
  env_.post([this] { env_.stop(); });
  thread_.join();
}

}  // namespace halvard::gateway
