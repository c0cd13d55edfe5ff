#include "serve/sign_on/provider.hpp"

#include "base/wall_clock.hpp"
#include "cluster/access/sign_on_settings.hpp"
#include "platform/files.hpp"
#include "serve/api/fields.hpp"
#include "serve/sign_on/fetch_document.hpp"

namespace halvard::gateway {
namespace {

Json object_in(const std::string& text, const std::string& url) {
  try {
    if (Json json = parse_json(text); json.is_object()) return json;
  } catch (const Refusal& refusal) {
    throw Error("{}: {}", url, refusal.what());
  }
  throw Error("{}: it is not a JSON object", url);
}

}  // namespace

Provider Provider::ask(const std::string& issuer, const std::atomic<bool>& given_up) {
  const std::string url =
      issuer + (issuer.ends_with('/') ? "" : "/") + ".well-known/openid-configuration";
  const Json said = object_in(fetch_document(url, given_up), url);
  if (const Json named = said.value("issuer", Json()); named != issuer)
    throw Error("{}: it names the issuer {:.200}", url, to_text(named));
  const auto address = [&](const char* key) {
    const Json json = said.value(key, Json());
    std::string text = json.is_string() ? json.get<std::string>() : "";
    auto cause = cluster::check_provider_url(text);
    if (!cause && issuer.starts_with("https:") && !text.starts_with("https:"))
      cause = "must begin with https://";
    if (cause) throw Error("{}: its '{}' {}", url, key, *cause);
    return text;
  };
  const std::string keys_url = address("jwks_uri");
  Provider provider{issuer, address("authorization_endpoint"), address("token_endpoint"),
                    fetch_document(keys_url, given_up), system_ns()};
  const Json set = object_in(provider.keys, keys_url);
  if (!set.value("keys", Json()).is_array()) throw Error("{}: it has no list of keys", keys_url);
  return provider;
}

std::optional<Provider> Provider::load(const std::filesystem::path& file,
                                       const std::string& issuer) try {
  std::optional<Provider> kept = decode<Provider>(Bytes::copy_of(shell::read_file(file)));
  if (!kept || kept->issuer != issuer) return std::nullopt;
  object_in(kept->keys, file);
  return kept;
} catch (const Error&) {
  return std::nullopt;
}

bool Provider::says_the_same(const Provider& other) const {
  return std::tie(authorization_endpoint, token_endpoint, keys) ==
         std::tie(other.authorization_endpoint, other.token_endpoint, other.keys);
}

}  // namespace halvard::gateway
