#pragma once

#include "storage/archive/waymarks.hpp"

namespace halvard::archive {

/// Copies a stream's new entries from its feed to its files. What it skips or loses on the way is a
/// hole like any other.
class Follower {
 public:
  Follower(Stream& stream, Waymarks& waymarks) : stream_(stream), waymarks_(waymarks) {}

  /// Starts, or skips ahead, if it is not following from `kept_from` or later.
  void follow(Offset kept_from);
  void stop();
  /// Has all that has come, and all that repair has written, synced and read back.
  void secure();
  /// Unless it is nothing, events whose reach is that or more wait, and leave the room to older
  /// ones.
  void hold_back_from(std::optional<Pulse> reach) { held_from_ = reach; }

  std::span<const log::Entry> waiting() const { return waiting_; }
  /// What it has taken, and has not written yet.
  OffsetRange unwritten() const { return {written_, reader_ ? Offset::max() : written_}; }
  bool starved() const { return starved_; }
  bool stalled() const;
  const std::string& failure() const { return failure_; }

 private:
  void take(log::Entry entry);
  void write();
  /// How many of the first that wait fit, and have no events or are due the room.
  ptrdiff_t admitted_when_starved();
  void on_written(const std::string& failure);

  Stream& stream_;
  Waymarks& waymarks_;
  std::unique_ptr<log::Reader> reader_;
  Offset next_;
  Offset written_;
  std::vector<log::Entry> waiting_;
  size_t waiting_bytes_ = 0;
  /// Whether the next write is to secure.
  bool securing_ = false;
  bool starved_ = false;
  std::optional<Pulse> held_from_;
  Pending writing_;
  Instant writing_since_;
  std::string failure_;
  /// After a failure, it starts again at the next `secure`.
  bool resting_ = false;
};

/// Gives the room to the oldest events of one instrument's streams, while any of them lacks it. A
/// run is filed, and can go, only once all have archived it, so room that a stream took for later
/// runs might never come back. Call it whenever the room has been measured.
void share_room(std::span<Follower* const> followers, uint64_t room_bytes);

}  // namespace halvard::archive
