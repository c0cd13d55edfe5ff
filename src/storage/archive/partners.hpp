#pragma once

#include <set>

#include "storage/archive/copy_count.hpp"
#include "storage/archive/succession.hpp"

namespace halvard::archive {

/// What the other archivers have lately said of one stream, and what follows for this one. It does
/// no I/O. Time decides only when another steps in, and how long a claim is believed.
///
/// It speaks to the planned archivers and to those that speak to it. Once a second it also turns to
/// one more that would be chosen if it worked. All holders search the same order, and so they meet.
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
  /// Whether the planned archivers have spoken, or have had the time to.
  bool heard_all() const;
  /// The same, and they show all that the log can vouch for.
  bool settled() const;
  /// Those of all archivers that have not spoken, or whose word does not pass the test.
  std::vector<Address> all_but(const std::function<bool(const Holding&)>& test) const;
  /// Those to tell what this one holds, each with whether it is called on to take part. With
  /// `everyone`, that is all archivers.
  std::vector<std::pair<Address, bool>> audience(bool everyone) const;

  /// One that has the entry. `choice` decides among several.
  std::optional<Address> holder_of(Offset offset, uint64_t choice) const;
  log::Ranges held_by_any() const;
  /// The copies that count, with `own` as this one's.
  CopyCount copies(const log::Ranges& own) const;
  /// What this one need not hold, as it is safest with two that come before it.
  log::Ranges surplus() const;

 private:
  struct Heard {
    Holding holding;
    Instant at;
    /// Nothing if this host has not heard of its host yet.
    std::optional<size_t> rank;
  };

  void presume_planned(Instant now);
  const Holding* word_of(size_t rank) const;
  bool would_be_chosen(size_t rank, Succession::Able able) const;
  void search(const Succession::Able& able);

  Succession succession_;
  size_t own_;
  Instant started_;
  bool waited_ = false;
  std::map<Address, Heard> heard_;
  /// By rank, when each last said that it works.
  std::map<size_t, Instant> worked_;
  std::vector<size_t> chosen_;
  bool on_duty_ = false;
  bool has_standby_ = false;

  /// Those that are chosen, or would be if they worked.
  std::set<size_t> asked_;
  size_t next_to_ask_ = 0;
  Instant searched_at_;
};

}  // namespace halvard::archive
