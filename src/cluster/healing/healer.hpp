#pragma once

#include <functional>

#include "base/codec_sets.hpp"
#include "cluster/healing/verdict.hpp"
#include "runtime/polls.hpp"
#include "runtime/role.hpp"

namespace halvard::cluster {

/// To a host's `halvard up`, each second.
struct RollCall {
  static constexpr MessageType kType = 0x0607;
  /// The hosts that it is to try to reach.
  std::set<std::string> suspects;
  /// By the caller's facility file, which may be stale.
  int64_t replace_after_s = 0;
  MSGPACK_DEFINE(suspects, replace_after_s)
};

struct RollAnswer {
  static constexpr MessageType kType = 0x0608;
  /// 0 from a host that takes no part in any.
  uint64_t cluster = 0;
  uint64_t changes = 0;
  uint64_t basis = 0;
  /// The suspects that it has tried in vain for a while, and those that have answered it.
  std::set<std::string> misses;
  std::set<std::string> hears;
  MSGPACK_DEFINE(cluster, changes, basis, misses, hears)
};

/// One host's part in healing. The hosts of etcd's members call the roll of all. Before one of them
/// replaces a host, it has all the others try to reach that. It records its decision in etcd before
/// it acts, so there is only one for each state of the places.
class Healer {
 public:
  /// What the host goes by.
  struct Standing {
    Facility facility;
    /// 0 while it takes no part in the cluster.
    uint64_t cluster = 0;
    /// As in `HostRecord`, but for a change that too few hosts have made.
    uint64_t changes = 0;
    /// False while it has such a change.
    bool settled = true;
  };

  /// `act` puts a recorded decision in force, and leads to a call of `follow`.
  Healer(Env& env, std::string host, std::function<void(const Decision&)> act);

  void follow(Standing standing);
  RollAnswer answer(const RollCall& call);
  /// These hosts are being rebooted, so their silence does not count for this long. It ends the
  /// leave of any others.
  void give_leave(std::set<std::string> hosts, Duration length);
  void add_to(Report& report) const;

 private:
  /// Times are counted in rounds, so that a pause of this host condemns no other.
  struct Watch {
    RollAnswer answer;
    /// Since its `halvard up` answered, and since any of its processes did.
    Duration unanswered_for{};
    Duration quiet_for{};
    bool ever_heard = false;
    /// For how much longer another host wants to know.
    Duration asked_for{};
  };

  bool calls_the_roll() const;
  void take_round();
  void ask(const std::string& host, const Watch& watch, const RollCall& call);
  void hear(const Address& from, const Message& message);
  void take_sightings();
  RollCall next_call() const;
  void record(Decision decision);
  void act_on(const Decision& decision);

  Env& env_;
  std::string host_;
  std::function<void(const Decision&)> act_;
  Standing standing_;
  uint64_t basis_ = 0;
  /// By host, the processes that answer for it while its `halvard up` does not.
  std::map<std::string, std::vector<Address>> processes_;
  std::map<Address, std::string> hosts_;
  std::map<std::string, Watch> watches_;
  std::set<std::string> on_leave_;
  Duration leave_left_{};
  Sightings sightings_;
  HostsVerdict verdict_;
  Polls polls_;
  Pending round_;
  Pending recording_;
};

}  // namespace halvard::cluster
