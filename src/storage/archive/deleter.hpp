#pragma once

#include <set>

#include "storage/archive/deletion_walk.hpp"
#include "storage/archive/directory.hpp"
#include "storage/archive/messages.hpp"
#include "storage/archive/timing_watch.hpp"

namespace halvard::archive {

/// Keeps one instrument's `Deletions` on the disk and carries them out, a chunk at a time so that
/// archiving goes on. It frees space before it needs any.
///
/// The list that it finds at its start may be of a history that a restore has undone, and the
/// chunks may be a backup's. So it first checks the landmarks, and then walks such chunks' streams
/// again.
class Deleter {
 public:
  /// What the log and the other archivers can give of a stream. Nothing while that is not known.
  using Elsewhere = std::function<std::optional<log::Ranges>(const std::string& stream)>;

  /// `streams` are those of the directory that have the instrument's events.
  Deleter(Env& env, log::Client& log, std::shared_ptr<Directory> directory,
          const Instrument& instrument, const std::vector<std::string>& streams,
          Elsewhere elsewhere);
  Deleter(const Deleter&) = delete;
  Deleter& operator=(const Deleter&) = delete;

  void add(const std::vector<Deletion>& deletions);
  /// Of those without a landmark, forgets the ones that end after `pulse`, as another history's.
  void forget_after(Pulse pulse);
  /// The timing stream has gone on from a restore, perhaps before this process could see it grow.
  /// So the landmarks beyond its end are of the history that was undone.
  void note_fork();
  bool has_forked() const { return forked_; }

  /// Until then, nothing may be done because of `deletions`.
  bool checked() const { return unchecked_.empty(); }
  const Deletions& deletions() const { return deletions_; }
  /// Those that their landmarks show to be of the log's history, even before all are checked.
  std::vector<Deletion> proven() const;
  uint64_t digest() const { return digest_; }
  /// While it is, holes in the streams may be its own.
  bool busy() const { return working_.waiting(); }
  DeleteReply progress() const;
  const std::string& failure() const { return failure_; }

 private:
  struct Job;
  using Grounds = std::map<std::string, DeletionWalk::Ground>;

  void check_next();
  /// While the timing stream stands still short of `later`, finds the latest that it has.
  void check_before(log::Landmark later);
  void forget(const std::function<bool(const Deletion&)>& undone);
  void on_change();
  void start();
  void step(const std::shared_ptr<Job>& job);
  void finish(const Job& job);
  /// Walks a stream again once it is known that nobody can fill them.
  void watch_open_holes();

  Env& env_;
  log::Client& log_;
  std::shared_ptr<Directory> directory_;
  const Instrument& instrument_;
  Elsewhere elsewhere_;
  /// By stream. While it is busy, only background work touches what they hold.
  std::shared_ptr<Grounds> grounds_ = std::make_shared<Grounds>();
  Deletions deletions_;
  uint64_t digest_ = 0;
  /// Whether the disk lags behind `deletions_`, or has chunks that they have not been applied to.
  bool due_ = false;
  /// The streams with such chunks.
  std::set<std::string> restored_;
  std::set<log::Landmark> unchecked_;
  std::optional<log::LandmarkCheck> check_;
  std::optional<log::LandmarkCheck> earlier_check_;
  std::optional<TimingWatch> timing_watch_;
  std::optional<log::Landmark> present_;
  bool forked_ = false;
  uint64_t freed_bytes_ = 0;
  std::string failure_;
  Pending working_;
  Pending watching_;
  Instant working_since_;
};

}  // namespace halvard::archive
