#pragma once

#include <nlohmann/json.hpp>

#include <memory>
#include <string>

#include "base/error.hpp"
#include "base/time.hpp"
#include "sdk/client/access.hpp"

namespace halvard::client {

/// A gateway's answer that is neither a success nor a 503.
class Refused : public Error {
 public:
  Refused(unsigned status, const std::string& cause) : Error("{}", cause), status_(status) {}

  /// Whether it is about the request, and not about the token or how often it asks.
  bool is_final() const { return status_ != 401 && status_ != 403 && status_ != 429; }
  /// Whether what it asks for is in neither the log nor an archive.
  bool is_gone() const { return status_ == 410; }

 private:
  unsigned status_;
};

/// Blocking calls to one instrument's HTTP API (docs/reference/api.md), at whichever gateway
/// answers. Each throws an `Error` with the gateway's words if it is refused, or if `patience` runs
/// out.
class Api {
 public:
  struct File {
    std::string body;
    /// Its `Content-Disposition`.
    std::string disposition;
    /// Its `Halvard-Notes`: a JSON list of sentences, or nothing.
    std::string notes;
  };

  Api(Access access, const std::string& instrument, Duration patience = 15s);
  ~Api();

  /// `path` follows `/api/instruments/NAME`, as in `/runs`.
  std::string fetch(const std::string& path);
  File download(const std::string& path);
  nlohmann::json get(const std::string& path);
  /// It includes every order that has been answered, unless a `stale` one will do.
  nlohmann::json state(bool stale = false) { return get(stale ? "/state" : "/state?stale=false"); }
  /// Takes effect once, however often it has to be sent.
  nlohmann::json command(nlohmann::json body);
  /// The same for an address that takes an `id` and no ticket.
  nlohmann::json post(const std::string& path, nlohmann::json body);
  /// Asks another gateway next, since one that is cut off from the log has no news.
  void move_on();
  Duration patience() const { return patience_; }
  void set_patience(Duration patience) { patience_ = patience; }

 private:
  class Connection;

  File call(const std::string& path, const std::string& body);

  Access access_;
  std::string prefix_;
  Duration patience_;
  size_t current_ = 0;
  std::unique_ptr<Connection> connection_;
};

}  // namespace halvard::client
