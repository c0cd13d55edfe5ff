#pragma once

#include "storage/archive/messages.hpp"
#include "storage/log/client.hpp"

namespace halvard::archive {

/// What the other archivers have lately said of one stream, and what follows for this one. It does
/// no I/O. Time decides only when a spare steps in, and how long a claim is believed.
class Partners {
 public:
  /// `archivers` are as in `Roster::keepers`.
  Partners(Address own, std::vector<Address> archivers, Instant now);

  void hear(Holding holding, Instant now);
  /// Forgets those that have been silent for long.
  void review(Instant now);

  bool is_keeper() const { return is_keeper(own_); }
  /// Whether this archiver takes new entries: it is a keeper, or stands in for one.
  bool on_duty() const { return is_keeper() || standing_in_; }
  /// Whether all that may hold the stream have spoken, or have had the time to.
  bool heard_all() const;
  /// Whether each of the stream's archivers has spoken, and shows all that the log can vouch for.
  bool all_shown() const;
  /// The same, or they have had the time to.
  bool settled() const { return waited_ || all_shown(); }
  /// Whether every other keeper has spoken lately. If not, it cannot know what is held twice.
  bool hears_keepers(Instant now) const;
  /// Those to tell what this one holds.
  std::vector<Address> audience() const;

  /// One that has the entry. `choice` decides among several.
  std::optional<Address> holder_of(Offset offset, uint64_t choice) const;
  log::Ranges held_by_any() const;
  /// What is on two machines, counting `own` as this one's.
  log::Ranges held_twice(const log::Ranges& own) const;
  /// What no other archiver needs to hold.
  log::Ranges held_by_both_keepers() const;

 private:
  struct Heard {
    Holding holding;
    Instant at;
  };

  bool is_keeper(const Address& archiver) const;

  Address own_;
  std::vector<Address> archivers_;
  Instant started_;
  bool waited_ = false;
  std::map<Address, Heard> heard_;
  /// When each keeper last said that it works.
  std::map<Address, Instant> worked_;
  bool standing_in_ = false;
};

}  // namespace halvard::archive
