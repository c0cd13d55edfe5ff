#include "platform/clock_name.hpp"

#include <ctime>
#include <fstream>
#include <iterator>
#include <random>
#include <string>

#include "base/bytes.hpp"
#include "base/time.hpp"

namespace halvard::shell {
namespace {

/// Empty if the system has no such file.
std::string text_of_file(const char* path) {
  std::ifstream file(path);
  return {std::istreambuf_iterator<char>(file), {}};
}

uint64_t name_at_boot() {
  std::string boot = text_of_file("/proc/sys/kernel/random/boot_id");
  // No other process is then taken to have this clock.
  if (std::random_device random; boot.empty()) {
    boot = std::to_string(random()) + " " + std::to_string(random());
  }
  // A container may have a steady clock of its own.
  return checksum(Bytes::copy_of(boot + text_of_file("/proc/self/timens_offsets")).span());
}

}  // namespace

uint64_t steady_clock_name() {
  static const uint64_t at_boot = name_at_boot();
  // The steady clock stands while the machine sleeps, so it is another one after each sleep.
  timespec since_boot{};
  clock_gettime(CLOCK_BOOTTIME, &since_boot);
  const Duration slept = std::chrono::seconds(since_boot.tv_sec) + Duration(since_boot.tv_nsec) -
                         std::chrono::steady_clock::now().time_since_epoch();
  const auto seconds = std::chrono::round<std::chrono::seconds>(std::max(slept, Duration{}));
  return (at_boot + (2 * static_cast<uint64_t>(seconds.count()))) | 1;
}

}  // namespace halvard::shell
