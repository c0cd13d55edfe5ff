#include "serve/sign_on/sign_on.hpp"

#include <spdlog/spdlog.h>

#include "base/wall_clock.hpp"
#include "platform/access.hpp"
#include "platform/files.hpp"
#include "sdk/client/url.hpp"

namespace halvard::gateway {
namespace {

/// However many tokens name unknown keys, the provider is asked no more often than this.
constexpr Duration kAskAtMostEvery = 1s;
constexpr Duration kAskAgainAfterFailure = 5s;
/// A key that the provider withdraws is refused after this long.
constexpr Duration kAskAtLeastEvery = 60s;
/// A key from an old disk may have been withdrawn long ago.
constexpr Duration kKeysLast = std::chrono::days(7);
constexpr Duration kSaveAtLeastEvery = std::chrono::hours(1);
/// How far the provider's clock may be ahead.
constexpr Duration kClockSlack = 60s;
constexpr size_t kMaxVerdicts = 8192;
constexpr size_t kMaxAwaitedKeys = 1024;

void save_provider(const Provider& provider, const std::filesystem::path& file) {
  shell::make_private_directory(file.parent_path());
  shell::write_private_file(file, encode(provider).text());
}

}  // namespace

struct SignOn::Answer {
  std::optional<Provider> provider;
  std::string failure;
  bool is_saved = false;
};

SignOn::SignOn(Env& env, cluster::SignOnSettings settings, std::filesystem::path file,
               std::function<void()> on_change)
    : env_(env),
      settings_(std::move(settings)),
      file_(std::move(file)),
      on_change_(std::move(on_change)),
      provider_(Provider::load(file_, settings_.issuer).value_or(Provider())) {
  if (provider_.heard_ns != 0) keys_ = SigningKeys(parse_json(provider_.keys));
  ask();
  tick();
}

SignOn::~SignOn() {
  *ended_ = true;
}

void SignOn::tick() {
  ticking_ = env_.after(kAskAtMostEvery, [this] { tick(); });
  if (asking_.waiting()) return;
  std::unique_lock lock(mutex_);
  const bool is_wanted = wants_keys_;
  lock.unlock();
  const Duration pause = failure_.empty() ? kAskAtLeastEvery : kAskAgainAfterFailure;
  if (is_wanted || env_.now() - asked_at_ >= pause) ask();
}

void SignOn::ask() {
  asked_at_ = env_.now();
  {
    const std::scoped_lock lock(mutex_);
    ++last_asked_;
    wants_keys_ = false;
  }
  const auto answer = std::make_shared<Answer>();
  const auto work = [answer, issuer = settings_.issuer, ended = ended_, file = file_,
                     before = provider_, saved_ns = saved_ns_] {
    try {
      const Provider& now = answer->provider.emplace(Provider::ask(issuer, *ended));
      answer->is_saved =
          !now.says_the_same(before) || Duration(now.heard_ns - saved_ns) >= kSaveAtLeastEvery;
      if (answer->is_saved) save_provider(now, file);
    } catch (const Error& error) {
      answer->failure = error.what();
    }
  };
  asking_ = env_.offload_in("sign-on", work, [this, answer] { take(*answer); });
}

void SignOn::take(const Answer& answer) {
  if (std::exchange(failure_, answer.failure) != answer.failure && !failure_.empty())
    spdlog::warn("sign-on: {}", failure_);
  if (!answer.provider) return;
  if (answer.is_saved) saved_ns_ = failure_.empty() ? answer.provider->heard_ns : 0;
  const bool is_new = !answer.provider->says_the_same(provider_);
  {
    const std::scoped_lock lock(mutex_);
    provider_ = *answer.provider;
    last_answered_ = last_asked_;
    if (!is_new) return;
    keys_ = SigningKeys(parse_json(provider_.keys));
    verdicts_.clear();
  }
  on_change_();
}

bool SignOn::is_outdated() const {
  return Duration(system_ns() - provider_.heard_ns) > kKeysLast;
}

shell::Principal SignOn::check(std::string_view token) {
  const std::string digest = shell::token_digest(token);
  const std::scoped_lock lock(mutex_);
  if (is_outdated()) {
    throw Refusal(Status::kUnavailable, "this gateway has yet to get the keys of {}",
                  settings_.issuer);
  }
  auto known = verdicts_.find(digest);
  if (known == verdicts_.end()) {
    std::variant<Claims, Refusal> verdict;
    std::optional<std::string> unknown_key;
    try {
      const SigningKeys::Verdict found = keys_.verify(token);
      if (found.payload) verdict = Claims::read(*found.payload, settings_);
      if (!found.payload) unknown_key = found.key_id.empty() ? digest : found.key_id;
    } catch (const Refusal& refusal) {
      verdict = refusal;
    }
    if (unknown_key) throw refuse_unknown_key(shell::token_digest(*unknown_key));
    if (verdicts_.size() >= kMaxVerdicts) verdicts_.clear();
    known = verdicts_.emplace(digest, std::move(verdict)).first;
  }
  if (const auto* refusal = std::get_if<Refusal>(&known->second)) throw *refusal;
  const Claims& claims = std::get<Claims>(known->second);
  if (claims.principal.has_expired()) throw Refusal(Status::kUnauthorised, "the token has expired");
  if (claims.not_before_ns - kClockSlack.count() > system_ns())
    throw Refusal(Status::kUnauthorised, "the token is not valid yet");
  return claims.principal;
}

// The key may be new, so only an answer that was asked for since then shows that it is wrong.
Refusal SignOn::refuse_unknown_key(const std::string& key_id) {
  if (awaited_.size() >= kMaxAwaitedKeys) awaited_.clear();
  if (awaited_.try_emplace(key_id, last_asked_ + 1).first->second <= last_answered_) {
    return {Status::kUnauthorised, "the token is signed with none of the keys of {}",
            settings_.issuer};
  }
  wants_keys_ = true;
  return {Status::kUnavailable, "this gateway lacks the token's key, and is asking {} for it",
          settings_.issuer};
}

Json SignOn::describe() const {
  if (is_outdated())
    throw Refusal(Status::kUnavailable, "this gateway cannot reach {}", settings_.issuer);
  return {{"issuer", settings_.issuer},
          {"client_id", settings_.client_id},
          {"scope", settings_.scope},
          {"authorization_endpoint", provider_.authorization_endpoint},
          {"token_endpoint", provider_.token_endpoint}};
}

std::vector<std::string> SignOn::origins() const {
  std::vector<std::string> origins;
  for (const std::string& address : {settings_.issuer, provider_.token_endpoint}) {
    if (address.empty()) continue;
    const client::Url url = client::parse_url(address);
    origins.push_back((url.secure ? "https://" : "http://") + url.authority);
  }
  return origins;
}

std::string SignOn::problem() const {
  if (!failure_.empty()) {
    return fmt::format("It cannot renew its copy of the sign-on's keys: {}. {}", failure_,
                       is_outdated() ? "Nobody can sign on." : "It goes by the last ones.");
  }
  if (is_outdated() || !keys_.empty()) return "";
  return "The sign-on has no key for RS256 or PS256 of at least 2,048 bits, nor one for ES256.";
}

}  // namespace halvard::gateway
