#pragma once

#include <nlohmann/json.hpp>

#include <string_view>

#include "base/error.hpp"
#include "compute/events/buffer.hpp"

namespace halvard::client {

struct Picture {
  nlohmann::json header;
  std::string_view cells;
  /// It keeps the order of keys, which `header` does not.
  std::string_view header_text;
};

/// The cells refer to `bytes`.
inline Picture parse_picture(std::string_view bytes) {
  constexpr size_t kPrefixBytes = 8;
  if (bytes.size() < kPrefixBytes) throw Error("a picture is cut short");
  const size_t length = load_bytes<uint32_t>(reinterpret_cast<const uint8_t*>(&bytes[4]));
  return {nlohmann::json::parse(bytes.substr(kPrefixBytes, length)),
          bytes.substr(kPrefixBytes + length), bytes.substr(kPrefixBytes, length)};
}

}  // namespace halvard::client
