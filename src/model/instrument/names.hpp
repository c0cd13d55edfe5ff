#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <string>
#include <string_view>

namespace halvard {

inline std::string worker_name(uint32_t index) {
  return fmt::format("worker-{:03}", index);
}

inline std::string node_name(uint32_t index) {
  return fmt::format("node-{:02}", index);
}

/// The name of a process of any other role, such as `merger-3` or `log-0`.
inline std::string process_name(std::string_view role, uint32_t index) {
  return fmt::format("{}-{}", role, index);
}

/// The address of a worker, node, merger, root or ingest. Other roles' addresses are their names.
inline std::string address_in(std::string_view instrument, std::string_view name) {
  return fmt::format("{}/{}", instrument, name);
}

/// Workers go to nodes in equal, consecutive runs.
inline uint32_t node_of_worker(uint32_t worker, uint32_t workers, uint32_t nodes) {
  return static_cast<uint32_t>(uint64_t{worker} * nodes / workers);
}

}  // namespace halvard
