#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "runtime/env.hpp"

namespace halvard::shell {

inline constexpr const char* kTokensKey = "tokens";
inline constexpr size_t kMaxTokens = 2000;

/// One right on one instrument, or on all of them if `instrument` is `*`.
struct Grant {
  Right right = Right::kWatch;
  std::string instrument;
  bool operator==(const Grant&) const = default;
  MSGPACK_DEFINE(right, instrument)
};

/// Whoever holds a token.
struct Principal {
  std::string name;
  std::vector<Grant> grants;
  /// If it has any, its rights hold only for the runs of these, and only through a gateway.
  std::vector<std::string> proposals;
  /// The instruments whose descriptions it may change though it has proposals, or `*`.
  std::vector<std::string> describes;
  /// By the wall clock. 0 means never.
  int64_t expires_ns = 0;

  /// Administering includes every right, and steering includes watching.
  bool may(Right right, std::string_view instrument) const;
  bool may_describe(std::string_view instrument) const;
  bool has_limits() const { return !proposals.empty() || expires_ns != 0; }
  bool has_expired() const;
  bool operator==(const Principal&) const = default;

  /// To a program that knows no limits, a token with any has no rights.
  void msgpack_pack(auto& packer) const {
    const std::vector<Grant> none;
    has_limits()
        ? msgpack::type::make_define_array(name, none, grants, proposals, describes, expires_ns)
              .msgpack_pack(packer)
        : msgpack::type::make_define_array(name, grants).msgpack_pack(packer);
  }
  void msgpack_unpack(const msgpack::object& packed);
};

/// The valid tokens, by the SHA-256 of each. It is the value of `kTokensKey` in etcd, and each host
/// with an ingest or a gateway keeps a copy, from which an old or empty etcd gets it back.
struct TokenTable {
  uint32_t format = 1;
  std::map<std::string, Principal> by_digest;
  /// Rises with every change, whatever becomes of etcd's revisions.
  int64_t version = 0;
  /// The last `kMaxTokens` revoked digests, each with the version that revoked it. They matter when
  /// an old table is changed before a copy has brought it up to date.
  std::map<std::string, int64_t> revoked;
  MSGPACK_DEFINE(format, by_digest, version, revoked)

  /// Nothing if it is unreadable. An absent key gives an empty table.
  static std::optional<TokenTable> from(const MetaValue& stored);
  /// Takes the newer table's tokens, less those that either has revoked.
  void merge(const TokenTable& other);
  void revoke(const std::string& digest);
  bool operator==(const TokenTable&) const = default;
};

}  // namespace halvard::shell

MSGPACK_ADD_ENUM(halvard::Right)
