#include "platform/cores.hpp"

#include <sched.h>

#include <algorithm>
#include <cstdint>
#include <fstream>
#include <thread>

namespace halvard::shell {
namespace {

size_t cores_by_affinity() {
  cpu_set_t allowed;
  if (::sched_getaffinity(0, sizeof allowed, &allowed) != 0)
    return std::thread::hardware_concurrency();
  return static_cast<size_t>(CPU_COUNT(&allowed));
}

std::filesystem::path own_control_group() {
  constexpr std::string_view kUnified = "0::";
  std::ifstream groups("/proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    if (line.starts_with(kUnified)) return line.substr(kUnified.size());
  }
  return "/";
}

}  // namespace

size_t cores_by_quota(const std::filesystem::path& top, std::filesystem::path group) {
  size_t cores = SIZE_MAX;
  for (group = group.relative_path();; group = group.parent_path()) {
    size_t quota = 0;
    size_t period = 0;
    // A group without a quota has the word "max" there.
    if (std::ifstream(top / group / "cpu.max") >> quota >> period && period > 0)
      cores = std::min(cores, (quota + period - 1) / period);
    if (group.empty()) return cores;
  }
}

size_t usable_cores() {
  static const size_t kCores = std::max<size_t>(
      std::min(cores_by_affinity(), cores_by_quota("/sys/fs/cgroup", own_control_group())), 1);
  return kCores;
}

}  // namespace halvard::shell
