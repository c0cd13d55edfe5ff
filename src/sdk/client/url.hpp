#pragma once

#include <string>
#include <string_view>

namespace halvard::client {

/// The parts of a gateway's URL.
struct Url {
  bool secure = false;
  /// Without the brackets of an IPv6 address.
  std::string host;
  std::string port;
  /// As in a Host header.
  std::string authority;
};

/// Throws an `Error` unless it is `http://HOST[:PORT]` or `https://HOST[:PORT]`.
Url parse_url(std::string_view text);

}  // namespace halvard::client
