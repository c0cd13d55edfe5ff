#pragma once

#include <functional>
#include <memory>
#include <string>

#include "gateway/http.hpp"
#include "gateway/stage.hpp"
#include "shell/real_env.hpp"

namespace halvard::gateway {

/// What the server hands requests to. Every method may throw a `Refusal`.
class Site {
 public:
  virtual ~Site() = default;

  virtual Work handle(const Request& request, Respond respond) = 0;
  /// What a WebSocket that is opened with this request shows.
  virtual Stage& stage_for(const Request& request) = 0;
  virtual bool is_valid(const std::string& token) = 0;
  virtual void require(Right right, const std::string& token, const Instrument& instrument) = 0;
};

struct Traffic {
  size_t connections = 0;
  size_t viewers = 0;
  uint64_t requests = 0;
  uint64_t refused = 0;
  uint64_t sent_bytes = 0;
};

/// Speaks HTTP and WebSocket, within the limits of docs/api.md. Destroying it ends its connections.
class Server {
 public:
  virtual ~Server() = default;
  virtual Traffic traffic() const = 0;
};

/// With `secure` it speaks only HTTPS. Throws an `Error` if it cannot listen.
std::unique_ptr<Server> make_server(shell::RealEnv& env, const shell::Route& route, bool secure,
                                    SiteCheck check, Site& site);

}  // namespace halvard::gateway
