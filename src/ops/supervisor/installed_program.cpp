#include "ops/supervisor/installed_program.hpp"

#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <csignal>
#include <fstream>
#include <sstream>

#include "base/error.hpp"
#include "ops/supervisor/host_level.hpp"
#include "ops/supervisor/spawn.hpp"
#include "platform/files.hpp"

namespace halvard::cluster {
namespace {

constexpr timeval kFitnessLimit{.tv_sec = 20};
constexpr size_t kMaxFitnessBytes = 4096;
constexpr const char* kFitWord = "levels";

std::string output_of_installed(std::vector<std::string> arguments) {
  std::array<int, 2> ends{};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0)
    throw Error("cannot make a socket: {}", shell::last_error());
  const shell::Descriptor own_end(ends[0]);
  const int pid =
      spawn(own_program(), std::move(arguments), {}, -1, shell::Descriptor(ends[1]).get());
  ::setsockopt(own_end.get(), SOL_SOCKET, SO_RCVTIMEO, &kFitnessLimit, sizeof kFitnessLimit);
  std::string output(kMaxFitnessBytes, '\0');
  size_t filled = 0;
  while (filled < output.size()) {
    const ssize_t count = ::read(own_end.get(), &output[filled], output.size() - filled);
    if (count == 0 || (count < 0 && errno != EINTR)) break;
    filled += static_cast<size_t>(std::max<ssize_t>(count, 0));
  }
  // Nothing has reaped it, so the number is still its own.
  ::kill(pid, SIGKILL);
  output.resize(filled);
  return output;
}

void mask_ending_signals(int how) {
  sigset_t signals{};
  ::sigemptyset(&signals);
  for (const int signal : {SIGINT, SIGTERM, SIGHUP}) ::sigaddset(&signals, signal);
  ::pthread_sigmask(how, &signals, nullptr);
}

}  // namespace

std::string identity_of_program(const std::filesystem::path& program) {
  struct stat facts {};
  ::stat(program.c_str(), &facts);
  return fmt::format("{} {} {}", facts.st_ino, facts.st_size, facts.st_mtime);
}

std::string identity_of_running(int pid) {
  return identity_of_program(fmt::format("/proc/{}/exe", pid));
}

std::string fitness_line(Levels levels) {
  return fmt::format("{} {} {}", kFitWord, levels.oldest, levels.newest);
}

void require_fit_program(const std::filesystem::path& facility_file,
                         const std::filesystem::path& data) {
  if (identity_of_program(own_program()) == identity_of_running(::getpid())) return;
  const std::string output = output_of_installed({"fitness", facility_file});
  std::string word;
  Levels levels;
  std::istringstream(output) >> word >> levels.oldest >> levels.newest;
  try {
    if (output.empty()) {
      throw Error(
          "it does not say its format levels, so it is broken, or a release that needs every host "
          "to stop with `halvard down`");
    }
    if (word != kFitWord) throw Error("{}", output);
    require_level(data, levels);
  } catch (const Error& error) {
    throw Error("{} cannot be put to work: {}", own_program().string(), error.what());
  }
}

void become_installed_program() {
  std::vector<std::string> command;
  std::ifstream words("/proc/self/cmdline");
  for (std::string word; std::getline(words, word, '\0');) command.push_back(word);
  command.at(0) = own_program();
  ::close_range(STDERR_FILENO + 1, UINT_MAX, CLOSE_RANGE_CLOEXEC);
  mask_ending_signals(SIG_BLOCK);
  try {
    become(std::move(command));
  } catch (const Error&) {
    resume_signals();
    throw;
  }
}

void resume_signals() {
  mask_ending_signals(SIG_UNBLOCK);
}

}  // namespace halvard::cluster
