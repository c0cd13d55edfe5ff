#pragma once

#include <map>
#include <memory>
#include <thread>

#include "cluster/cluster.hpp"
#include "gateway/question.hpp"
#include "shell/real_env.hpp"

namespace halvard::gateway {

class Studio;

/// Runs an instrument's `Studio` on a thread of its own, with its own links to the log.
/// It is used, and calls back, on the thread of `home`.
class StudioThread {
 public:
  StudioThread(shell::RealEnv& home, const cluster::Cluster& cluster, const Instrument& instrument,
               std::function<void(Standing)> on_standing);
  ~StudioThread();
  StudioThread(const StudioThread&) = delete;
  StudioThread& operator=(const StudioThread&) = delete;

  /// As `Ask`. The handle must go before this object does.
  std::shared_ptr<void> ask(Question question, std::function<void(Answer)> done);

 private:
  /// What the other thread's news is delivered to, for as long as this object lives.
  struct Inbox {
    std::function<void(Standing)> on_standing;
    std::map<QuestionId, std::function<void(Answer)>> waiting;
  };

  void run(const log::Roster& roster, const Instrument& instrument, size_t window_bytes,
           const std::weak_ptr<Inbox>& inbox);

  shell::RealEnv& home_;
  std::shared_ptr<Inbox> inbox_;
  QuestionId last_id_ = 0;
  shell::RealEnv env_;
  /// Only for the other thread.
  Studio* studio_ = nullptr;
  std::thread thread_;
};

}  // namespace halvard::gateway
