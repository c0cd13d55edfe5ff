#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace halvard::client {

/// How to reach a cluster's gateways.
struct Access {
  /// Such as `http://127.0.0.1:8400`.
  std::vector<std::string> urls;
  std::string token;
  /// The certificate that the gateways' are signed by, for `https`.
  std::filesystem::path authority;
};

}  // namespace halvard::client
