#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "instrument/instrument.hpp"
#include "log/client.hpp"
#include "runtime/env.hpp"
#include "runtime/role.hpp"

namespace boost::asio {
class io_context;
namespace ssl {
class context;
}
}  // namespace boost::asio

namespace halvard::gateway {

/// Who a token belongs to, and what it allows.
struct Grant {
  /// Empty for a caller without a token.
  std::string user;
  std::function<bool(Right, std::string_view instrument)> may;
};

struct Options {
  /// Where HTTP is served: a numeric address and a port.
  std::string host = "127.0.0.1";
  uint16_t port = 0;
  /// With it the gateway speaks HTTPS. Off loopback it refuses to start without.
  std::shared_ptr<boost::asio::ssl::context> tls;
  /// Every gateway's URL, such as `http://127.0.0.1:8400`. No other Host or Origin is served.
  std::vector<std::string> urls;
  /// Nothing for a wrong or revoked token. The token is empty if the caller gave none. It is asked
  /// for every request, and again every second for every viewer, so it must be cheap.
  std::function<std::optional<Grant>(std::string_view token)> authorise;

  std::vector<Instrument> instruments;
  log::Roster roster;
  std::vector<Address> gateways;
  /// The built page. If empty, it is looked for beside the program.
  std::filesystem::path page;

  /// Makes an `Env` that only dials, on another context, which one other thread will run. Each
  /// instrument's bins are handled on such a thread, so that they never delay a summary.
  std::function<std::shared_ptr<Env>(boost::asio::io_context&)> make_env;
};

/// Serves the page and the API of docs/api.md. `io` is the context that runs `env`.
/// Throws `Error` if it cannot listen.
std::unique_ptr<Role> make_gateway(Env& env, boost::asio::io_context& io, Options options);

}  // namespace halvard::gateway
