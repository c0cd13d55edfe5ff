#pragma once

#include <span>
#include <vector>

namespace halvard::chaos {

/// A hold on some processes, which never reaches another that gets the same id later.
/// They are woken when it ends, and also if this process is killed first.
class ProcessHandles {
 public:
  /// Leaves out those that are gone. Throws `Error` if the system refuses.
  explicit ProcessHandles(std::span<const int> pids);
  ~ProcessHandles();
  ProcessHandles(const ProcessHandles&) = delete;
  ProcessHandles& operator=(const ProcessHandles&) = delete;

  /// Returns the ids of those that it reached.
  std::vector<int> signal(int number) const;

 private:
  struct Held {
    int pid = 0;
    int handle = -1;
  };

  [[noreturn]] void wake_when_closed(int pipe) const;

  std::vector<Held> held_;
  /// A child that does the waking, once the pipe to it closes.
  int waker_ = 0;
  int pipe_ = -1;
};

}  // namespace halvard::chaos
