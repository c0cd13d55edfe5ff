#include "ops/bench/step.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <deque>
#include <fstream>

#include "base/error.hpp"
#include "ops/supervisor/spawn.hpp"

namespace halvard::bench {
namespace {

constexpr size_t kLastLines = 10;

void redirect(int stream, const std::filesystem::path& file) {
  if (dup2(open(file.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600), stream) < 0) {
    _exit(127);
  }
}

}  // namespace

Step::Step(std::vector<std::string> arguments, std::filesystem::path output)
    : name_(arguments.front()), output_(std::move(output)), log_(output_) {
  log_.replace_extension(".log");
  std::string program = cluster::own_program();
  std::vector<char*> words = {program.data()};
  for (std::string& argument : arguments) words.push_back(argument.data());
  words.push_back(nullptr);

  pid_ = fork();
  if (pid_ < 0) throw Error("cannot start halvard {}: {}", name_, std::strerror(errno));
  if (pid_ > 0) return;
  prctl(PR_SET_PDEATHSIG, SIGTERM);
  // Out of the terminal's reach, so that an interrupted benchmark ends its steps in order.
  setpgid(0, 0);
  redirect(STDOUT_FILENO, output_);
  redirect(STDERR_FILENO, log_);
  execv(words[0], words.data());
  _exit(127);
}

Step::~Step() {
  if (exit_code()) return;
  interrupt();
  while (waitpid(pid_, nullptr, 0) < 0 && errno == EINTR) {
  }
}

bool Step::printed(std::string_view start) const {
  std::ifstream output(output_);
  for (std::string line; std::getline(output, line);) {
    if (line.starts_with(start)) return true;
  }
  return false;
}

std::optional<int> Step::exit_code() {
  if (int status = 0; !exit_code_ && waitpid(pid_, &status, WNOHANG) == pid_) {
    exit_code_ = WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
  }
  return exit_code_;
}

bool Step::succeeded() {
  if (exit_code().value_or(0) != 0) {
    throw Error("halvard {} ended with code {}:\n{}", name_, *exit_code_, last_words());
  }
  return exit_code_.has_value();
}

void Step::interrupt() {
  if (!exit_code()) kill(pid_, SIGTERM);
}

std::string Step::last_words() const {
  std::deque<std::string> lines;
  for (const auto& file : {output_, log_}) {
    std::ifstream input(file);
    for (std::string line; std::getline(input, line);) {
      lines.push_back(line);
      if (lines.size() > kLastLines) lines.pop_front();
    }
  }
  return fmt::format("{}", fmt::join(lines, "\n"));
}

}  // namespace halvard::bench
