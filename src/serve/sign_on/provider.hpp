#pragma once

#include <atomic>
#include <filesystem>
#include <optional>
#include <string>

#include "base/codec.hpp"

namespace halvard::gateway {

/// What an OpenID Connect provider says of itself. None of it is secret.
struct Provider {
  std::string issuer;
  std::string authorization_endpoint;
  std::string token_endpoint;
  /// A JSON Web Key Set.
  std::string keys;
  /// When it said so, by the wall clock. 0 if it never has.
  int64_t heard_ns = 0;
  MSGPACK_DEFINE(issuer, authorization_endpoint, token_endpoint, keys, heard_ns)

  /// Blocks, as `fetch_document` does. Throws an `Error` that names the address and the cause.
  static Provider ask(const std::string& issuer, const std::atomic<bool>& given_up);
  /// Nothing if the file is absent or damaged, or is about another issuer.
  static std::optional<Provider> load(const std::filesystem::path& file, const std::string& issuer);
  bool says_the_same(const Provider& other) const;
};

}  // namespace halvard::gateway
