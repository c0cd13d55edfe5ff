#include "gateway/side_thread.hpp"

#include <sys/resource.h>
#include <unistd.h>

namespace halvard::gateway {
namespace {

/// On a busy machine, pictures give way to the path that makes the frames.
constexpr int kNiceness = 5;

}  // namespace

SideThread::SideThread(shell::RealEnv& home, const cluster::Cluster& cluster,
                       std::function<Handle(shell::RealEnv&)> set_up)
    : env_(home.address(), cluster.network()),
      outward_(std::make_shared<Courier>(home, env_)),
      homeward_(std::make_shared<Courier>(env_, home)) {
  thread_ = std::thread([this, set_up = std::move(set_up)] {
    const auto self = static_cast<id_t>(gettid());
    setpriority(PRIO_PROCESS, self, getpriority(PRIO_PROCESS, self) + kNiceness);
    const Handle resident = set_up(env_);
    env_.run();
    running_.clear();
  });
}

SideThread::~SideThread() {
  env_.post([this] { env_.stop(); });
  thread_.join();
}

SideThread::Handle SideThread::begin(Handle owned, std::function<Handle()> start) {
  const uint64_t id = ++calls_;
  outward_->send([this, id, start = std::move(start)] { running_[id] = start(); });
  return {this, [this, id, owned = std::move(owned)](void* /*self*/) mutable {
            owned.reset();
            outward_->send([this, id] { running_.erase(id); });
          }};
}

}  // namespace halvard::gateway
