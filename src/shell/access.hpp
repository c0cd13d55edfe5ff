#pragma once

#include <filesystem>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "runtime/env.hpp"

namespace halvard::shell {

/// One right on one instrument, or on all of them if `instrument` is `*`.
struct Grant {
  Right right = Right::kWatch;
  std::string instrument;
  MSGPACK_DEFINE(right, instrument)
};

/// Whoever holds a token.
struct Principal {
  std::string name;
  std::vector<Grant> grants;

  /// Administering includes every right, and steering includes watching.
  bool may(Right right, std::string_view instrument) const;
  MSGPACK_DEFINE(name, grants)
};

/// The valid tokens, by the SHA-256 of each. It is the value of `kTokensKey` in etcd.
struct TokenTable {
  uint32_t format = 1;
  std::map<std::string, Principal> by_digest;
  MSGPACK_DEFINE(format, by_digest)
};

inline constexpr const char* kTokensKey = "tokens";
/// A new or revoked token is known everywhere after about this long.
inline constexpr Duration kTokenRefresh = 1s;

/// 192 random bits, as hexadecimal text.
std::string make_token();
std::string token_digest(std::string_view token);

/// Says whose a token is. While etcd is away it goes by the last list that it saw.
class Access {
 public:
  Access(Env& env, std::string_view operator_token, std::filesystem::path cache);

  /// Nothing if the token is empty, wrong or revoked. It costs a microsecond: a long-lived
  /// connection should ask again about once a second. Any thread may call it.
  std::optional<Principal> check(std::string_view token) const;

 private:
  void refresh();
  void adopt(const MetaValue& stored);

  Env& env_;
  std::string operator_digest_;
  std::filesystem::path cache_;
  mutable std::mutex table_mutex_;
  TokenTable table_;
  int64_t revision_ = 0;
  Pending refreshing_;
  Pending saving_;
};

}  // namespace halvard::shell

MSGPACK_ADD_ENUM(halvard::Right)
