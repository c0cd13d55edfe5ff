#include "sdk/client/url.hpp"

#include "base/error.hpp"

namespace halvard::client {

Url parse_url(std::string_view text) {
  Url url{.secure = text.starts_with("https://")};
  if (!url.secure && !text.starts_with("http://")) throw Error("'{}' is not an HTTP URL", text);
  text.remove_prefix(text.find("//") + 2);
  text = text.substr(0, text.find('/'));
  url.authority = text;
  url.port = url.secure ? "443" : "80";
  if (const size_t colon = text.rfind(':'); colon != std::string::npos && !text.ends_with(']')) {
    url.port = text.substr(colon + 1);
    text = text.substr(0, colon);
  }
  url.host = text.starts_with('[') && text.ends_with(']') ? text.substr(1, text.size() - 2) : text;
  if (url.host.empty()) throw Error("the URL of a gateway names no host");
  return url;
}

}  // namespace halvard::client
