#include "cluster/access/sign_on_settings.hpp"

#include <algorithm>

#include "model/instrument/strict_table.hpp"

namespace halvard::cluster {

SignOnSettings load_sign_on(const toml::table& table) {
  const StrictTable keys(
      table, {"issuer", "client_id", "scope", "name_claim", "proposals_claim", "steer_claim"});
  const auto text = [&keys](const char* key, std::optional<std::string> fallback = {}) {
    std::string value = keys.text(key, std::move(fallback));
    if (value.empty()) keys.fail(key, fmt::format("'{}' cannot be empty", key));
    return value;
  };
  SignOnSettings settings{.issuer = text("issuer"),
                          .client_id = text("client_id"),
                          .scope = text("scope", "openid profile"),
                          .name_claim = text("name_claim", "preferred_username"),
                          .proposals_claim = text("proposals_claim", "proposals"),
                          .steer_claim = text("steer_claim", "steer")};
  if (const auto cause = check_provider_url(settings.issuer))
    keys.fail("issuer", "'issuer' " + *cause);
  if (fmt::format(" {} ", settings.scope).find(" openid ") == std::string::npos)
    keys.fail("scope", "'scope' must include openid");
  return settings;
}

std::optional<std::string> check_provider_url(std::string_view url) {
  constexpr size_t kMostBytes = 2048;
  const bool secure = url.starts_with("https://");
  if (!secure && !url.starts_with("http://")) return "must begin with https://";
  const auto is_unfit = [](unsigned char letter) { return letter <= ' ' || letter >= 0x7f; };
  if (url.size() > kMostBytes || std::ranges::any_of(url, is_unfit))
    return fmt::format("must have at most {} characters of ASCII, and no spaces", kMostBytes);
  url.remove_prefix(url.find("//") + 2);
  const std::string_view authority = url.substr(0, url.find('/'));
  const std::string_view host = authority.substr(0, authority.find(':'));
  const auto is_of_name = [](unsigned char letter) {
    return std::isalnum(letter) != 0 || letter == '-' || letter == '.';
  };
  if (host.empty() || !std::ranges::all_of(host, is_of_name) ||
      authority.find_first_not_of("0123456789", host.size() + 1) != std::string_view::npos) {
    return "must have a host's name or an IPv4 address, with or without a port";
  }
  if (!secure && host != kLocalHost && host != "localhost")
    return "must begin with https://, unless it is on loopback";
  return std::nullopt;
}

}  // namespace halvard::cluster
