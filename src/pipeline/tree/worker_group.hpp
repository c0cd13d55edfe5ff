#pragma once

#include <map>
#include <set>
#include <variant>

#include "model/instrument/revision.hpp"
#include "pipeline/tree/replayer.hpp"
#include "pipeline/worker/messages.hpp"
#include "runtime/hedge.hpp"

namespace halvard::tree {

/// A node's workers. It gives each task to its home worker, and also to a sibling when that one is
/// late or away. The first answer counts.
class WorkerGroup {
 public:
  /// A worker with this many unanswered tasks gets no more for now. If it is late too, a sibling
  /// does them, and it makes up its totals from the log.
  static constexpr size_t kMaxUnanswered = 64;
  /// Nor does one that has left this much unread.
  static constexpr size_t kMaxUnreadBytes = size_t{64} << 20;
  static constexpr double kSavedHedges = 16;

  struct Job {
    std::variant<worker::Task, worker::SumTask> task;
    std::shared_ptr<const Settings> settings;
    uint32_t home = 0;
    std::function<void(worker::Result)> done;
  };

  /// Owns a job: dropping it withdraws the job.
  using Ticket = std::shared_ptr<void>;

  /// `on_empty` is called when the last worker has gone.
  WorkerGroup(Env& env, Replayer& replayer, bool stand_in, std::function<void()> on_empty);

  void enlist(uint32_t index, std::unique_ptr<Link> link);
  /// `job.done` is called once, never from inside this call. The worker group outlives the ticket.
  [[nodiscard]] Ticket submit(Job job);
  /// Notes a task without events, for its home to hear of when it is next woken. Returns false if
  /// the task must be submitted after all.
  [[nodiscard]] bool let_sleep(uint32_t home, const worker::Task& task, uint64_t settings_version);
  /// Passes a table on while it is prefetched. `kept` are the tables that the prefetch now has.
  void send_ahead(const TableSection& section, const Bytes& bytes, bool whole,
                  const TableValues& kept);
  bool empty() const { return members_.empty(); }
  /// Whether every worker has work, and none has been heard for long.
  bool is_silent() const;
  void add_to(Report& report) const;

 private:
  struct Member {
    bool has_room() const {
      return folds.size() < kMaxUnanswered &&
             (folds.empty() || link->backlog_bytes() < kMaxUnreadBytes);
    }

    bool holds(uint64_t id) const { return folds.contains(id) || sums.contains(id); }
    bool is_idle() const { return folds.empty() && sums.empty(); }

    std::unique_ptr<Link> link;
    uint64_t settings_version = 0;
    SentTables tables;
    /// The tables among its `ComingTables`, and whether it has all of the next one so far.
    std::set<uint64_t> ahead;
    bool follows_sections = false;
    std::set<uint64_t> folds;
    std::set<uint64_t> sums;
    /// The empty windows that it has not been told of.
    std::map<ShareSet, worker::Task> slept;
    /// When it last said anything, or was given work while it had none.
    Instant active_at;
    /// A hedge has passed it over, and it has said nothing since.
    bool late = false;
    Report report;
  };

  struct Work : Job {
    /// Absent if only its home may do it.
    std::optional<Hedge> hedge;
  };

  bool is_excused(uint64_t id, Instant since) const;
  void pass_over(uint64_t id);
  bool needs_sibling(uint64_t id, const Work& job) const;
  void queue(uint64_t id, const Work& job);
  /// Gives out what is queued, as far as there is room.
  void place();
  /// Returns false if no sibling has room.
  bool place_at_sibling(uint64_t id, Work& job);
  void place_all();
  void give(uint32_t index, uint64_t id, Job& job);
  void receive(uint32_t index, const Message& message);
  void accept(Member& member, worker::Result result);
  void forget(uint32_t index);
  void unqueue(uint64_t id);
  void dismiss(uint32_t index);
  void withdraw(uint64_t id);

  Env& env_;
  Replayer& replayer_;
  bool may_stand_in_;
  std::function<void()> on_empty_;
  Patience usual_fold_;
  Patience usual_sum_;
  HedgeBudget budget_{kSavedHedges};
  std::map<uint32_t, Member> members_;
  std::map<uint64_t, Work> jobs_;
  /// The jobs that each home has yet to be given, and those that may need a sibling. An answer
  /// looks only at the first of each, so its cost does not grow with what waits.
  std::map<uint32_t, std::set<uint64_t>> for_home_;
  std::set<uint64_t> for_sibling_;
  uint64_t next_id_ = 1;
  uint64_t stand_in_tasks_ = 0;
  uint64_t part_tasks_ = 0;
  uint64_t lost_tasks_ = 0;
};

}  // namespace halvard::tree
