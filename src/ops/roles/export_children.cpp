#include "ops/roles/export_children.hpp"

#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <mutex>
#include <thread>

#include "base/error.hpp"
#include "ops/supervisor/spawn.hpp"
#include "platform/files.hpp"

namespace halvard::cluster {
namespace {

/// Shared with the thread that waits for it. Nothing waits for that thread, since a child may be
/// stuck on its disk for good.
struct ExportChild {
  shell::Descriptor socket;
  std::mutex mutex;
  /// 0 once it is about to be reaped.
  int pid = 0;
  /// Empty once the job is not wanted.
  std::function<void(exports::Outcome)> done;

  void abandon() {
    const std::scoped_lock lock(mutex);
    done = nullptr;
    // It then removes what it has begun, and ends.
    ::shutdown(socket.get(), SHUT_WR);
  }

  void await() {
    std::string answer;
    std::array<char, 4096> part{};
    for (ssize_t got = 1; got > 0 || (got < 0 && errno == EINTR);) {
      got = ::read(socket.get(), part.data(), part.size());
      answer.append(part.data(), std::max<ssize_t>(got, 0));
    }
    std::unique_lock lock(mutex);
    const int ended = std::exchange(pid, 0);
    lock.unlock();
    int status = 0;
    ::waitpid(ended, &status, 0);
    const std::string how = WIFSIGNALED(status) ? ::sigdescr_np(WTERMSIG(status)) : "no answer";
    lock.lock();
    if (!done) return;
    done(decode<exports::Outcome>(Bytes::copy_of(answer))
             .value_or(exports::Outcome{fmt::format("the process that wrote it ended ({})", how)}));
  }
};

}  // namespace

exports::Queue::Start export_in_children(shell::RealEnv& env, const Cluster& cluster,
                                         const Process& exporter) {
  return [&env, file = cluster.file, exporter](const exports::Job& job,
                                               std::function<void(exports::Outcome)> done) {
    std::vector<std::string> arguments{
        "export-job", exporter.instrument,     "--cluster",  file,
        "--run",      std::to_string(job.run), "--exporter", std::to_string(exporter.index)};
    if (job.amends) arguments.emplace_back("--amends");
    if (job.is_supplement) arguments.emplace_back("--supplement");
    if (!job.instead_of.empty())
      arguments.insert(arguments.end(), {"--instead-of", job.instead_of});
    auto guarded = Pending::guard(std::move(done));
    const auto child = std::make_shared<ExportChild>();
    child->done = [&env, finish = std::move(guarded.second)](const exports::Outcome& outcome) {
      env.post([finish, outcome] { finish(outcome); });
    };
    try {
      std::array<int, 2> ends{};
      if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0)
        throw Error("cannot make a socket: {}", shell::last_error());
      child->socket = shell::Descriptor(ends[0]);
      const shell::Descriptor its_end(ends[1]);
      // Not the path, where an upgrade may have put a program that answers otherwise.
      child->pid = spawn("/proc/self/exe", std::move(arguments), {}, its_end.get(), its_end.get());
      std::thread([child] { child->await(); }).detach();
    } catch (const Error& error) {
      child->done({error.what()});
    }
    return std::shared_ptr<void>(
        child.get(),
        [child, wanted = std::make_shared<Pending>(std::move(guarded.first))](void* /*self*/) {
          wanted->cancel();
          child->abandon();
        });
  };
}

}  // namespace halvard::cluster
