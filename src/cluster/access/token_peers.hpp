#pragma once

// A gateway, ingest or log node that cannot reach etcd learns of new and revoked tokens from the
// others. One that reaches none of them can neither save a token's data nor pass its commands on.

#include "cluster/access/cluster_file.hpp"
#include "platform/real_env.hpp"

namespace halvard::cluster {

/// Both the question and the answer. Only members may send it.
struct KnownTokens {
  static constexpr MessageType kType = 0x06e0;
  /// An encoded `TokenTable`.
  Bytes table;
  MSGPACK_DEFINE(table)
};

/// Makes `env` check tokens. It exchanges lists with a few others each second, in turn, for as long
/// as etcd does not vouch for its own.
class TokenPeers {
 public:
  TokenPeers(shell::RealEnv& env, const Cluster& cluster);

 private:
  void exchange();

  shell::RealEnv& env_;
  shell::Access& access_;
  ClusterFile file_;
  uint64_t next_;
  std::map<Address, std::pair<Instant, std::unique_ptr<Link>>> asked_;
  Pending exchanging_;
};

}  // namespace halvard::cluster
