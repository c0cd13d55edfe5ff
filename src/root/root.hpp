#pragma once

#include "frames/follower.hpp"
#include "root/lookout.hpp"
#include "root/publisher.hpp"
#include "root/run_steward.hpp"
#include "runtime/lobby.hpp"

namespace halvard::root {

/// Follows the summary and frame streams, and writes both while it leads. A standby has the
/// leader's whole state from them, but for the bins of its last frames. So taking over is fencing
/// both, subscribing at the summaries' frontier, and having those bins folded again meanwhile.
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
  struct Stream {
    std::unique_ptr<log::Writer> writer;
    /// Once the writer is open, the offset of its first append.
    std::optional<Offset> opened_at;
  };
  struct Term {
    Term(Root& root, const std::vector<Summary>& unsaved);

    FrameSaver saver;
    Appender appender;
    Publisher publisher;
    RunSteward steward;
    Pending idle;
  };

  void stand_by();
  void take_over();
  void lead_if_ready();
  void on_summary(const SummaryHead& head);
  void applied(bool run_retired);
  void saw_commit(Pulse published);
  void admit(std::unique_ptr<Link> link, const Message& first);
  void note_flow();
  /// Whether frames wait for something that would hold any root back.
  bool is_held_back() const;
  void beat();

  Context context_;
  /// Bins have links of their own, so that nothing waits behind them.
  std::unique_ptr<log::Client> bins_log_;
  uint32_t index_;
  size_t max_open_windows_;
  std::unique_ptr<blobs::Client> blobs_;
  Follower follower_;
  RecentSummaries recent_;
  /// The frame stream's offset after the newest summary that is known.
  Offset summarised_;
  Pulse published_;
  Offset checkpoint_at_;
  Duration reluctance_{};
  Instant tried_at_;
  uint64_t takeovers_ = 0;
  Relapse slow_log_;
  std::unique_ptr<Lookout> lookout_;
  Stream summaries_;
  Stream frames_;
  /// When the summary stream last had nothing of ours to commit, or committed something.
  Instant flowing_at_;
  /// The same for the frame stream.
  Instant saving_at_;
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
