#pragma once

#include <filesystem>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>

#include "platform/token_table.hpp"

namespace halvard::shell {

/// A new or revoked token is known everywhere after about this long.
inline constexpr Duration kTokenRefresh = 1s;

/// 192 random bits, as hexadecimal text.
std::string make_token();
std::string token_digest(std::string_view token);

/// Says whose a token is. While etcd is away it goes by the last list that it saw, and it gives
/// that list back to an etcd that has lost changes.
class Access {
 public:
  Access(Env& env, std::string_view operator_token, std::filesystem::path cache);

  /// Nothing if the token is empty, wrong or revoked. It costs a microsecond: a long-lived
  /// connection should ask again about once a second. Any thread may call it.
  std::optional<Principal> check(std::string_view token) const;

 private:
  void refresh();
  void take(const MetaValue& stored);
  void save_copy();

  Env& env_;
  std::string operator_digest_;
  std::filesystem::path cache_;
  mutable std::mutex table_mutex_;
  TokenTable table_;
  bool unreadable_ = false;
  Pending refreshing_;
  Pending restoring_;
  Pending saving_;
};

}  // namespace halvard::shell
