#pragma once

#include "pipeline/retention/policy.hpp"
#include "runtime/polls.hpp"
#include "storage/log/roster_watch.hpp"

namespace halvard::retention {

/// Keeps asking all archivers how much they hold and how much room they have.
class UsageWatch {
 public:
  UsageWatch(Env& env, log::Roster roster, const std::string& instrument);

  /// Of those that take new events and answer. Nothing unless most do.
  std::optional<Usage> usage() const;
  /// Those that have a part in the instrument's events.
  std::vector<Address> holders() const;
  /// After a deletion, so that no older figure leads to another.
  void measure_again();
  /// Takes from `saved` the archives' sizes that it has not heard, and returns all that it knows.
  std::map<Address, uint64_t> merge_sizes(const std::map<Address, uint64_t>& saved);

 private:
  struct Heard {
    Usage usage;
    bool has_part = false;
    Instant at;
  };

  Duration pace() const;
  void take_round();
  void hear(const Address& archiver, const Message& message);

  Env& env_;
  log::Roster roster_;
  log::RosterWatch roster_watch_{env_, roster_};
  Packet question_;
  std::map<Address, Heard> heard_;
  /// They outlast `heard_`.
  std::map<Address, uint64_t> sizes_;

  Instant measured_from_;
  Polls polls_;
  Pending round_;
};

}  // namespace halvard::retention
