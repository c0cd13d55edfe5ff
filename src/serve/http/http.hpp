#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/codec.hpp"
#include "base/time.hpp"
#include "serve/api/fields.hpp"
#include "serve/api/scope.hpp"

namespace halvard::gateway {

struct Caller {
  std::string token;
  /// Whether it is on loopback, and the kernel says that it is the gateway's own user, or root.
  bool own_user = false;
};

struct Request {
  std::string method;
  /// Decoded, and split at its slashes.
  std::vector<std::string> path;
  std::map<std::string, std::string> query;
  Caller caller;
  /// It may be too large to copy on the serving thread.
  std::shared_ptr<const std::string> body;
  /// How long it lay in its socket after its last byte came, if it has a body.
  Duration unread{};
  /// Its `Host` header, in lower case and without the port.
  std::string host;
  /// The site fills these in, once it knows who the caller is.
  std::string user;
  Scope scope;
};

struct Response {
  Status status = Status::kOk;
  std::string content_type = "application/json";
  Rope body;
  std::map<std::string, std::string> headers;
  /// Kept until the response has been sent.
  std::shared_ptr<void> ticket;
  /// So many bytes follow `body`. `more` is asked for them part by part while the request's `Work`
  /// lives, and answers later. An empty part breaks the response off.
  uint64_t more_bytes = 0;
  std::function<void(std::function<void(Bytes)>)> more;
};

/// Call it once, at once or later.
using Respond = std::function<void(Response)>;
/// The work on a request. Dropping it abandons the request.
using Work = std::shared_ptr<void>;

Response json_response(const Json& json);
Response error_response(Status status, std::string_view cause);

/// Fills in the path and query from a request line's target. Throws a `Refusal`.
void parse_target(std::string_view target, Request& request);

/// A query as the JSON object that it stands for. Only `texts` stay text.
Json query_as_json(const Request& request, const std::vector<std::string_view>& texts);

/// Keeps foreign pages out: they cannot set `Origin`, and after rebinding a name of their own to
/// this machine they cannot set `Host`.
class SiteCheck {
 public:
  /// The first has the scheme that the gateway itself speaks.
  explicit SiteCheck(const std::vector<std::string>& gateway_urls);

  /// `origin` is empty unless a browser sent the request. Throws a `Refusal`.
  void check(std::string_view host, std::string_view origin) const;

 private:
  std::vector<std::string> hosts_;
  std::vector<std::string> origins_;
  std::string scheme_;
};

}  // namespace halvard::gateway
