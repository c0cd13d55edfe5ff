#pragma once

#include "runtime/polls.hpp"
#include "runtime/role.hpp"

namespace halvard::retention {

/// To a host's `halvard up`.
struct RuleRequest {
  static constexpr MessageType kType = 0x0631;
  std::string instrument;
  MSGPACK_DEFINE(instrument)
};

struct RuleReply {
  static constexpr MessageType kType = 0x0632;
  /// The same text on all hosts whose facility files give the instrument the same rule.
  std::string rule;
  MSGPACK_DEFINE(rule)
};

/// Keeps asking the hosts for an instrument's rule. A host that was away during a change has the
/// old facility file, so no host's own is reason enough to delete anything.
class RuleWatch {
 public:
  /// The names of the working hosts, by the address of each one's `halvard up`.
  using Hosts = std::function<std::map<Address, std::string>()>;

  RuleWatch(Env& env, const std::string& instrument, std::string own_rule, Hosts hosts);

  /// Whether most hosts have just confirmed the rule, and none that answers has another.
  bool is_agreed() const;
  void add_to(Report& report) const;

 private:
  struct Heard {
    bool agrees = false;
    Instant at;
  };

  Duration pace() const;
  void take_round();
  std::vector<std::string> hosts_that(bool agree) const;

  Env& env_;
  Packet question_;
  std::string own_rule_;
  Hosts find_hosts_;
  std::map<Address, std::string> hosts_;
  std::map<Address, Heard> heard_;
  Instant began_ = env_.now();
  Polls polls_;
  Pending round_;
};

}  // namespace halvard::retention
