#pragma once

#include <deque>

#include "runtime/role.hpp"
#include "storage/archive/follower.hpp"
#include "storage/archive/giver.hpp"
#include "storage/archive/history_check.hpp"
#include "storage/archive/lag.hpp"
#include "storage/archive/start_check.hpp"

namespace halvard::archive {

/// Whether a write has failed, and for another cause than a full disk.
bool is_disk_fault(const std::string& failure);

/// Does this archiver's part in keeping one stream on two disks. On duty, it takes the new entries,
/// and copies the old ones that are not safe without it. A keeper with room copies all of the open
/// terms. It also copies what it is handed as an heir. It gives up what two that precede it have,
/// but on duty only of closed terms.
class StreamKeeper {
 public:
  explicit StreamKeeper(Stream stream);
  StreamKeeper(const StreamKeeper&) = delete;
  StreamKeeper& operator=(const StreamKeeper&) = delete;

  /// Call it several times a second, and with `secure` once a second. `deletions` is as in
  /// `Holding`.
  void advance(bool secure, std::optional<uint64_t> deletions);
  /// For when the roster has changed.
  void follow(Succession succession);

  Stream& stream() { return stream_; }
  const Stream& stream() const { return stream_; }
  /// Whether it has neither entries nor a part in the stream, and so can go.
  bool is_over() const { return !stream_.partners.has_part() && stream_.files.written().empty(); }
  const HistoryCheck& check() const { return check_; }
  Follower& follower() { return follower_; }
  Giver& giver() { return giver_; }
  const Giver& giver() const { return giver_; }
  /// Whether it is handing entries on, or giving them up.
  bool is_moving() const { return giver_.under_way() || has_surplus_; }
  /// Whether it only holds closed terms for others, and so need not be advanced as often.
  bool only_holds() const;
  /// Whether it lacks entries that it has been handed.
  bool inherits() const {
    return !stream_.partners.handed().empty() && !inheritance(stream_.files.held()).empty();
  }
  /// The same, and they have too few copies.
  bool inherits_last_copies() const;
  /// Without its `deletions`.
  Holding holding() const;
  /// As `StartCheck::done`.
  bool confirmed() const { return start_check_.done() || is_guest(); }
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

  /// What its precedence follows from: its rank, whether it is an heir, and the terms' length.
  using Standing = std::tuple<size_t, bool, uint64_t>;

  Standing standing() const;
  log::Ranges missing(const log::Ranges& present) const;
  log::Ranges inheritance(const log::Ranges& present) const;
  log::Ranges obtainable() const;
  /// Whether it came to the stream with nothing, and is at most an heir. Nobody relies on it then.
  bool is_guest() const {
    return began_empty_ && !stream_.partners.is_planned() && !stream_.partners.on_duty();
  }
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
  void drop_unreadable(Offset kept_from);
  void judge_pace();
  void add_losses(const log::Ranges& lost, Report& report) const;

  Stream stream_;
  Waymarks waymarks_{stream_};
  Follower follower_{stream_, waymarks_};
  HistoryCheck check_{stream_, waymarks_};
  StartCheck start_check_{stream_};
  /// From when a new plan makes it a keeper until it has all that the former one may have had.
  std::optional<StartCheck> takeover_check_;
  Giver giver_{stream_};
  bool began_empty_ = stream_.files.written().empty();
  /// The last `held`, `checking`, `room` and `hands`.
  std::tuple<log::Ranges, bool, Room, log::Ranges> announced_;
  uint64_t announcements_ = 0;
  /// Whether it found a chunk to give up when it last looked.
  bool has_surplus_ = false;
  Pending dropping_;
  /// The `standing` by which it began that. Nobody may count on another until it has ended.
  Standing dropping_as_;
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
