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

  /// What it has taken, and has not written yet.
  OffsetRange unwritten() const { return {written_, reader_ ? Offset::max() : written_}; }
  bool starved() const { return starved_; }
  bool stalled() const;
  const std::string& failure() const { return failure_; }

 private:
  void take(log::Entry entry);
  void write();
  /// How many of the first that wait have no events, and fit.
  ptrdiff_t admitted_without_events();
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
  Pending writing_;
  Instant writing_since_;
  std::string failure_;
  /// After a failure, it starts again at the next `secure`.
  bool resting_ = false;
};

}  // namespace halvard::archive
