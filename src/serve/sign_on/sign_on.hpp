#pragma once

#include <map>
#include <mutex>
#include <variant>

#include "serve/sign_on/claims.hpp"
#include "serve/sign_on/provider.hpp"
#include "serve/sign_on/signing_keys.hpp"

namespace halvard::gateway {

/// Says whose a token of the facility's OpenID Connect provider is. It asks the provider only for
/// its keys, in the background, and goes by the last ones while the provider is away.
class SignOn {
 public:
  /// It keeps the provider's last answer in `file`, and calls `on_change` when that is new.
  SignOn(Env& env, cluster::SignOnSettings settings, std::filesystem::path file,
         std::function<void()> on_change);
  ~SignOn();
  SignOn(const SignOn&) = delete;
  SignOn& operator=(const SignOn&) = delete;

  /// The cluster's own tokens have no dots.
  static bool looks_signed(std::string_view token) { return token.find('.') != token.npos; }

  /// Throws a `Refusal`. Any thread may call it. Only a token's first check verifies its signature.
  shell::Principal check(std::string_view token);

  /// What the page needs to sign a user in. Throws a `Refusal` until the provider has answered.
  Json describe() const;
  /// Those that the page must be able to connect to.
  std::vector<std::string> origins() const;
  /// Empty if all is well.
  std::string problem() const;

 private:
  struct Answer;

  void tick();
  void ask();
  void take(const Answer& answer);
  Refusal refuse_unknown_key(const std::string& key_id);
  bool is_outdated() const;

  Env& env_;
  const cluster::SignOnSettings settings_;
  const std::filesystem::path file_;
  std::function<void()> on_change_;
  std::shared_ptr<std::atomic<bool>> ended_ = std::make_shared<std::atomic<bool>>(false);
  Instant asked_at_;
  int64_t saved_ns_ = 0;
  std::string failure_;

  /// It guards all from here to `wants_keys_`. Only the loop's thread changes the provider.
  mutable std::mutex mutex_;
  Provider provider_;
  SigningKeys keys_;
  /// By the token's digest, for as long as the keys stay the same.
  std::map<std::string, std::variant<Claims, Refusal>> verdicts_;
  /// Questions to the provider are numbered from 1.
  uint64_t last_asked_ = 0;
  uint64_t last_answered_ = 0;
  /// By the id of a key that it lacks, the first question that was put after a token had named it.
  std::map<std::string, uint64_t> awaited_;
  bool wants_keys_ = false;

  Pending ticking_;
  Pending asking_;
};

}  // namespace halvard::gateway
