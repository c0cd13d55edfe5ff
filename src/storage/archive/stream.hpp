#pragma once

#include "storage/archive/deleter.hpp"
#include "storage/archive/feed.hpp"
#include "storage/archive/idleness.hpp"
#include "storage/archive/partners.hpp"
#include "storage/blobs/client.hpp"

namespace halvard::archive {

/// With this much waiting for the disk, a stream takes no more, and the feed keeps the rest.
inline constexpr size_t kMaxWaitingBytes = size_t{16} << 20;

/// What all of an archiver's streams share.
struct Context {
  Env& env;
  log::ArchivePort& port;
  log::Client& log;
  blobs::Client& blobs;
  std::shared_ptr<Directory> directory;
  /// The size at which a chunk is finished.
  uint64_t chunk_bytes = 0;
  int64_t started_ns = env.wall_ns();
  /// How much more the archive may take of events, and of anything. Frames and timing go on past
  /// its limit, so that a run can be stopped, finished and deleted there.
  uint64_t room_bytes = 0;
  uint64_t reserve_bytes = 0;
  Fill fill;
  bool nearly_full = false;
  /// It has the room to take back entries that are safe with others.
  bool roomy = true;
  /// As in `Holding`. The streams share one disk, and an idle one would not notice.
  bool unsound = false;
  /// As in `Holding`.
  bool inherits = false;
  uint64_t written_bytes = 0;
  Idleness idleness;
  /// The log has no space for what was archived by this time. It is one moment for all streams,
  /// because they share the log's files.
  Instant horizon = Instant::min();

  /// For a stream with events, or for one without.
  Room room_for(bool events) const {
    if ((events ? room_bytes : reserve_bytes) < kMaxWaitingBytes / 2) return Room::kNone;
    return nearly_full ? Room::kLittle : Room::kPlenty;
  }
};

/// One stream in one archiver: its files, and the two ways to get entries for them.
struct Stream {
  Context& context;
  std::string name;
  const Instrument& instrument;
  bool has_events = false;
  StreamFiles& files;
  Deleter& deleter;
  std::unique_ptr<Feed> feed;
  Partners partners;
  /// Stands for deleted pieces that were set aside only because the log seemed to have them.
  log::Entry unproven_mark;

  /// Those of them that the log had dropped after all. Had it given up others in their place, an
  /// archiver would have those.
  log::Ranges still_deleted() const;
  /// The terms that have left the log.
  log::Ranges closed() const {
    const Offset end = partners.terms().around(feed->kept().value_or(OffsetRange()).begin).begin;
    return log::gaps({}, {Offset{}, end});
  }
  /// Asks the feed if it keeps the first entry, and failing that an archiver that has it.
  void fetch(OffsetRange range, Pending& handle, log::OnFetched done);
  /// Takes deleted events out, and returns whether the archive has room for what is left. It takes
  /// none that a deletion covers which may prove to be another history's.
  bool admit(std::span<log::Entry> entries) const;
  /// Writes admitted entries in the background. With `secure`, all that is written is then held.
  Pending write(std::vector<log::Entry> entries, bool secure,
                std::function<void(const std::string& failure)> done);
};

/// Removes the marks of the runs that finish in these entries of a frame stream. Blocks.
void remove_finish_marks(const Directory& directory, const std::string& instrument,
                         OffsetRange entries);

}  // namespace halvard::archive
