#include "cluster/access/token_peers.hpp"

#include "cluster/access/source_routes.hpp"

namespace halvard::cluster {
namespace {

constexpr size_t kTokenPeersAtOnce = 3;
constexpr Duration kTokenPeerPatience = 5s;

}  // namespace

TokenPeers::TokenPeers(shell::RealEnv& env, const Cluster& cluster)
    : env_(env),
      access_(env.access()),
      file_(cluster),
      next_(env.random()),
      exchanging_(env.after(shell::kTokenRefresh, [this] { exchange(); })) {
  env.answer(KnownTokens::kType, [&access = access_](const Message& message) {
    (void)dispatch(message, [&](const KnownTokens& theirs) { access.learn(theirs.table); });
    return Packet::of(KnownTokens{access.known()});
  });
}

void TokenPeers::exchange() {
  exchanging_ = env_.after(shell::kTokenRefresh, [this] { exchange(); });
  std::erase_if(asked_, [this](const auto& one) { return one.second.first <= env_.now(); });
  if (access_.is_current()) return;
  std::vector<Address> peers;
  for (const Process& process : file_.current()->facility.processes()) {
    const Address address = process.address();
    if (answers_routes(process) && address != env_.address() && !asked_.contains(address))
      peers.push_back(address);
  }
  for (size_t count = 0; count < std::min(kTokenPeersAtOnce, peers.size()); ++count) {
    const Address& peer = peers[next_++ % peers.size()];
    auto& [until, link] = asked_[peer] = {env_.now() + kTokenPeerPatience, env_.dial(peer)};
    link->on_close = [&until = until](const std::string& /*reason*/) { until = {}; };
    link->on_message = [this, &until = until](const Message& message) {
      if (dispatch(message, [this](const KnownTokens& theirs) { access_.learn(theirs.table); }))
        until = {};
    };
    link->send(KnownTokens{access_.known()});
  }
}

}  // namespace halvard::cluster
