#include "platform/access.hpp"

#include <fmt/format.h>
#include <openssl/rand.h>
#include <openssl/sha.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

#include "base/check.hpp"
#include "base/error.hpp"
#include "platform/files.hpp"
#include "platform/revocations.hpp"

namespace halvard::shell {
namespace {

/// It covers a refresh and the next.
constexpr Duration kVouchedFor = 2500ms;
constexpr Duration kBeatPeriod = 250ms;
/// A longer gap between beats is a pause of the process.
constexpr Duration kLeastPause = 1500ms;

/// The copy on disk.
struct Cached {
  uint32_t format = 1;
  int64_t revision = 0;
  Bytes table;
  uint64_t sum = 0;

  uint64_t right_sum() const { return checksum(table.span(), static_cast<uint64_t>(revision)); }
  MSGPACK_DEFINE(format, revision, table, sum)
};

}  // namespace

std::string make_token() {
  std::array<uint8_t, 24> bits{};
  HALVARD_CHECK(RAND_bytes(bits.data(), bits.size()) == 1);
  return fmt::format("{:02x}", fmt::join(bits, ""));
}

std::string token_digest(std::string_view token) {
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const uint8_t*>(token.data()), token.size(), digest.data());
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

Access::Access(Env& env, std::string_view operator_token, std::filesystem::path cache)
    : env_(env), operator_digest_(token_digest(operator_token)), cache_(std::move(cache)) {
  if (std::filesystem::exists(cache_)) {
    const auto cached = decode<Cached>(Bytes::copy_of(read_file(cache_)));
    if (cached && cached->format == Cached().format && cached->sum == cached->right_sum()) {
      table_ =
          TokenTable::from({kTokensKey, cached->table, cached->revision}).value_or(TokenTable());
    }
  }
  if (!cache_.empty()) {
    once_revoked_ = load_revocations(revocations_directory());
    revoke_again();
    save_revocations(revocations_directory(), table_);
  }
  suspended_ = finds_suspension();
  refresh();
}

std::optional<Principal> Access::check(std::string_view token) const {
  if (token.empty()) return std::nullopt;
  // Digests are compared, so the time taken says nothing about a token.
  const std::string digest = token_digest(token);
  if (digest == operator_digest_) return Principal{"operator", {{Right::kAdminister, "*"}}};
  const std::scoped_lock lock(table_mutex_);
  const auto found = table_.by_digest.find(digest);
  if (unreadable_ || suspended_ || found == table_.by_digest.end()) return std::nullopt;
  return found->second.has_expired() ? std::nullopt : std::optional(found->second);
}

bool Access::is_current() const {
  const std::scoped_lock lock(table_mutex_);
  return vouched_ && asked_at_ && Clock::now() - *asked_at_ < kVouchedFor;
}

bool Access::has_asked() const {
  const std::scoped_lock lock(table_mutex_);
  const Clock::time_point now = Clock::now();
  return now - beat_at_ < kLeastPause && (asked_at_ >= woke_at_ || now - woke_at_ > kVouchedFor);
}

void Access::beat() {
  beating_ = env_.after(kBeatPeriod, [this] { beat(); });
  const std::scoped_lock lock(table_mutex_);
  const Clock::time_point now = Clock::now();
  if (now - std::exchange(beat_at_, now) >= kLeastPause) woke_at_ = now;
}

bool Access::has_expired(std::string_view token) const {
  const std::string digest = token_digest(token);
  const std::scoped_lock lock(table_mutex_);
  return table_.by_digest.contains(digest) && table_.by_digest.at(digest).has_expired();
}

bool Access::is_revoked(std::string_view token) const {
  if (has_expired(token)) return true;
  const std::string digest = token_digest(token);
  const std::scoped_lock lock(table_mutex_);
  return table_.revoked.contains(digest);
}

bool Access::is_suspended(std::string_view token) const {
  const std::string digest = token_digest(token);
  const std::scoped_lock lock(table_mutex_);
  return suspended_ && table_.by_digest.contains(digest);
}

bool Access::suspends_any() const {
  const std::scoped_lock lock(table_mutex_);
  return suspended_ && !table_.by_digest.empty();
}

bool Access::finds_suspension() const {
  std::error_code absent;
  return !cache_.empty() && std::filesystem::exists(suspension_file(cache_), absent);
}

void Access::refresh() {
  beat();
  const Clock::time_point began = Clock::now();
  // Its end takes effect only with a list that was read later, and so has the last revocations.
  const bool suspended = finds_suspension();
  refreshing_ =
      env_.meta().get_latest(kTokensKey, [=, this](const std::optional<MetaValue>& latest) {
        if (latest) {
          take(*latest);
          return end_refresh(began, true, suspended);
        }
        // A member without a quorum may still know more than this process does.
        refreshing_ =
            env_.meta().get(kTokensKey, [=, this](const std::optional<MetaValue>& stored) {
              if (stored) take(*stored);
              end_refresh(began, false, suspended);
            });
      });
}

void Access::end_refresh(Clock::time_point began, bool vouched, bool suspended) {
  const Duration rest = std::max<Duration>(0s, kTokenRefresh - (Clock::now() - began));
  refreshing_ = env_.after(rest, [this] { refresh(); });
  const std::scoped_lock lock(table_mutex_);
  asked_at_ = began;
  vouched_ = vouched;
  suspended_ = suspended;
}

void Access::take(const MetaValue& stored) {
  const std::optional<TokenTable> theirs = TokenTable::from(stored);
  const std::scoped_lock lock(table_mutex_);
  if (!std::exchange(unreadable_, !theirs) && !theirs) {
    spdlog::error("the list of tokens is unreadable, so only the operator's token works");
  }
  if (!theirs || theirs == table_) return;
  merge(*theirs);
  if (table_ == theirs) return;
  // After a stale read this only meets a conflict.
  restoring_ =
      env_.meta().swap(kTokensKey, stored.revision, encode(table_), [](const SwapResult&) {});
}

Bytes Access::known() const {
  const std::scoped_lock lock(table_mutex_);
  return encode(table_);
}

void Access::learn(const Bytes& known) {
  const std::optional<TokenTable> theirs = TokenTable::from({kTokensKey, known, 0});
  const std::scoped_lock lock(table_mutex_);
  if (theirs) merge(*theirs);
}

void Access::merge(const TokenTable& theirs) {
  const TokenTable before = table_;
  table_.merge(theirs);
  revoke_again();
  if (table_ != before) save_copy();
}

void Access::revoke_again() {
  for (const std::string& digest : once_revoked_) {
    if (table_.by_digest.contains(digest)) table_.revoke(digest);
  }
}

void Access::save_copy() {
  if (cache_.empty()) return;
  Cached cached{.table = encode(table_)};
  cached.sum = cached.right_sum();
  saving_ = env_.offload(
      [file = cache_, bytes = encode(cached), table = table_] {
        save_revocations(revocations_directory(), table);
        try {
          write_private_file(file, bytes.text());
        } catch (const Error& error) {
          spdlog::warn("{}", error.what());
        }
      },
      [] {});
}

}  // namespace halvard::shell
