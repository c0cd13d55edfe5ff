#include "serve/sign_on/claims.hpp"

#include "formats/proposals.hpp"
#include "sdk/client/url.hpp"
#include "serve/api/fields.hpp"

namespace halvard::gateway {
namespace {

constexpr size_t kMostUserNameBytes = 256;

/// A claim that is one item, a list of them, or absent. Proposals are often whole numbers.
std::vector<std::string> items_of(const Json& claims, const std::string& name) {
  const Json claim = claims.value(name, Json());
  std::vector<std::string> items;
  if (claim.is_null()) return items;
  for (const Json& item : claim.is_array() ? claim : Json::array({claim})) {
    if (!item.is_string() && !item.is_number_unsigned())
      throw Error("its claim '{}' must be text, a whole number, or a list of those", name);
    items.push_back(item.is_string() ? item.get<std::string>() : item.dump());
  }
  return items;
}

/// Above 0, and without overflow.
int64_t time_ns_of(const Json& claims, const char* name) {
  const Json seconds = claims.value(name, Json());
  if (!seconds.is_number()) throw Error("its claim '{}' must be a time", name);
  return std::llround(std::clamp(seconds.get<double>(), 1.0, 9e9) * 1e9);
}

/// It has an `@`, which the name of none of the cluster's own tokens has.
std::string user_name_in(const Json& claims, const cluster::SignOnSettings& settings) {
  const Json claim = claims.value(settings.name_claim, claims.value("sub", Json()));
  const std::string name = claim.is_string() ? claim.get<std::string>() : "";
  const auto is_control = [](unsigned char letter) { return letter < ' ' || letter == 0x7f; };
  if (name.empty() || name.size() > kMostUserNameBytes || std::ranges::any_of(name, is_control)) {
    throw Error("its claim '{}' must be a name of 1 to {} bytes, on one line", settings.name_claim,
                kMostUserNameBytes);
  }
  return name.find('@') != std::string::npos ? name
                                             : name + "@" + client::parse_url(settings.issuer).host;
}

}  // namespace

Claims Claims::read(std::string_view payload, const cluster::SignOnSettings& settings) try {
  const Json claims = parse_json(payload);
  if (!claims.is_object() || claims.value("iss", Json()) != settings.issuer)
    throw Error("its issuer is not {}", settings.issuer);
  if (std::ranges::count(items_of(claims, "aud"), settings.client_id) == 0)
    throw Error("its audience is not '{}'", settings.client_id);
  shell::Principal user{.name = user_name_in(claims, settings),
                        .grants = {{Right::kWatch, "*"}},
                        .proposals = items_of(claims, settings.proposals_claim),
                        .expires_ns = time_ns_of(claims, "exp")};
  if (user.proposals.empty())
    throw Error("its claim '{}' names no proposal", settings.proposals_claim);
  if (const auto cause = check_proposals(user.proposals)) throw Error("{}", *cause);
  for (std::string& instrument : items_of(claims, settings.steer_claim))
    user.grants.push_back({Right::kSteer, std::move(instrument)});
  return {std::move(user), claims.contains("nbf") ? time_ns_of(claims, "nbf") : 0};
} catch (const Error& error) {
  throw Refusal(Status::kUnauthorised, "the token is not accepted: {}", error.what());
}

}  // namespace halvard::gateway
