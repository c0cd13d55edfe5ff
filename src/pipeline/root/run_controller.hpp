#pragma once

#include <list>
#include <map>

#include "formats/commands.hpp"
#include "pipeline/frames/follower.hpp"
#include "pipeline/ingest/orders/command_client.hpp"
#include "pipeline/late/counter.hpp"
#include "pipeline/reduction/queue.hpp"
#include "pipeline/root/appender.hpp"
#include "pipeline/root/auditor.hpp"
#include "pipeline/root/gate_keeper.hpp"
#include "pipeline/root/motor_follower.hpp"
#include "pipeline/root/result_presets.hpp"
#include "pipeline/root/silence_watch.hpp"
#include "pipeline/windows/context.hpp"
#include "runtime/role.hpp"

namespace halvard::root {

/// Sees runs through, beside the frames: stops one at its preset of counts or of a result, keeps
/// its gate, suspends silent sensors, backfills histograms, commits final totals, has them audited,
/// and has late events counted. Every step is decided from the frame state, so a new root carries
/// on where the old one stopped.
class RunController {
 public:
  RunController(Context& context, const log::Roster& roster, Appender& appender,
                const Follower& follower, const MotorRests& rests);

  /// Call it whenever the follower has applied a commit.
  void advance();
  bool lacks_etcd() const { return auditor_.lacks_etcd(); }
  void add_to(Report& report) const {
    auditor_.add_to(report);
    late_counter_.add_to(report);
    reductions_.add_to(report);
    if (backfilling_) backfilling_->add_to(report, "a backfill");
    motor_follower_.add_to(report);
  }

 private:
  void enforce_presets();
  void backfill();
  void commit_backfill(const Backfill& order, const reduction::Outcome& outcome);
  void abandon_backfill(const Backfill& order, const std::string& cause);
  void finish();

  Context& context_;
  const log::Roster& roster_;
  Appender& appender_;
  const Follower& follower_;
  std::unique_ptr<CommandClient> commands_;
  GateKeeper gates_;
  std::list<SilenceWatch> silences_;
  /// By run, the stop at its preset, or the rest before that is tried again.
  std::map<RunId, Pending> stopping_;
  ResultPresets results_{context_.env, *context_.log, context_.instrument,
                         [this] { enforce_presets(); }};
  std::unique_ptr<reduction::Call> backfilling_;
  Pending abandoning_;
  Pending finishing_;
  catalogue::Editor editor_;
  Auditor auditor_;
  late::Counter late_counter_;
  reduction::Queue reductions_{context_.env, *context_.log, roster_, context_.instrument, editor_};
  MotorFollower motor_follower_;
};

}  // namespace halvard::root
