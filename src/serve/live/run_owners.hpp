#pragma once

#include <map>

#include "runtime/env.hpp"
#include "serve/api/question.hpp"

namespace halvard::gateway {

/// Whose the runs are that frames and states name, for the thread that serves viewers. It asks the
/// query engine, and asks again about a run that may be opened or closed.
class RunOwners {
 public:
  /// `on_news` says that it is worth asking again.
  RunOwners(Env& env, Ask ask, std::function<void()> on_news)
      : env_(env), ask_(std::move(ask)), on_news_(std::move(on_news)) {}

  /// So that a run's own viewers wait for nothing.
  void note(const RunPlan& plan);
  /// Null while it is being found out. It lasts until the next call.
  const RunOwner* find(const Scope& scope, RunId run);
  /// As `Scope::sees`. Nothing while it is being found out.
  std::optional<bool> sees(const Scope& scope, RunId run);
  /// Calls `attempt` now and after each news, until it returns true or the handle is dropped.
  std::shared_ptr<void> until(std::function<bool()> attempt);

 private:
  struct Known {
    std::optional<RunOwner> owner;
    /// When it was last told whether the run is open.
    std::optional<Instant> told_at;
    std::shared_ptr<void> asking;
    Pending resting;
  };

  Known& known(RunId run);
  void take(Known& known, const Answer& answer);
  void tell();

  Env& env_;
  Ask ask_;
  std::function<void()> on_news_;
  std::map<RunId, Known> known_;
  std::map<uint64_t, std::function<bool()>> attempts_;
  uint64_t attempts_begun_ = 0;
  Pending telling_;
};

}  // namespace halvard::gateway
