#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "formats/log_entry.hpp"
#include "formats/piece_listing.hpp"
#include "model/instrument/instrument.hpp"
#include "serve/offline/archiver_links.hpp"
#include "storage/log/ranges.hpp"
#include "storage/store/file_system.hpp"

namespace halvard::cluster {
struct Cluster;
}

namespace halvard::offline {

class RemoteArchives;

struct Directory {
  store::Path path;
  std::shared_ptr<store::FileSystem> files = store::local_file_system();
};

/// Where to look. Any of them may be missing or damaged, as long as one has each entry.
struct Directories {
  std::vector<Directory> logs;
  std::vector<Directory> archives;
  /// The running archivers, if any are on other hosts.
  std::shared_ptr<RemoteArchives> remote;

  /// What to add to an error that they may explain.
  std::string silence() const;
};

/// The `given` archives alone, if there are any. Otherwise the cluster's directories on this host,
/// and over the network those of the instrument's other archivers that answer. Throws `Error` if
/// there are none.
Directories directories_of(const cluster::Cluster& cluster, const Instrument& instrument,
                           const std::vector<store::Path>& given = {}, Wait wait = Wait::kForAll);

/// Only the running archivers, if there are any and this host's all run. They trail the log by up
/// to a second, but know what they hold, whereas each look at directories reads every open file
/// there.
std::optional<Directories> archivers_of(const cluster::Cluster& cluster,
                                        const Instrument& instrument);

/// For a stripe's entry whose checksum is not the one that its record lists.
[[noreturn]] void refuse_piece(const std::string& stripe, Offset number);

/// An instrument's committed entries, read straight from the files of log nodes and archivers,
/// which may be running or not, and from other hosts' archivers. It changes nothing. Any number of
/// threads may use it at once. Where the log contradicts an archive, as after a restore, it goes by
/// the log.
class History {
 public:
  /// `instrument` outlives it. It leaves the log nodes' busy disks alone until the first `refresh`,
  /// unless an archive shows that there has been a restore.
  History(const Instrument& instrument, Directories directories);

  /// Once a run is loaded, with that run's banks and sources.
  const Instrument& instrument() const { return instrument_.under(makeup_); }
  void use_makeup(uint32_t makeup) { makeup_ = instrument_.under(makeup).makeup; }
  const Directories& directories() const { return directories_; }

  /// Looks again at what the directories hold.
  void refresh(Wait wait = Wait::kForAllButOne);
  /// How far the stream is known to be committed, and how far it is archived.
  Offset end(const std::string& stream) const;
  Offset archived(const std::string& stream) const;
  /// Whether log nodes' files have the stream, but do not yet show it committed up to `end`.
  bool log_trails(const std::string& stream, Offset end) const;
  /// A stream of which two directories hold different histories, and the log cannot settle it.
  std::optional<std::string> disputed_stream() const;
  /// An entry at or before the first whose reach passes `pulse`, or the stream's end.
  Offset seek(const std::string& stream, Pulse pulse) const;
  /// Consecutive entries from `from`: at least one, and none from `end` on. Throws `Error` if no
  /// directory has an intact copy of the first.
  std::vector<log::Entry> read(const std::string& stream, Offset from, Offset end,
                               Detail detail = Detail::kWhole);
  /// The entry, or that which stands for it if it was deleted. It looks no further than it has.
  /// One that stands for several may begin at `offset`.
  std::optional<log::Entry> find(const std::string& stream, Offset offset) const;
  /// The blocks of the pieces that each of a source's records lists, end to end. They are empty for
  /// a record without pieces. Throws `Error` if no directory has an intact copy of one.
  std::vector<Bytes> read_pieces(const std::string& stream,
                                 std::span<const pieces::Listing> listings);
  /// As `read`, from the piece of the batch `mark`, out of a copy in which that one has the
  /// checksum `hash`. It does not check the others.
  std::vector<log::Entry> read_stripe(const std::string& stripe, pieces::Mark mark, uint64_t hash,
                                      store::OffsetRange numbers);

 private:
  struct Listing;
  using Look = std::function<std::vector<log::Entry>(const Listing&)>;

  /// Gives what `look` finds from `from` on, once it finds any. Throws `Error` if that is too long.
  std::vector<log::Entry> await(const std::string& stream, Offset from, const Look& look);

  void list(const Directories& directories, std::optional<Wait> survey);
  std::shared_ptr<Listing> listing() const;

  const Instrument& instrument_;
  std::atomic<uint32_t> makeup_ = instrument_.makeup;
  Directories directories_;
  std::mutex refreshing_;
  mutable std::mutex mutex_;
  std::shared_ptr<Listing> listing_;
};

}  // namespace halvard::offline
