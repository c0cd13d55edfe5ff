#pragma once

#include <functional>
#include <string>

#include "base/error.hpp"
#include "cluster/access/level_record.hpp"
#include "platform/real_env.hpp"

namespace halvard::cluster {

struct Insistence;

/// An operator's order to a supervisor. Only members of the cluster can send one.
struct SupervisorOrder {
  static constexpr MessageType kType = 0x0601;

  enum class Kind : uint8_t {
    /// To `halvard up`: read the facility file again.
    kReload,
    /// To a node.
    kReplaceWorker,
    /// To a node, and on several hosts to any `halvard up`, which records it for the `nodes`.
    kDrain,
    kUndrain,
    /// To any `halvard up`, which tells the others.
    kDrainHost,
    kUndrainHost,
    kPartEtcd,
    /// To `halvard up`: become the installed program, and replace the processes by it.
    kUpgrade,
    /// To `halvard up`: hand the work over and end the processes, for a reboot. And take that back.
    kStandDown,
    kResume,
    kRaiseLevel,
  };

  Kind kind = Kind::kReload;
  Address worker;
  /// If not empty, the path on the node's host of the program that its workers run from now on.
  std::string program;
  std::string host;
  /// The first pulse under a reloaded file's descriptions. Without it, the next possible one.
  std::optional<Pulse> at;
  std::vector<Address> nodes;
  /// For an order that may move a member of etcd: where the sender saw them at work.
  std::vector<std::string> etcd_hosts;
  /// The hosts that stand down together, and for how long at most.
  std::vector<std::string> leaving;
  int64_t limit_ns = 0;
  LevelRecord level;
  MSGPACK_DEFINE(kind, worker, program, host, at, nodes, etcd_hosts, leaving, limit_ns, level)
};

struct SupervisorReply {
  static constexpr MessageType kType = 0x0602;

  /// Empty if the order is being carried out.
  std::string error;
  MSGPACK_DEFINE(error)
};

/// Calls `obey` for each order. An `Error` that it throws goes back to the sender.
void take_orders(shell::RealEnv& env, std::function<void(const SupervisorOrder&)> obey);

/// Runs `env` until the request is answered. Throws `Error` if it is not.
Message exchange(shell::RealEnv& env, const Address& to, Packet request);

template <class Reply, class Request>
Reply ask(shell::RealEnv& env, const Address& to, const Request& request) {
  const Message message = exchange(env, to, Packet::of(request));
  std::optional<Reply> reply = decode<Reply>(message.body);
  if (message.type != Reply::kType || !reply) throw Error("{}: its answer is malformed", to);
  return std::move(*reply);
}

/// Runs `env` until the order is answered. Throws `Error` unless it was accepted.
void give_order(shell::RealEnv& env, const Address& to, const SupervisorOrder& order);
/// The same for the `halvard up` of each host, all at once. A host answers only once its disk has
/// the outcome, and obeys however late that is. So the limit should be long.
void order_hosts(shell::RealEnv& env, const std::vector<std::string>& hosts,
                 const SupervisorOrder& order, const Insistence& insistence);

}  // namespace halvard::cluster

MSGPACK_ADD_ENUM(halvard::cluster::SupervisorOrder::Kind)
