#pragma once

#include <set>

#include "storage/archive/copy_count.hpp"
#include "storage/archive/succession.hpp"

namespace halvard::archive {

/// Longer than a restart, and far shorter than the log takes to fill.
inline constexpr Duration kAwayAfter = 10s;

/// What the other archivers have lately said of one stream, and what follows for this one. It does
/// no I/O. Time decides only when another steps in, and how long a claim is believed.
///
/// It speaks to the planned archivers and to those that speak to it. Once a second it also turns to
/// one more that would be chosen if it worked. All holders search the same order, and so they meet.
/// Once a term is closed, it also speaks to the heirs.
class Partners {
 public:
  /// `own` is one of the succession.
  Partners(const Address& own, Succession succession, Instant now);

  /// For when the roster has changed.
  void follow(Succession succession, Instant now);
  void hear(Holding holding, Instant now);
  /// Forgets those that have been silent for long, and chooses again. `room` and `knows_log` are
  /// this archiver's own, as in `Holding`.
  void review(Instant now, Room room, bool knows_log);
  /// Call it before each `review`. A process that was paused has heard nobody meanwhile, so it
  /// waits for the others as after its start.
  void note_running(Instant now);
  /// From now on the heirs may hold entries.
  void note_closed_term() { has_closed_term_ = true; }

  const Succession& succession() const { return succession_; }
  const Terms& terms() const { return succession_.terms(); }
  size_t rank() const { return own_; }
  bool is_keeper() const { return own_ < std::min(log::kArchiveCopies, succession_.planned()); }
  bool is_planned() const { return own_ < succession_.planned(); }
  /// Whether this archiver takes new entries: it is chosen, or another counts on it.
  bool on_duty() const { return on_duty_; }
  /// Whether it has any part in the stream, apart from holding entries.
  bool has_part() const;
  /// Whether a third with room would take over from one that filled up.
  bool has_standby() const { return has_standby_; }
  /// Those that take new entries, as this one sees it.
  std::vector<Address> takers() const;
  /// The same, but none while it is new to the stream and has not met the others. Until then it
  /// goes by those that called it.
  std::vector<Address> counted_on() const;

  /// Whether every holder that can reach it has had the time to speak.
  bool waited() const { return waited_; }
  /// Whether it has run for that long, under whichever plans. A change of the plan begins the other
  /// wait afresh, and comes just when a host's copies must be made again.
  bool has_listened() const { return has_listened_; }
  /// Whether the planned archivers and any heirs have spoken, or have had the time to.
  bool heard_all() const;
  /// As in `Holding`.
  std::optional<std::vector<Address>> holders() const;
  /// The same, and they show all that the log can vouch for.
  bool settled() const;
  /// Those of all archivers that have not spoken, or whose word does not pass the test.
  std::vector<Address> all_but(const std::function<bool(const Holding&)>& test) const;
  /// Those to tell what this one holds, each with whether it is called on to take part. They
  /// include the `first` so many of the order.
  std::vector<std::pair<Address, bool>> audience(size_t first) const;
  /// Null unless it has spoken lately.
  const Holding* word_of(const Address& archiver) const;
  /// Of one that has spoken lately, and is in the order.
  size_t word_rank(const Address& archiver) const { return heard_.at(archiver).rank.value(); }
  /// Of those that have spoken lately, and whose disks are in service.
  void add_fills(std::map<Address, Fill>& fills) const;

  /// One that has the entry. `choice` decides among several.
  std::optional<Address> holder_of(Offset offset, uint64_t choice) const;
  log::Ranges held_by_any() const;
  /// The copies that count of the entries from `from` on, with `own` as this one's.
  CopyCount copies(const log::Ranges& own, Offset from = {}) const;
  /// What is as safe as it can be without this one.
  const log::Ranges& safest_elsewhere() const;
  /// What of `own` is not as safe as it can be, even with this one.
  log::Ranges exposed(const log::Ranges& own) const;
  /// By rank, what of `own` each holds as the only other.
  std::map<size_t, log::Ranges> pairs_in(const log::Ranges& own) const;
  /// What of `own` this one need not hold, as it is safest with two that precede it.
  log::Ranges surplus(const log::Ranges& own) const;
  /// What this one is to copy as an heir.
  const log::Ranges& handed() const { return handed_; }
  /// What is held by those that see to further copies themselves.
  log::Ranges mended() const;

 private:
  struct Heard {
    Holding holding;
    Instant at;
    /// Nothing if this host has not heard of its host yet.
    std::optional<size_t> rank;
  };

  void presume_planned(Instant now);
  const Holding* word_of(size_t rank) const { return word_of(succession_.address(rank)); }
  void gather_handed();
  /// Whether others that have had the time to hear from it know of nothing that it holds.
  bool is_excused(const Address& archiver) const;
  /// Whether its copies count.
  bool counts(const Heard& heard) const;
  bool would_be_chosen(size_t rank, Succession::Able able) const;
  void search(const Succession::Able& able);

  Succession succession_;
  size_t own_;
  Instant started_;
  std::optional<Instant> ran_at_;
  Instant awake_since_;
  bool waited_ = false;
  bool has_listened_ = false;
  bool has_closed_term_ = false;
  std::map<Address, Heard> heard_;
  /// By rank, when each last said that it works.
  std::map<size_t, Instant> worked_;
  std::vector<size_t> chosen_;
  bool on_duty_ = false;
  bool has_standby_ = false;
  log::Ranges handed_;
  /// Nothing once a word has changed it.
  mutable std::optional<log::Ranges> safest_elsewhere_;

  /// Those that are chosen, or would be if they worked.
  std::set<size_t> asked_;
  size_t next_to_ask_ = 0;
  Instant searched_at_;
};

}  // namespace halvard::archive
