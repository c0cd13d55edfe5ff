#pragma once

#include <fmt/format.h>

#include <optional>
#include <string>

namespace halvard::cli {

inline std::string escaped_for_query(std::string_view text) {
  std::string escaped;
  for (const char byte : text) escaped += fmt::format("%{:02x}", static_cast<uint8_t>(byte));
  return escaped;
}

/// A query's `sum`. With neither, it is of the newest run.
inline std::string sum_of(std::optional<uint64_t> run, const std::optional<std::string>& scan) {
  if (scan) return "scan:" + escaped_for_query(*scan);
  return run ? fmt::format("run:{}", *run) : "run";
}

}  // namespace halvard::cli
