#pragma once

#include "pipeline/frames/follower.hpp"
#include "pipeline/root/event_problems.hpp"
#include "pipeline/root/published_state.hpp"
#include "pipeline/root/publisher.hpp"
#include "pipeline/root/run_controller.hpp"
#include "pipeline/root/sensor_history.hpp"
#include "runtime/new_links.hpp"
#include "storage/archive/offline_service.hpp"

namespace halvard::root {

/// Gathers every window, follows the summary and frame streams, and writes both while it leads. A
/// standby has the leader's frame state from the summaries, and its bins from the tree. So it
/// publishes as soon as it has fenced the summary stream, and saves bins once it has the frame
/// stream too.
class Root : public Role {
 public:
  /// It keeps the frames of `max_held` incomplete windows in memory.
  Root(Env& env, const Instrument& instrument, const log::Roster& roster, uint32_t index,
       size_t max_held = OpenWindows::kMaxHeld);
  Report report() const override;

 private:
  struct Stream {
    std::unique_ptr<log::Writer> writer;
    /// Once the writer is open, the offset of its first append.
    std::optional<Offset> opened_at;
  };
  /// What a root needs to lead. It has it once the frame stream's frame state has come near the
  /// summaries.
  struct Prepared {
    explicit Prepared(Root& root);

    PublishedState published;
    Gathering gathering;
  };
  struct Term {
    explicit Term(Root& root);

    /// The frame stream's offset of its first commit.
    Offset first;
    FrameSaver saver;
    Appender appender;
    Publisher publisher;
    /// It starts with the saver.
    std::optional<RunController> controller;
    Pending idle;
    /// When it began, or its summaries last committed.
    Instant committed_at;
  };

  void stand_by();
  void step_down();
  void take_over(std::string_view why);
  void open_frames();
  void on_summary(const SummaryHead& head);
  void on_saved(const Commit* commit);
  /// Does whatever a change in either stream allows.
  void advance();
  void read_summaries();
  void lead_if_ready();
  void send_inherited_bins();
  bool awaits_old_sensors();
  void record_old_sensors();
  void save_if_ready();
  void inform_watch();
  std::optional<LeaderProgress> progress() const;
  void admit(std::unique_ptr<Link> link, const Message& first);

  Context context_;
  log::Roster roster_;
  /// Bins have links of their own, so that nothing waits behind them.
  std::unique_ptr<log::Client> bins_log_;
  uint32_t index_;
  std::unique_ptr<blobs::Client> blobs_;
  Follower follower_;
  RecentSummaries recent_;
  /// The frame stream's offset after the newest summary that is known.
  Offset summarised_;
  /// The same when it first read a summary. Earlier frames may be from long ago.
  std::optional<Offset> first_summarised_;
  Offset checkpoint_at_;
  uint64_t takeovers_ = 0;
  bool has_seen_a_leader_ = false;
  /// When it last committed, from losing the lead until it is prepared again.
  std::optional<Instant> led_until_;
  tree::PeerGroup peers_;
  std::unique_ptr<Prepared> prepared_;
  LeaderWatch::Waits waits_;
  std::unique_ptr<LeaderWatch> watch_;
  Stream summaries_;
  Stream frames_;
  ProgressSender progress_;
  BinsSender early_bins_;
  Tracer tracer_;
  /// A standby keeps these too, so that they outlast a change of the leader.
  EventProblems event_problems_{context_.instrument};
  MotorRests motor_rests_{context_.instrument, follower_.frame_state()};
  std::optional<uint32_t> former_leader_;
  std::unique_ptr<Term> term_;
  /// Only for frames that 8c0f843 left.
  std::optional<SensorHistory> sensor_history_;
  std::optional<std::vector<SensorChange>> old_sensors_;
  Pending awaiting_old_sensors_;
  /// Null unless the cluster has no archivers.
  std::unique_ptr<archive::OfflineService> reducer_;
  NewLinks new_links_;
};

}  // namespace halvard::root
