#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "ops/chaos/plan.hpp"
#include "ops/chaos/process_handles.hpp"
#include "runtime/env.hpp"

namespace halvard::chaos {

/// One fault, in force from its construction to its destruction.
class ActiveFault {
 public:
  /// `disk` is the data directory of the first process. Throws `Error` if it cannot be done.
  ActiveFault(Env& env, Kind kind, const std::vector<int>& pids, std::filesystem::path disk);
  ~ActiveFault();
  ActiveFault(const ActiveFault&) = delete;
  ActiveFault& operator=(const ActiveFault&) = delete;

  /// The processes that it reached. If there are none, the fault did not fire.
  const std::vector<int>& pids() const { return reached_; }

 private:
  void stutter(bool running);

  Env& env_;
  Kind kind_;
  std::filesystem::path disk_;
  ProcessHandles process_handles_;
  std::vector<int> reached_;
  Pending stuttering_;
};

}  // namespace halvard::chaos
