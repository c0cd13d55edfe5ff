#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "runtime/env.hpp"

namespace halvard::shell {

/// Where a process listens. A dialler takes the Unix socket if there is one, and otherwise TLS.
struct Route {
  /// In a directory that only the cluster's user can enter.
  std::filesystem::path socket;
  std::string host;
  /// 0 if it does not listen on TCP.
  uint16_t port = 0;
  /// Where the host's last known address is kept for later processes. May be empty.
  std::filesystem::path address_file;
};

/// What the two ends of a link must agree on. 0 stands for unknown, and agrees with anything.
struct LinkIdentity {
  uint64_t cluster = 0;
  /// A digest of the description of the instrument that either end belongs to.
  uint64_t description = 0;
};
using Identify = std::function<LinkIdentity(const Address& from, const Address& to)>;

bool is_loopback(const std::string& host);
/// The address that a server on `host` binds: the host itself if it is loopback, or else any.
std::string listening_address(const std::string& host);

/// How a process proves who it is, and recognises the cluster.
struct Credentials {
  /// The certificate of the cluster's authority, as PEM text.
  std::string authority;
  /// A member's certificate and key. An outsider has none, and shows its token instead.
  std::filesystem::path certificate;
  std::filesystem::path key;
  /// A member's token is the operator's, which has every right.
  std::string token;
  /// An HTTPS server shows this other certificate to callers who ask for one of these names.
  std::vector<std::string> aliases;
  std::filesystem::path alias_certificate;
  std::filesystem::path alias_key;

  bool member() const { return !key.empty(); }
};

/// All that a `RealEnv` knows about the cluster around it.
struct Network {
  /// Nothing if the address is unknown.
  std::function<std::optional<Route>(const Address&)> route;
  std::vector<Address> etcd;
  Credentials credentials;
  /// Where a listener keeps its copy of the tokens, for starting without etcd. May be empty.
  std::filesystem::path token_cache;
  Identify identify = [](const Address&, const Address&) { return LinkIdentity(); };
  /// If set, it gives those for each new link, in place of `credentials`.
  std::function<Credentials()> current_credentials;
  /// If set, it gives another pointer whenever routes may have changed, and links then follow them.
  std::function<std::shared_ptr<const void>()> edition;
};

}  // namespace halvard::shell
