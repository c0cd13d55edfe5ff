#include "serve/http/http.hpp"

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>

#include <algorithm>
#include <array>

#include "sdk/client/url.hpp"

namespace halvard::gateway {
namespace {

constexpr std::array kLoopbackNames{"localhost", "127.0.0.1", "::1"};

std::string unescape(std::string_view text) {
  std::string plain;
  for (size_t at = 0; at < text.size(); ++at) {
    auto byte = static_cast<uint8_t>(text[at]);
    if (byte == '%') {
      const std::string_view digits = text.substr(at + 1, 2);
      if (std::from_chars(digits.begin(), digits.end(), byte, 16).ptr - digits.begin() != 2) {
        throw Refusal(Status::kBadRequest, "a % in the address lacks its two hexadecimal digits");
      }
      at += 2;
    }
    plain += static_cast<char>(byte);
  }
  return plain;
}

std::vector<std::string> pieces_of(std::string_view text, const char* separator) {
  std::vector<std::string> pieces;
  boost::split(pieces, text, boost::is_any_of(separator));
  std::erase(pieces, "");
  return pieces;
}

bool contains(const auto& list, const std::string& item) {
  return std::ranges::find(list, item) != list.end();
}

}  // namespace

Response json_response(const Json& json) {
  return {.body = {Bytes::copy_of(to_text(json))}};
}

Response error_response(Status status, std::string_view cause) {
  Response response = json_response({{"error", cause}});
  response.status = status;
  if (status == Status::kUnauthorised) response.headers["WWW-Authenticate"] = "Bearer";
  return response;
}

void parse_target(std::string_view target, Request& request) {
  const size_t mark = std::min(target.find('?'), target.size());
  for (const std::string& piece : pieces_of(target.substr(0, mark), "/")) {
    request.path.push_back(unescape(piece));
  }
  for (const std::string& pair : pieces_of(target.substr(std::min(mark + 1, target.size())), "&")) {
    const size_t equals = std::min(pair.find('='), pair.size());
    request.query[unescape(pair.substr(0, equals))] =
        unescape(pair.substr(std::min(equals + 1, pair.size())));
  }
}

Json query_as_json(const Request& request, const std::vector<std::string_view>& texts) {
  Json json = Json::object();
  for (const auto& [key, text] : request.query) {
    Json& value = json[key] = text;
    if (std::ranges::find(texts, key) != texts.end()) continue;
    if (const auto whole = parse_number<uint64_t>(text)) {
      value = *whole;
    } else if (const auto number = parse_number<double>(text); number && std::isfinite(*number)) {
      value = *number;
    } else if (text == "true" || text == "false") {
      value = text == "true";
    }
  }
  return json;
}

SiteCheck::SiteCheck(const std::vector<std::string>& gateway_urls)
    : hosts_(kLoopbackNames.begin(), kLoopbackNames.end()) {
  for (const std::string& text : gateway_urls) {
    const client::Url url = client::parse_url(boost::to_lower_copy(text));
    const std::string scheme = url.secure ? "https://" : "http://";
    if (scheme_.empty()) scheme_ = scheme;
    hosts_.push_back(url.host);
    origins_.push_back(scheme + url.authority);
    if (contains(kLoopbackNames, url.host)) origins_.push_back(scheme + "localhost:" + url.port);
  }
}

void SiteCheck::check(std::string_view host, std::string_view origin) const {
  // Any port will do, so that the page works through a tunnel.
  const std::string own = scheme_ + boost::to_lower_copy(std::string(host));
  std::string name;
  try {
    name = client::parse_url(own).host;
  } catch (const Error&) {
    throw Refusal(Status::kBadRequest, "the Host header is missing, or names no host");
  }
  if (!contains(hosts_, name)) {
    throw Refusal(Status::kForbidden, "this gateway is not called '{:.100}'", host);
  }
  if (!origin.empty() && origin != own && !contains(origins_, std::string(origin))) {
    throw Refusal(Status::kForbidden, "a page from '{:.100}' may not use this gateway", origin);
  }
}

}  // namespace halvard::gateway
