#include "platform/process_setup.hpp"

#include <fmt/chrono.h>
#include <fmt/format.h>
#include <malloc.h>
#include <poll.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <fstream>
#include <mutex>

#include "base/time.hpp"

namespace halvard::shell {
namespace {

constexpr double kLinesPerSecond = 5;
constexpr double kBurstLines = 200;
/// The most that glibc accepts.
constexpr size_t kMaxMapThreshold = size_t{32} << 20;

class LimitedSink final : public spdlog::sinks::base_sink<std::mutex> {
 protected:
  void sink_it_(const spdlog::details::log_msg& line) override {
    const Instant now = std::chrono::steady_clock::now();
    allowance_ = std::min(kBurstLines, allowance_ + kLinesPerSecond * to_seconds(now - last_));
    last_ = now;
    if (allowance_ < 1) {
      ++left_out_;
      return;
    }
    allowance_ -= 1;
    const std::string text =
        fmt::format("time={:%FT%T}.{:03}Z level={} process={} message={:?}{}\n",
                    fmt::gmtime(spdlog::log_clock::to_time_t(line.time)),
                    line.time.time_since_epoch() / 1ms % 1000,
                    spdlog::level::to_string_view(line.level), line.logger_name, line.payload,
                    left_out_ == 0 ? "" : fmt::format(" lines_left_out={}", left_out_));
    // Neither a full disk nor a pipe that nobody reads may stop the process.
    pollfd output{.fd = STDERR_FILENO, .events = POLLOUT};
    const bool written =
        ::poll(&output, 1, 0) == 1 && ::write(STDERR_FILENO, text.data(), text.size()) >= 0;
    left_out_ = written ? 0 : left_out_ + 1;
  }
  void flush_() override {}

 private:
  double allowance_ = kBurstLines;
  Instant last_{};
  uint64_t left_out_ = 0;
};

}  // namespace

void retain_freed_memory(size_t bytes) {
  // NOLINTBEGIN(concurrency-mt-unsafe): called before there are other threads
  ::mallopt(M_MMAP_THRESHOLD, static_cast<int>(std::min(bytes / 2, kMaxMapThreshold)));
  ::mallopt(M_TRIM_THRESHOLD, static_cast<int>(bytes));
  // NOLINTEND(concurrency-mt-unsafe)
}

void share_one_heap() {
  ::mallopt(M_ARENA_MAX,
            1);  // NOLINT(concurrency-mt-unsafe): called before there are other threads
}

void trim_heap() {
  ::malloc_trim(0);
}

void allow_many_files() {
  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

void start_logging(const std::string& process) {
  spdlog::set_default_logger(
      std::make_shared<spdlog::logger>(process, std::make_shared<LimitedSink>()));
}

std::map<std::string, double> usage_of(int pid) {
  clockid_t clock{};
  timespec used{};
  double size = 0;
  double resident = 0;
  double shared = 0;
  if (::clock_getcpuclockid(pid, &clock) != 0 || ::clock_gettime(clock, &used) != 0 ||
      !(std::ifstream(fmt::format("/proc/{}/statm", pid)) >> size >> resident >> shared)) {
    return {};
  }
  const auto page = static_cast<double>(::getpagesize());
  return {{"pid", pid},
          {"cpu_seconds_total", to_seconds(1s * used.tv_sec + Duration(used.tv_nsec))},
          {"resident_bytes", resident * page},
          {"private_bytes", (resident - shared) * page}};
}

std::optional<int> parent_of(int pid) {
  std::ifstream status(fmt::format("/proc/{}/status", pid));
  for (std::string word; status >> word;) {
    if (int parent = 0; word == "PPid:" && status >> parent) return parent;
  }
  return std::nullopt;
}

}  // namespace halvard::shell
