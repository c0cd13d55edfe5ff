#include "ops/chaos/process_handles.hpp"

#include <fcntl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <csignal>
#include <cstring>

#include "base/error.hpp"

namespace halvard::chaos {
namespace {

bool send(int handle, int number) {
  return syscall(SYS_pidfd_send_signal, handle, number, nullptr, 0) == 0;
}

}  // namespace

ProcessHandles::ProcessHandles(std::span<const int> pids) {
  for (const int pid : pids) {
    const auto handle = static_cast<int>(syscall(SYS_pidfd_open, pid, 0));
    if (handle >= 0 && send(handle, 0)) {
      held_.push_back({pid, handle});
    } else if (errno != ESRCH) {
      throw Error("cannot signal process {}: {}", pid, std::strerror(errno));
    }
  }
  std::array<int, 2> ends{};
  waker_ = pipe2(ends.data(), O_CLOEXEC) == 0 ? fork() : -1;
  if (waker_ < 0) throw Error("cannot start a process: {}", std::strerror(errno));
  if (waker_ == 0) {
    close(ends[1]);
    wake_when_closed(ends[0]);
  }
  // A signal to this program's whole group must not take the waker along.
  setpgid(waker_, waker_);
  close(ends[0]);
  pipe_ = ends[1];
}

ProcessHandles::~ProcessHandles() {
  signal(SIGCONT);
  kill(waker_, SIGKILL);
  while (waitpid(waker_, nullptr, 0) < 0 && errno == EINTR) {
  }
  close(pipe_);
  for (const Held& process : held_) close(process.handle);
}

std::vector<int> ProcessHandles::signal(int number) const {
  std::vector<int> reached;
  for (const Held& process : held_) {
    if (send(process.handle, number)) reached.push_back(process.pid);
  }
  return reached;
}

// It runs after a fork in a program with threads, so it makes nothing but system calls.
void ProcessHandles::wake_when_closed(int pipe) const {
  sigset_t all;
  sigfillset(&all);
  sigprocmask(SIG_BLOCK, &all, nullptr);
  char nothing = 0;
  while (read(pipe, &nothing, 1) > 0) {
  }
  for (const Held& process : held_) send(process.handle, SIGCONT);
  _exit(0);
}

}  // namespace halvard::chaos
