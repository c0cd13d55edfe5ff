#pragma once

#include "frames/follower.hpp"
#include "root/lookout.hpp"
#include "root/publisher.hpp"
#include "root/run_steward.hpp"
#include "runtime/lobby.hpp"

namespace halvard::root {

/// Follows the frame stream, and writes it while it leads. A standby has the leader's whole state
/// from that stream, so taking over is only fencing it and subscribing at its frontier.
class Root : public Role {
 public:
  /// Past this many links from standbys, the oldest is closed.
  static constexpr size_t kMaxWatchers = 16;
  /// With this many windows incomplete, no new one is published until the oldest completes.
  static constexpr size_t kMaxOpenWindows = 200'000;

  Root(Env& env, const Instrument& instrument, const log::Roster& roster, uint32_t index,
       size_t max_open_windows = kMaxOpenWindows);
  Report report() const override;

 private:
  struct Term {
    Term(Context& context, log::Writer& writer, const Follower& follower, size_t max_open_windows)
        : appender(writer, follower.book()),
          publisher(context, appender, max_open_windows),
          steward(context, appender, follower) {}

    Appender appender;
    Publisher publisher;
    RunSteward steward;
  };

  void stand_by();
  void take_over();
  void lead_if_ready();
  void applied(bool run_retired);
  void admit(std::unique_ptr<Link> link, const Message& first);
  void note_flow();
  void beat();

  Context context_;
  uint32_t index_;
  size_t max_open_windows_;
  std::unique_ptr<blobs::Client> blobs_;
  Follower follower_;
  Offset checkpoint_at_;
  Duration reluctance_{};
  Instant tried_at_;
  uint64_t takeovers_ = 0;
  Relapse slow_log_;
  std::unique_ptr<Lookout> lookout_;
  std::unique_ptr<log::Writer> writer_;
  /// Once the writer is open, the offset that the follower must reach before the term starts.
  std::optional<Offset> opened_at_;
  /// When the log last had nothing of ours to commit, or committed something.
  Instant flowing_at_;
  /// How long the log has lately kept this root waiting.
  Duration log_delay_{};
  bool struggling_ = false;
  std::unique_ptr<Term> term_;
  std::map<uint64_t, std::unique_ptr<Link>> watchers_;
  uint64_t next_watcher_ = 0;
  Pending beat_;
  Lobby lobby_;
};

}  // namespace halvard::root
