#include "gateway/studio_thread.hpp"

#include <sys/resource.h>
#include <unistd.h>

#include "gateway/studio.hpp"

namespace halvard::gateway {
namespace {

/// For recent windows: of all instruments together, and the least and most for one.
constexpr size_t kWindowBytes = size_t{2} << 30;
constexpr size_t kLeastWindowBytes = size_t{64} << 20;
constexpr size_t kMostWindowBytes = size_t{768} << 20;

}  // namespace

StudioThread::StudioThread(shell::RealEnv& home, const cluster::Cluster& cluster,
                           const Instrument& instrument, std::function<void(Standing)> on_standing)
    : home_(home),
      inbox_(std::make_shared<Inbox>(Inbox{.on_standing = std::move(on_standing)})),
      env_(home.address(), cluster.network()) {
  const size_t window_bytes = std::clamp(kWindowBytes / cluster.facility.instruments.size(),
                                         kLeastWindowBytes, kMostWindowBytes);
  thread_ = std::thread(&StudioThread::run, this, cluster.facility.roster(), std::cref(instrument),
                        window_bytes, std::weak_ptr(inbox_));
}

StudioThread::~StudioThread() {
  env_.post([this] { env_.stop(); });
  thread_.join();
}

void StudioThread::run(const log::Roster& roster, const Instrument& instrument, size_t window_bytes,
                       const std::weak_ptr<Inbox>& inbox) {
  // On a busy machine, pictures give way to the path that makes the frames.
  const auto thread = static_cast<id_t>(gettid());
  setpriority(PRIO_PROCESS, thread, getpriority(PRIO_PROCESS, thread) + 5);

  const auto on_answer = [this, inbox](QuestionId id, Answer answer) {
    home_.post([inbox, id, answer = std::move(answer)] {
      const auto alive = inbox.lock();
      if (!alive) return;
      if (const auto waiting = alive->waiting.extract(id)) waiting.mapped()(answer);
    });
  };
  const auto on_standing = [this, inbox](Standing standing) {
    home_.post([inbox, standing = std::move(standing)]() mutable {
      if (const auto alive = inbox.lock()) alive->on_standing(std::move(standing));
    });
  };
  const auto log = log::make_client(env_, roster);
  const auto blobs = blobs::make_client(env_, roster.logs);
  Studio studio(env_, *log, *blobs, instrument, window_bytes, {on_answer, on_standing});
  studio_ = &studio;
  env_.run();
  studio_ = nullptr;
}

std::shared_ptr<void> StudioThread::ask(Question question, std::function<void(Answer)> done) {
  const QuestionId id = ++last_id_;
  inbox_->waiting.emplace(id, std::move(done));
  env_.post([this, id, question = std::move(question)]() mutable {
    studio_->ask(id, std::move(question));
  });
  return {this, [this, id](void* /*self*/) {
            if (inbox_->waiting.erase(id) != 0) env_.post([this, id] { studio_->withdraw(id); });
          }};
}

}  // namespace halvard::gateway
