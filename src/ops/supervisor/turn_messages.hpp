#pragma once

// Between a host's `halvard up` and the commands that take the hosts in turn. Programs of different
// levels exchange these, so fields are only ever added.

#include <string>
#include <vector>

#include "cluster/access/level_record.hpp"
#include "runtime/message.hpp"

namespace halvard::cluster {

struct ProgramRequest {
  static constexpr MessageType kType = 0x0641;
  /// Whether to try the installed program, for `objection`.
  bool trying = false;
  MSGPACK_DEFINE(trying)
};

struct ProgramReport {
  static constexpr MessageType kType = 0x0642;
  /// These three are of the program that `halvard up` runs.
  std::string version;
  Level oldest = 0;
  Level newest = 0;
  LevelRecord level;
  /// Drawn at each start of `halvard up`.
  uint64_t start = 0;
  /// Whether any of the host's processes runs another program than the installed one.
  bool outdated = false;
  /// Whether it has ended all its processes, for a reboot.
  bool stood_down = false;
  /// Why it cannot be upgraded to the installed program, or rebooted with it.
  std::string objection;
  MSGPACK_DEFINE(version, oldest, newest, level, start, outdated, stood_down, objection)
};

/// To the hosts of etcd's members, again and again while a command runs.
struct TurnNotice {
  static constexpr MessageType kType = 0x0643;
  /// Drawn by the command.
  uint64_t command = 0;
  /// Those whose turn it is. Their silence does not count for so long, even if the command dies.
  std::vector<std::string> hosts;
  int64_t leave_ns = 0;
  /// Whether this is the command's last notice.
  bool last = false;
  MSGPACK_DEFINE(command, hosts, leave_ns, last)
};

struct TurnReply {
  static constexpr MessageType kType = 0x0644;
  /// Whether another command has just given notice, and this one must not go on.
  bool taken = false;
  MSGPACK_DEFINE(taken)
};

}  // namespace halvard::cluster
