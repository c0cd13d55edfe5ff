#pragma once

#include "model/instrument/instrument.hpp"
#include "pipeline/reduction/messages.hpp"
#include "runtime/role.hpp"
#include "storage/log/roster_watch.hpp"

namespace halvard::reduction {

/// Has a reduction done. It asks one reducer to coordinate it, and one more whenever those that it
/// has asked are gone, silent or getting nowhere.
class Call {
 public:
  /// `done` may destroy it. `instrument` outlives it.
  Call(Env& env, log::Roster roster, const Instrument& instrument, const Request& request,
       std::function<void(Outcome)> done);

  /// How many have been counted so far.
  uint64_t events() const { return events_; }
  /// `what` names the reduction in a sentence.
  void add_to(Report& report, std::string_view what) const;

 private:
  struct Asked {
    std::unique_ptr<Link> link;
    Instant heard_at;
    Instant moved_at;
    uint64_t steps = 0;
  };

  void review();
  void ask_next();

  Env& env_;
  log::Roster roster_;
  log::RosterWatch roster_watch_{env_, roster_};
  const Instrument& instrument_;
  Packet request_;
  std::function<void(Outcome)> done_;
  std::map<Address, Asked> asked_;
  size_t turn_ = 0;
  uint64_t events_ = 0;
  Instant moved_at_;
  Pending reviewing_;
};

}  // namespace halvard::reduction
