#pragma once

#include "runtime/background_credit.hpp"
#include "storage/archive/stream_keeper.hpp"

namespace halvard::archive {

using Keepers = std::map<std::string, StreamKeeper>;

/// Fills the holes of an archiver's streams, in turn and one fetch at a time. It rests for as long
/// as it works, which leaves the disk and the network to live traffic.
class Repair {
 public:
  Repair(Env& env, Keepers& keepers)
      : env_(env), keepers_(keepers), credit_(env, 0.5, 0.5), urgent_credit_(env, 1, 1) {}

  /// Starts if it is idle and there is work.
  void advance();
  /// Call it before the stream's keeper goes.
  void forget(const std::string& stream);
  uint64_t repaired_entries() const { return repaired_entries_; }
  /// The disk fault that its last write met, if that is recent.
  std::string fault() const;

 private:
  bool start_any();
  bool start(StreamKeeper& keeper);

  Env& env_;
  Keepers& keepers_;
  std::string last_stream_;
  /// Where to look next in each stream, so that a hole that cannot be filled holds up no other.
  std::map<std::string, Offset> cursors_;
  uint64_t repaired_entries_ = 0;
  std::string fault_;
  Instant written_at_;
  BackgroundCredit credit_;
  /// For entries that it is handed because they have too few copies. Their holder serves no other
  /// heir of the stream, and it and this archiver each rest while the other works.
  BackgroundCredit urgent_credit_;
  /// A fetch and its write. While `requested_`, it has not started.
  BackgroundCredit::Step step_;
  bool requested_ = false;
  Pending work_;
};

/// How long the scrubber rests after a read, so that it gets through the archive in a week. It
/// leaves the disk to others for half of the time, if need be at the cost of a longer pass.
Duration scrub_rest(uint64_t archive_bytes, uint64_t read_bytes, Duration took);

/// Reads all that an archive holds, again and again. What fails to read leaves a hole for `Repair`.
class Scrubber {
 public:
  Scrubber(Env& env, std::shared_ptr<Directory> directory);

  /// How often it has read everything. Its first lap begins anywhere, and so does not count.
  uint64_t passes() const { return laps_ > 0 ? laps_ - 1 : 0; }
  bool stalled() const;

 private:
  struct Cursor;

  void step();

  Env& env_;
  std::shared_ptr<Cursor> cursor_;
  uint64_t laps_ = 0;
  std::optional<Instant> reading_since_;
  Pending step_;
};

}  // namespace halvard::archive
