#include "ops/roles/after_export.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <mutex>
#include <thread>

#include "ops/roles/file_checks.hpp"
#include "platform/files.hpp"
#include "serve/api/describe.hpp"
#include "serve/api/late_part.hpp"
#include "serve/api/results.hpp"

namespace halvard::cluster {
namespace {

using Ending = exports::HandOvers::Ending;

constexpr size_t kKeptOutputBytes = 300;
constexpr int kCommandLookMs = 20;

std::string input_for(const Instrument& instrument, const catalogue::Record& record,
                      const exports::FileToHand& next) {
  const RunSummary& run = record.summary.value();
  const Pulse end = run.plan.end.value_or(run.plan.begin);
  gateway::Json json = gateway::describe(instrument, run, end);
  gateway::describe_late(instrument, run, record.late, json);
  json["results"] = gateway::describe(record.results, RunReach(run, end), instrument.pulse_hz);
  for (const auto& [name, text] : record.notes) {
    if (auto note = gateway::Json::parse(text, nullptr, false); note.is_object())
      json[name] = std::move(note);
  }
  json["instrument"] = instrument.name;
  json["this_file"] = {{"path", next.file.path},
                       {"bytes", next.file.bytes},
                       {"xxh3", fmt::format("{:016x}", next.file.checksum)},
                       {"is_supplement", next.is_supplement}};
  return gateway::to_text(json) + "\n";
}

/// Between `fork` and `exec`, where nothing may be allocated.
[[noreturn]] void become_command(char* const* words, int input, int output, pid_t parent) {
  ::setpgid(0, 0);
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  sigset_t none;
  ::sigemptyset(&none);
  ::pthread_sigmask(SIG_SETMASK, &none, nullptr);
  for (int number = 1; number < SIGRTMIN; ++number) static_cast<void>(::signal(number, SIG_DFL));
  if (::getppid() == parent && ::dup2(input, STDIN_FILENO) >= 0 &&
      ::dup2(output, STDOUT_FILENO) >= 0 && ::dup2(output, STDERR_FILENO) >= 0) {
    ::closefrom(STDERR_FILENO + 1);
    ::execv(words[0], words);
    const char* const cause = ::strerrordesc_np(errno);
    std::ignore = ::write(STDERR_FILENO, cause, std::strlen(cause));
  }
  ::_exit(127);
}

/// Shared with the thread that runs it. Nothing waits for that thread, which may be stuck on a
/// disk.
class RunningCommand {
 public:
  explicit RunningCommand(std::function<void(Ending)> done) : done_(std::move(done)) {}

  void abandon() {
    const std::scoped_lock lock(mutex_);
    done_ = nullptr;
    if (pid_ > 0) ::kill(-pid_, SIGKILL);
  }

  void tell(const Ending& ending) {
    const std::scoped_lock lock(mutex_);
    if (done_) done_(ending);
  }

  Ending run(std::vector<std::string> command, const std::string& text) {
    const shell::Descriptor input(::memfd_create("record", MFD_CLOEXEC));
    std::array<int, 2> ends{};
    if (!input || ::pwrite(input.get(), text.data(), text.size(), 0) != std::ssize(text) ||
        ::pipe2(ends.data(), O_CLOEXEC) != 0) {
      return {"it cannot be started", shell::last_error()};
    }
    const shell::Descriptor output(ends[0]);
    const shell::Descriptor its_output(ends[1]);
    std::vector<char*> words;
    for (std::string& word : command) words.push_back(word.data());
    words.push_back(nullptr);
    const pid_t parent = ::getpid();
    std::unique_lock lock(mutex_);
    if (!done_) return {"it is not wanted"};
    pid_ = ::fork();
    if (pid_ == 0) become_command(words.data(), input.get(), its_output.get(), parent);
    if (pid_ < 0) return {"it cannot be started", shell::last_error()};
    ::setpgid(pid_, pid_);
    lock.unlock();
    return await(output.get());
  }

 private:
  /// What the command has left behind may keep its output open, so that is not read to its end.
  Ending await(int output) {
    std::optional<int> status;
    while (!status) {
      read_some(output, kCommandLookMs);
      const std::scoped_lock lock(mutex_);
      int found = -1;
      if (::waitpid(pid_, &found, WNOHANG) == 0) continue;
      status = found;
      pid_ = 0;
    }
    read_some(output, 0);
    if (WIFEXITED(*status) && WEXITSTATUS(*status) == 0) return {};
    std::ranges::replace_if(
        printed_, [](unsigned char one) { return one < ' ' || one == 0x7f; }, ' ');
    printed_.erase(printed_.find_last_not_of(' ') + 1);
    return {WIFEXITED(*status) ? fmt::format("its exit status was {}", WEXITSTATUS(*status))
                               : fmt::format("it was ended by signal {}", WTERMSIG(*status)),
            printed_};
  }

  void read_some(int output, int wait_ms) {
    pollfd watched{.fd = output, .events = POLLIN};
    if (::poll(&watched, 1, wait_ms) <= 0) return;
    std::vector<char> part(size_t{1} << 16);
    printed_.append(part.data(), std::max<ssize_t>(::read(output, part.data(), part.size()), 0));
    printed_.erase(0, printed_.size() - std::min(printed_.size(), kKeptOutputBytes));
  }

  std::mutex mutex_;
  /// Empty once it is not wanted.
  std::function<void(Ending)> done_;
  /// 0 once it has been reaped.
  pid_t pid_ = 0;
  std::string printed_;
};

}  // namespace

exports::HandOvers::Start run_after_export(shell::RealEnv& env, const Instrument& instrument,
                                           std::vector<std::string> command, bool stores) {
  return [&env, &instrument, command = std::move(command), stores](
             const catalogue::Record& record, const exports::FileToHand& next,
             std::function<void(Ending)> done) {
    auto guarded = Pending::guard(std::move(done));
    const auto running = std::make_shared<RunningCommand>(
        [&env, finish = std::move(guarded.second)](const Ending& ending) {
          env.post([finish, ending] { finish(ending); });
        });
    std::thread([running, command, stores, file = next.file,
                 input = input_for(instrument, record, next)] {
      const std::string difference = stores ? difference_from(file) : "";
      running->tell(difference.empty() ? running->run(command, input) : Ending{difference});
    }).detach();
    return std::shared_ptr<void>(
        running.get(),
        [running, wanted = std::make_shared<Pending>(std::move(guarded.first))](void* /*self*/) {
          wanted->cancel();
          running->abandon();
        });
  };
}

}  // namespace halvard::cluster
