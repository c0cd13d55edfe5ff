#include "ops/supervisor/spawn.hpp"

#include <fcntl.h>
#include <spawn.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <set>
#include <thread>

#include "base/error.hpp"
#include "cluster/access/presence.hpp"

namespace halvard::cluster {
namespace {

namespace fs = std::filesystem;

/// A process that is stuck in the kernel cannot be ended, and is not waited for for ever.
constexpr Duration kEndingLimit = 30s;

std::vector<char*> pointers_to(std::vector<std::string>& words) {
  std::vector<char*> pointers;
  pointers.reserve(words.size() + 1);
  for (std::string& word : words) pointers.push_back(word.data());
  pointers.push_back(nullptr);
  return pointers;
}

}  // namespace

const fs::path& own_program() {
  static const fs::path kPath = fs::read_symlink("/proc/self/exe");
  return kPath;
}

int spawn(const fs::path& program, std::vector<std::string> arguments, const fs::path& log,
          int input, int output) {
  arguments.insert(arguments.begin(), program);
  posix_spawn_file_actions_t actions{};
  ::posix_spawn_file_actions_init(&actions);
  ::posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  if (!log.empty()) {
    ::posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, log.c_str(),
                                       O_WRONLY | O_CREAT | O_APPEND, 0600);
    ::posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  }
  if (input >= 0) ::posix_spawn_file_actions_adddup2(&actions, input, STDIN_FILENO);
  if (output >= 0) ::posix_spawn_file_actions_adddup2(&actions, output, STDOUT_FILENO);
  ::posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  pid_t pid = 0;
  errno = ::posix_spawn(&pid, program.c_str(), &actions, nullptr, pointers_to(arguments).data(),
                        environ);
  const std::string failure = errno == 0 ? "" : shell::last_error();
  ::posix_spawn_file_actions_destroy(&actions);
  if (!failure.empty()) throw Error("cannot run {}: {}", program.string(), failure);
  return pid;
}

void become(std::vector<std::string> command) {
  ::execvp(command.front().c_str(), pointers_to(command).data());
  throw Error("cannot run {}: {}", command.front(), shell::last_error());
}

void unset_variables(std::string_view prefix) {
  std::vector<std::string> names;
  for (char** each = environ; *each != nullptr; ++each) {
    const std::string_view entry = *each;
    if (entry.starts_with(prefix)) names.emplace_back(entry.substr(0, entry.find('=')));
  }
  for (const std::string& name : names) ::unsetenv(name.c_str());  // NOLINT(concurrency-mt-unsafe)
}

void ask_to_end(int pid) {
  ::kill(pid, SIGTERM);
  ::kill(pid, SIGCONT);
}

bool reap_children() {
  for (int status = 0;;) {
    const pid_t pid = ::waitpid(-1, &status, WNOHANG);
    if (pid <= 0) return pid == 0;
    if (!WIFSIGNALED(status)) continue;
    const int signal = WTERMSIG(status);
    if (signal != SIGTERM && signal != SIGINT && signal != SIGKILL) {
      spdlog::error("pid {} crashed: {}", pid, ::sigdescr_np(signal));
    }
  }
}

void end_everything(const fs::path& run) {
  const Instant started = std::chrono::steady_clock::now();
  std::set<int> asked;
  for (bool any = true; any; std::this_thread::sleep_for(20ms)) {
    const Duration waited = std::chrono::steady_clock::now() - started;
    // One that has only just been started is not present yet, and is ended once it is.
    const bool marked = any_marked_is_alive(run);
    any = reap_children() || marked;
    for (const Address& address : claimed_addresses(run)) {
      const std::optional<Presence> presence = find_presence(run, address);
      if (!presence || address == kUpPresence) continue;
      if (waited > kEndingLimit) throw Error("{} (pid {}) does not end", address, presence->pid);
      any = true;
      // etcd would wait for seconds to hand its lead to members that are ending as well.
      if (waited > kEndingGrace || address.starts_with("etcd-")) {
        ::kill(presence->pid, SIGKILL);
      } else if (asked.insert(presence->pid).second) {
        ask_to_end(presence->pid);
      }
    }
    if (waited <= kEndingLimit) continue;
    if (marked) throw Error("a process that was started in {} does not end", run.string());
    return;
  }
}

}  // namespace halvard::cluster
