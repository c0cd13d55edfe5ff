#pragma once

#include <chrono>
#include <filesystem>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "platform/token_table.hpp"

namespace halvard::shell {

/// A new or revoked token is known everywhere after about this long.
inline constexpr Duration kTokenRefresh = 1s;

inline constexpr const char* kSuspendedTokens =
    "tokens are suspended, since the cluster's data has moved to machines that do not know which "
    "were revoked. An operator must revoke those again, and run `halvard token confirm`";

/// 192 random bits, as hexadecimal text.
std::string make_token();
std::string token_digest(std::string_view token);

/// Says whose a token is. While etcd is away it goes by the last list that it saw, and it gives
/// that list back to an etcd that has lost changes.
class Access {
 public:
  Access(Env& env, std::string_view operator_token, std::filesystem::path cache);

  /// Nothing if the token is empty, wrong, revoked, expired or suspended. It costs a microsecond: a
  /// long-lived connection should ask again about once a second. Any thread may call it.
  std::optional<Principal> check(std::string_view token) const;
  /// Whether etcd has vouched for its list just now. If not, a token that it lacks may be new.
  bool is_current() const;
  /// Whether etcd has had its chance to tell of revocations since this process started, or woke
  /// from a pause.
  bool has_asked() const;
  /// An expired one counts as revoked.
  bool is_revoked(std::string_view token) const;
  bool has_expired(std::string_view token) const;
  /// Whether it is in the list, but may have been revoked since a backup.
  bool is_suspended(std::string_view token) const;
  bool suspends_any() const;

  /// Its list, for another process to `learn` from.
  Bytes known() const;
  void learn(const Bytes& known);

 private:
  using Clock = std::chrono::steady_clock;

  void beat();
  void refresh();
  void end_refresh(Clock::time_point began, bool vouched, bool suspended);
  void take(const MetaValue& stored);
  void merge(const TokenTable& theirs);
  void revoke_again();
  void save_copy();
  bool finds_suspension() const;

  Env& env_;
  std::string operator_digest_;
  std::filesystem::path cache_;
  /// What this user of the machine had seen revoked when the process started.
  std::set<std::string> once_revoked_;
  mutable std::mutex table_mutex_;
  TokenTable table_;
  bool unreadable_ = false;
  bool suspended_ = false;
  /// When the last refresh that has ended began, and whether a quorum of etcd answered it.
  std::optional<Clock::time_point> asked_at_;
  bool vouched_ = false;
  Clock::time_point beat_at_ = Clock::now();
  Clock::time_point woke_at_ = beat_at_;
  Pending beating_;
  Pending refreshing_;
  Pending restoring_;
  Pending saving_;
};

}  // namespace halvard::shell
