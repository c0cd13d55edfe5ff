#pragma once

#include "log/log_nodes.hpp"
#include "pipeline/frames/frame_state.hpp"
#include "pipeline/ingest/orders/command_client.hpp"
#include "pipeline/root/root.hpp"
#include "sim/world.hpp"
#include "storage/store/faults.hpp"
#include "store/memory_file_system.hpp"
#include "system/judge.hpp"
#include "system/player.hpp"

namespace halvard::system {

/// One instrument with every role of the data's path, its sources and two viewers, in a simulated
/// world. All of it is the real protocol code.
class Cluster {
 public:
  using Adjust = std::function<void(Instrument&)>;
  using Plan = std::function<void(log::Roster&)>;

  /// `adjust` may change the instrument that the seed draws, and `replan` the roster.
  /// The seed also decides whether the nodes share a machine, unless they must be `apart`.
  /// `copies` is as in `pieces::Layout`.
  Cluster(uint64_t seed, size_t pulse_count, const Adjust& adjust = {},
          size_t max_held = OpenWindows::kMaxHeld, size_t part_bytes = kWindowPartBytes,
          const Plan& replan = {}, bool apart = false, uint32_t copies = pieces::kQuorum);

  /// Changes what the roles expect, but not what the sources do.
  void expect_close_delay(Duration delay) { instrument_.close_delay = delay; }
  /// Before the start: every process knows only `first`, until it is put in `informed` and started
  /// again. The sources that `first` lacks keep trying to join.
  void begin_as(Instrument first);
  std::set<Address> informed;
  /// Called by an ingest that has seen a makeup which it does not know.
  std::function<void()> on_outgrown;
  /// Lets the sources join, and starts the script. Returns false if they could not.
  [[nodiscard]] bool start();
  /// Sends a command, and notes the answer for the judge.
  void command(Command command);
  /// For a script with a second era: restarts timing once the first is saved, and lets the sources
  /// go on when all have joined again.
  void restart_timing_in_time();
  /// Stops a run that is still open, and waits until everything is saved, complete and audited.
  /// Returns how long it took for every window to be complete, or nothing if that never happened.
  std::optional<Duration> finish(Duration limit);
  /// Waits until the first viewer's frame state satisfies `holds`.
  [[nodiscard]] bool await_frame_state(const std::function<bool(const FrameState&)>& holds,
                                       Duration limit);
  /// Reads the summary and frame streams afresh, and returns every broken promise.
  std::vector<std::string> verdict();

  const Instrument& instrument() const { return instrument_; }
  Script& script() { return script_; }
  /// By source.
  const std::vector<Receipts>& receipts() const { return receipts_; }
  Instant started_at() const { return start_.value(); }
  /// When each frame first reached a viewer.
  const std::vector<std::pair<Instant, Frame>>& arrivals() const { return arrivals_; }
  /// When the last of its sources is due to close `window`.
  Instant closed_at(const Window& window) const;
  const Follower& follower_of(const Address& gateway);
  /// How often its follower has jumped to a checkpoint or started afresh, over all its lives.
  size_t restores_of(const Address& gateway) { return restores_[gateway]; }
  /// The audited runs that viewers have seen.
  const std::map<RunId, RunSummary>& retired() const { return retired_; }
  /// By role.
  const std::map<std::string, std::vector<Address>>& processes() const { return processes_; }
  /// The root that publishes, if one does.
  std::optional<Address> leader();
  /// The sum of a metric over the processes of a role, which must be alive.
  double metric(const std::string& role, const std::string& name);
  double roots_metric(const std::string& name) { return metric("root", name); }
  /// Every archiver returns with an empty disk.
  void lose_archive();
  void lose_archive(const Address& archiver);
  void replace_archive(const Address& archiver, std::shared_ptr<sim::MemoryFileSystem> disk);
  const auto& archive_disks() const { return archive_disks_; }
  store::DiskFault& archive_fault(const Address& archiver) { return archive_faults_[archiver]; }
  /// What the mergers and roots say is wrong.
  std::vector<std::string> tree_problems();
  /// Prints what the roles of the tree say is wrong.
  void print_reports();
  sim::World& world() { return world_; }
  sim::LogNodes& logs() { return logs_; }

 private:
  struct Viewer;

  template <class RoleType, class... Options>
  void add_role(const std::string& role, const std::string& name, uint32_t index,
                Options... options);
  const Instrument& known_to(const Env& env) const {
    return first_ && !informed.contains(env.address()) ? *first_ : instrument_;
  }
  void add_archivers();
  void add_tree(size_t max_held, size_t part_bytes, bool one_machine);
  void add_sources();
  void add_viewer(const Address& address);
  void show(Offset offset, const Commit& commit);
  void show_bins(Offset offset, const CommitBody& body);
  /// Returns the commit's offset in the frame stream.
  Offset show_summary(const log::Delivery& entry);
  bool is_complete();
  /// Waits until every run whose start was answered is retired.
  bool await_started_runs(Duration limit);
  bool first_era_is_saved() const;

  std::mt19937_64 random_;
  Instrument instrument_;
  std::optional<Instrument> first_;
  Script script_;
  std::optional<Instant> start_;
  std::vector<Receipts> receipts_;
  std::vector<Order> orders_;
  std::map<Offset, Bytes> shown_;
  std::map<Offset, uint64_t> shown_bins_;
  std::map<Address, size_t> restores_;
  std::vector<std::pair<Instant, Frame>> arrivals_;
  std::vector<std::string> violations_;
  std::map<std::string, std::vector<Address>> processes_;
  std::map<RunId, RunSummary> retired_;
  std::map<Address, std::shared_ptr<sim::MemoryFileSystem>> archive_disks_;
  std::map<Address, store::DiskFault> archive_faults_;
  sim::World world_;
  sim::LogNodes logs_;
  Env& operator_;
  std::unique_ptr<CommandClient> commands_;
  std::vector<Pending> commanding_;
  Pending restarting_;
};

/// The first few seeds whose instrument has mergers, and stand-ins or none.
std::vector<uint64_t> seeds_with(bool stand_in, size_t count);

/// A plan under which only bursts go as pieces. Those keep all their shares.
void keep_small_batches_inline(log::Roster& roster);

}  // namespace halvard::system
