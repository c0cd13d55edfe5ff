#pragma once

#include <deque>

#include "runtime/role.hpp"
#include "storage/archive/follower.hpp"
#include "storage/archive/history_check.hpp"
#include "storage/archive/lag.hpp"
#include "storage/archive/start_check.hpp"

namespace halvard::archive {

/// Whether a write has failed, and for another cause than a full disk.
bool is_disk_fault(const std::string& failure);

/// Does this archiver's part in keeping one stream on two disks. On duty, it takes the new entries,
/// and copies the old ones that are not safe without it. A keeper with room copies all. Off duty,
/// it gives up what two that come before it have.
class StreamKeeper {
 public:
  explicit StreamKeeper(Stream stream);
  StreamKeeper(const StreamKeeper&) = delete;
  StreamKeeper& operator=(const StreamKeeper&) = delete;

  /// Call it several times a second, and with `secure` once a second. `deletions` is as in
  /// `Holding`.
  void advance(bool secure, std::optional<uint64_t> deletions);

  Stream& stream() { return stream_; }
  const Stream& stream() const { return stream_; }
  /// Whether it has neither entries nor a part in the stream, and so can go.
  bool is_over() const { return !stream_.partners.has_part() && stream_.files.written().empty(); }
  const HistoryCheck& check() const { return check_; }
  /// Without its `deletions`.
  Holding holding() const;
  /// As `StartCheck::done`.
  bool confirmed() const { return start_check_.done(); }
  bool starved() const { return follower_.starved() && stream_.deleter.checked(); }
  /// Whether its writes stall, or end in a disk fault.
  bool finds_disk_unsound() const;
  /// The entries that belong here, are not here, and can be fetched.
  log::Ranges repairable() const;
  /// As `Deleter::Elsewhere`.
  std::optional<log::Ranges> elsewhere() const;
  /// Whether it may yet show old entries that it does not show now.
  bool filling() const;
  void add_to(Report& report) const;

 private:
  /// The files ended at `end` at that time.
  struct Mark {
    Instant time;
    Offset end;
  };

  log::Ranges missing(const log::Ranges& present) const;
  log::Ranges obtainable() const;
  /// The missing entries that are not written off.
  log::Ranges holes() const;
  bool deleting() const { return stream_.has_events && stream_.deleter.busy(); }
  Room room() const;
  bool has_room_to_copy() const;
  /// Whether it has a question that only the word of all archivers settles.
  bool asks_everyone() const;
  Offset releasable(Offset kept_from);
  void announce(bool always, std::optional<uint64_t> deletions);
  void drop_surplus();
  void judge_pace();
  void add_losses(const log::Ranges& lost, Report& report) const;

  Stream stream_;
  Waymarks waymarks_{stream_};
  Follower follower_{stream_, waymarks_};
  HistoryCheck check_{stream_, waymarks_};
  StartCheck start_check_{stream_};
  /// The last `held`, `checking` and `room`.
  std::tuple<log::Ranges, bool, Room> announced_;
  Pending dropping_;
  /// The rank by which it began that. Nobody may count on a better one until it has ended.
  size_t dropping_rank_ = 0;
  Lag lag_;

  /// One for each second that the log still keeps.
  std::deque<Mark> marks_;
  /// The log need not keep the entries before this for its readers.
  Offset aged_;
  Offset released_;
  /// As in `Feed::set_progress`.
  Offset secured_;
};

}  // namespace halvard::archive
