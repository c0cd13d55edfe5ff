#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <string>

#include "platform/real_env.hpp"
#include "serve/api/limits.hpp"
#include "serve/http/http.hpp"
#include "serve/http/memory_room.hpp"
#include "serve/http/token_shares.hpp"
#include "serve/live/live_state.hpp"

namespace halvard::gateway {

/// What all of a gateway's threads have served.
struct Traffic {
  std::atomic<size_t> connections = 0;
  std::atomic<size_t> viewers = 0;
  std::atomic<size_t> strangers = 0;
  std::atomic<uint64_t> requests = 0;
  std::atomic<uint64_t> refused = 0;
  std::atomic<uint64_t> sent_bytes = 0;
  TokenShares shares;
  MemoryRoom room;
};

/// A connection that has asked to become a WebSocket. It may go to another thread.
struct Upgrade;

/// What the server hands requests to. Every method may throw a `Refusal`.
class Site {
 public:
  virtual ~Site() = default;

  virtual Work handle(const Request& request, Respond respond) = 0;
  /// What takes over a WebSocket that is opened with this request.
  virtual std::function<void(std::shared_ptr<Upgrade>)> admitter_for(const Request& request) = 0;
  virtual bool is_valid(const std::string& token) = 0;
  /// It never throws.
  virtual size_t body_limit(std::string_view /*target*/, const std::string& /*token*/) {
    return kMaxBodyBytes;
  }
  /// Returns the runs that the right holds for. Called on the WebSockets' threads too.
  virtual Scope require(Right right, const Caller& caller, const Instrument& instrument) = 0;

  Traffic traffic;
};

/// Speaks HTTP, within the limits of docs/reference/api.md. Destroying it ends its connections.
class Server {
 public:
  virtual ~Server() = default;
  /// It holds for open connections too.
  virtual void set_check(SiteCheck check) = 0;
};

/// With `secure` it speaks only HTTPS. Throws an `Error` if it cannot listen.
std::unique_ptr<Server> make_server(shell::RealEnv& env, const shell::Route& route, bool secure,
                                    SiteCheck check, Site& site);

/// The WebSockets of one instrument, on its live state's thread. Destroying it ends them.
class ViewerSockets {
 public:
  virtual ~ViewerSockets() = default;
  virtual void admit(Upgrade& upgrade) = 0;
};

std::unique_ptr<ViewerSockets> make_viewer_sockets(shell::RealEnv& env, Site& site,
                                                   LiveState& live);

}  // namespace halvard::gateway
