#include "serve/sign_on/signing_keys.hpp"

#include <cjose/cjose.h>
#include <openssl/err.h>

namespace halvard::gateway {
namespace {

constexpr size_t kLeastRsaBits = 2048;
constexpr size_t kMostSigningKeys = 64;

/// Those that this kind of public key may sign with. A shared secret has none.
std::vector<std::string> algorithms_of(const cjose_jwk_t* key) {
  const cjose_jwk_kty_t kind = cjose_jwk_get_kty(key, nullptr);
  if (kind == CJOSE_JWK_KTY_RSA && cjose_jwk_get_keysize(key, nullptr) >= kLeastRsaBits)
    return {"RS256", "PS256"};
  if (kind == CJOSE_JWK_KTY_EC && cjose_jwk_EC_get_curve(key, nullptr) == CJOSE_JWK_EC_P_256)
    return {"ES256"};
  return {};
}

std::string header_of(cjose_jws_t* signed_token, const char* name) {
  const char* const value = cjose_header_get(cjose_jws_get_protected(signed_token), name, nullptr);
  return value != nullptr ? value : "";
}

auto import_token(std::string_view token) {
  return std::unique_ptr<cjose_jws_t, void (*)(cjose_jws_t*)>(
      cjose_jws_import(token.data(), token.size(), nullptr), cjose_jws_release);
}

/// Importing and verifying leave errors behind, which this thread's TLS would take for its own.
struct ErrorSweeper {
  ~ErrorSweeper() { ERR_clear_error(); }
};

}  // namespace

struct SigningKeys::Key {
  std::shared_ptr<cjose_jwk_t> jwk;
  std::string id;
  std::vector<std::string> algorithms;
};

SigningKeys::SigningKeys(const Json& set) {
  const ErrorSweeper sweeper;
  if (!set.contains("keys") || !set["keys"].is_array()) return;
  for (const Json& json : set["keys"]) {
    if (!json.is_object() || json.value("use", Json("sig")) != "sig") continue;
    const std::string text = to_text(json);
    cjose_jwk_t* const imported = cjose_jwk_import(text.data(), text.size(), nullptr);
    if (imported == nullptr) continue;
    const char* const id = cjose_jwk_get_kid(imported, nullptr);
    Key key{{imported, cjose_jwk_release}, id != nullptr ? id : "", algorithms_of(imported)};
    std::erase_if(key.algorithms,
                  [&](const std::string& one) { return json.value("alg", Json(one)) != one; });
    if (!key.algorithms.empty() && keys_.size() < kMostSigningKeys)
      keys_.push_back(std::make_shared<const Key>(std::move(key)));
  }
}

SigningKeys::Verdict SigningKeys::verify(std::string_view token) const {
  const ErrorSweeper sweeper;
  const auto parsed = import_token(token);
  if (!parsed) throw Refusal(Status::kUnauthorised, "the token is not a signed JSON Web Token");
  const std::string algorithm = header_of(parsed.get(), CJOSE_HDR_ALG);
  if (algorithm != "RS256" && algorithm != "PS256" && algorithm != "ES256")
    throw Refusal(Status::kUnauthorised, "the token's algorithm must be RS256, PS256 or ES256");
  if (char* const critical =
          cjose_header_get_raw(cjose_jws_get_protected(parsed.get()), "crit", nullptr)) {
    cjose_get_dealloc()(critical);
    throw Refusal(Status::kUnauthorised, "the token needs extensions that Halvard lacks");
  }
  Verdict verdict{.key_id = header_of(parsed.get(), CJOSE_HDR_KID)};
  bool has_its_key = false;
  for (const auto& key : keys_) {
    if (!verdict.key_id.empty() && key->id != verdict.key_id) continue;
    has_its_key = !verdict.key_id.empty();
    if (std::ranges::count(key->algorithms, algorithm) == 0) continue;
    // An attempt leaves its digest in the object.
    const auto attempt = import_token(token);
    uint8_t* payload = nullptr;
    size_t size = 0;
    if (attempt && cjose_jws_verify(attempt.get(), key->jwk.get(), nullptr) &&
        cjose_jws_get_plaintext(attempt.get(), &payload, &size, nullptr)) {
      verdict.payload.emplace(reinterpret_cast<const char*>(payload), size);
      return verdict;
    }
  }
  if (has_its_key) throw Refusal(Status::kUnauthorised, "the token's signature is wrong");
  return verdict;
}

}  // namespace halvard::gateway
