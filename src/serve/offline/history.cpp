#include "serve/offline/history.hpp"

#include <algorithm>
#include <future>
#include <set>
#include <system_error>
#include <thread>

#include "base/error.hpp"
#include "model/shares/stripe_names.hpp"
#include "serve/offline/remote_archives.hpp"
#include "serve/offline/undone.hpp"
#include "storage/archive/directory.hpp"
#include "storage/log/chain.hpp"
#include "storage/store/catalog.hpp"

namespace halvard::offline {
namespace {

using store::FileSystem;

constexpr size_t kReadBytes = ReadRequest::kMaxBytes;
/// How long an archive may stand still short of an entry. An archiver that works off a backlog may
/// leave one stream waiting, and other hosts' log nodes cannot be read instead.
constexpr int kArchivingTries = 12;
constexpr int kBacklogTries = 120;
constexpr Duration kArchivingPause = 250ms;

struct LogNode {
  Directory directory;
  std::map<std::string, log::View> views;
  store::Catalog catalog{0, [](const store::JournalFile&) {}};
};

LogNode list_log_node(const Directory& place) {
  LogNode node{place};
  FileSystem& files = *place.files;
  const store::Path& directory = place.path;
  // The notes come first, so that the files that follow hold all that they call committed.
  node.views =
      log::saved_views(store::load_value<store::Notes>(files, directory / store::kNotesFile)
                           .value_or(store::Notes()));
  for (const store::JournalFile& file : store::list_journal(files, directory)) {
    try {
      node.catalog.hold_all(file, store::survey_file(files, directory, file).contents);
    } catch (const std::system_error&) {
      // It has just been trimmed, or it is unreadable. Another directory has its entries.
      continue;
    }
  }
  return node;
}

std::shared_ptr<archive::StreamFiles> list_stream(const Directory& place,
                                                  const std::string& stream) {
  try {
    return std::make_shared<archive::StreamFiles>(
        place.files, archive::stream_directory(place.path, stream), FileSystem::Mode::kRead,
        archive::StreamFiles::Limits());
  } catch (const std::system_error& error) {
    fmt::print(stderr, "{}; the other archives may do\n", error.what());
    return nullptr;
  }
}

bool has_set_aside(const Directory& archive) try {
  return !archive.files->list(archive.path / archive::kSetAsideFolder).empty();
} catch (const std::system_error&) {
  return false;
}

}  // namespace

void refuse_piece(const std::string& stripe, Offset number) {
  throw Error(
      "entry {} of {} is not the piece that was saved: its events are deleted or of another "
      "history",
      number, stripe);
}

struct History::Listing {
  std::vector<LogNode> logs;
  std::map<std::string, log::View> views;
  std::vector<Directory> places;
  std::shared_ptr<RemoteArchives> remote;
  /// By stream, its files in each of `places`. Listing reads the newest chunk, so each copy of a
  /// stripe is listed only when it is first needed.
  using Opening = std::shared_future<std::shared_ptr<archive::StreamFiles>>;
  mutable std::map<std::string, std::vector<Opening>> archives;
  mutable std::mutex opening;
  /// The streams of which an archive parts from the log's history before what the log has here.
  std::set<std::string> unsettled;

  Listing(const Instrument& instrument, const Directories& directories, std::optional<Wait> survey)
      : places(directories.archives), remote(directories.remote) {
    std::vector<std::future<LogNode>> nodes;
    for (const Directory& directory : directories.logs) {
      nodes.push_back(std::async(std::launch::async, list_log_node, directory));
    }
    for (auto& node : nodes) {
      for (const auto& [stream, view] : logs.emplace_back(node.get()).views) {
        views[stream].merge(view);
      }
    }
    // The archives come last, so that they hold whatever the log nodes had trimmed.
    for (const std::string& stream : archive::streams_of(instrument)) open(stream);
    if (remote && survey) remote->survey(*survey);
    for (const std::string& stream : archive::streams_of(instrument)) {
      const auto in_log = [&](Offset offset) { return read_logs(stream, offset, offset + 1); };
      for (archive::StreamFiles* files : archives_of(stream)) {
        if (views.contains(stream) && !ignore_undone(*files, views.at(stream).committed, in_log))
          unsettled.insert(stream);
      }
    }
  }

  const std::vector<Opening>& open(const std::string& stream) const {
    const std::lock_guard lock(opening);
    const auto [found, is_new] = archives.try_emplace(stream);
    for (const Directory& directory : is_new ? std::span(places) : std::span<const Directory>()) {
      const auto when = pieces::is_stripe(stream) ? std::launch::deferred : std::launch::async;
      found->second.push_back(std::async(when, list_stream, directory, stream));
    }
    return found->second;
  }

  std::vector<archive::StreamFiles*> archives_of(const std::string& stream) const {
    std::vector<archive::StreamFiles*> found;
    for (const Opening& files : std::vector(open(stream))) {
      if (files.get()) found.push_back(files.get().get());
    }
    return found;
  }

  std::vector<log::Entry> read_journals(const store::SegmentId& id, Offset from, Offset end) const {
    for (const LogNode& node : logs) {
      std::vector<store::Place> found = node.catalog.places(id, from, kReadBytes);
      std::erase_if(found, [end](const store::Place& place) { return place.offset >= end; });
      if (found.empty()) continue;
      const store::JournalFile& file = node.catalog.file_of(*node.catalog.find(id, from));
      std::vector<log::Entry> entries =
          store::read_entries(*node.directory.files, node.directory.path, file, id, found);
      if (!entries.empty()) return entries;
    }
    return {};
  }

  /// A log node's entry counts only under the epoch that the chain gives its offset, and only
  /// below the commit point: the rest may be a fenced writer's.
  std::vector<log::Entry> read_logs(const std::string& stream, Offset from, Offset end) const {
    const auto view = views.find(stream);
    if (view == views.end()) return {};
    const auto& [chain, committed, archived] = view->second;
    const log::Segment* const segment = chain.segment_at(from);
    if (segment == nullptr) return {};
    return read_journals({stream, segment->epoch}, from,
                         std::min({end, committed, chain.end_of(*segment)}));
  }

  /// It passes over an archive whose first entry `is_foreign`.
  std::vector<log::Entry> read(
      const std::string& stream, Offset from, Offset end, Detail detail,
      const std::function<bool(const log::Entry&)>& is_foreign = {}) const {
    const auto trim = [&](std::vector<log::Entry> entries) {
      entries.erase(std::ranges::find_if(entries, &log::Entry::deleted), entries.end());
      if (is_foreign && !entries.empty() && is_foreign(entries.front())) entries.clear();
      return entries;
    };
    std::vector<log::Entry> entries;
    for (const Opening& files : std::vector(open(stream))) {
      if (entries.empty() && files.get()) entries = trim(files.get()->read(from, kReadBytes, end));
    }
    if (entries.empty() && remote) {
      entries = trim(remote->read(stream, {from, end}, detail));
      if (!entries.empty()) return entries;
    }
    if (entries.empty()) entries = read_logs(stream, from, end);
    if (detail == Detail::kDigest) digest(entries);
    return entries;
  }

  /// Whether two copies differ in the last entry that both hold.
  bool is_disputed(const std::string& stream) const {
    if (unsettled.contains(stream)) return true;
    struct Copy {
      log::Ranges held;
      std::function<std::vector<log::Entry>(Offset)> digest_at;
    };
    std::vector<Copy> copies;
    for (archive::StreamFiles* files : archives_of(stream)) {
      copies.push_back({files->held(), [files](Offset offset) {
                          std::vector<log::Entry> entries = files->read(offset, 1);
                          digest(entries);
                          return entries;
                        }});
    }
    for (const auto& [archiver, held] : held_remotely(stream)) {
      copies.push_back(
          {held, std::bind_front(&RemoteArchives::digest_at, remote, archiver, stream)});
    }
    for (auto one = copies.begin(); one != copies.end(); ++one) {
      for (auto other = copies.begin(); other != one; ++other) {
        const log::Ranges both = log::in_both(one->held, other->held);
        if (both.empty()) continue;
        const std::vector<log::Entry> first = one->digest_at(both.back().end - 1);
        const std::vector<log::Entry> second = other->digest_at(both.back().end - 1);
        if (!first.empty() && !second.empty() && archive::differ(first[0], second[0])) return true;
      }
    }
    return false;
  }

  std::map<Address, log::Ranges> held_remotely(const std::string& stream) const {
    return remote ? remote->held(stream) : std::map<Address, log::Ranges>();
  }

  /// The latest committed entry on a log node that is known not to pass `pulse`.
  Offset seek_logs(const std::string& stream, Pulse pulse) const {
    const auto view = views.find(stream);
    if (view == views.end()) return {};
    const auto& [chain, committed, archived] = view->second;
    Offset latest;
    for (const log::Segment& segment : chain.segments) {
      const Offset end = std::min(committed, chain.end_of(segment));
      for (const LogNode& node : logs) {
        const auto index = node.catalog.segments().find({stream, segment.epoch});
        if (index == node.catalog.segments().end()) continue;
        index->second.for_each([&](Offset offset, const store::Slot& slot) {
          if (offset >= segment.begin && offset < end && slot.reach <= pulse) {
            latest = std::max(latest, offset);
          }
        });
      }
    }
    return latest;
  }
};

History::History(const Instrument& instrument, Directories directories)
    : instrument_(instrument), directories_(std::move(directories)) {
  Directories first = directories_;
  if (std::ranges::none_of(first.archives, has_set_aside)) first.logs.clear();
  list(first, std::nullopt);
}

void History::refresh(Wait wait) {
  list(directories_, wait);
}

void History::list(const Directories& directories, std::optional<Wait> survey) {
  try {
    auto fresh = std::make_shared<Listing>(instrument_, directories, survey);
    const std::lock_guard lock(mutex_);
    listing_ = std::move(fresh);
  } catch (const std::system_error& error) {
    throw Error("{}", error.what());
  }
}

std::shared_ptr<History::Listing> History::listing() const {
  const std::lock_guard lock(mutex_);
  return listing_;
}

Offset History::end(const std::string& stream) const {
  const std::shared_ptr<Listing> seen = listing();
  const auto view = seen->views.find(stream);
  return std::max(archived(stream), view == seen->views.end() ? Offset{} : view->second.committed);
}

Offset History::archived(const std::string& stream) const {
  const std::shared_ptr<Listing> seen = listing();
  Offset end;
  for (const archive::StreamFiles* archive : seen->archives_of(stream)) {
    end = std::max(end, archive->end());
  }
  for (const auto& [archiver, held] : seen->held_remotely(stream)) {
    if (!held.empty()) end = std::max(end, held.back().end);
  }
  return end;
}

bool History::log_trails(const std::string& stream, Offset end) const {
  const std::shared_ptr<Listing> seen = listing();
  const auto view = seen->views.find(stream);
  return view != seen->views.end() && view->second.committed < end;
}

std::optional<std::string> History::disputed_stream() const {
  const std::shared_ptr<Listing> seen = listing();
  std::map<std::string, std::future<bool>> checks;
  for (const std::string& stream : archive::streams_of(instrument_)) {
    checks[stream] = std::async(std::launch::async, &Listing::is_disputed, seen, stream);
  }
  for (auto& [stream, disputed] : checks) {
    if (disputed.get()) return stream;
  }
  return std::nullopt;
}

Offset History::seek(const std::string& stream, Pulse pulse) const {
  const std::shared_ptr<Listing> seen = listing();
  Offset latest = seen->seek_logs(stream, pulse);
  for (archive::StreamFiles* archive : seen->archives_of(stream)) {
    // The end of a chunk may be undone.
    const Offset last = std::max(archive->end(), Offset{1}) - 1;
    latest = std::max(latest, std::min(last, archive->last_within(pulse).value_or(Offset{})));
  }
  if (!seen->remote) return latest;
  return std::max(latest, seen->remote->last_within(stream, pulse).value_or(Offset{}));
}

std::vector<log::Entry> History::await(const std::string& stream, Offset from, const Look& look) {
  Offset reached;
  for (int tries = 0;; ++tries) {
    const std::shared_ptr<Listing> seen = listing();
    std::vector<log::Entry> entries = look(*seen);
    if (!entries.empty()) return entries;
    const Offset end = archived(stream);
    const bool behind = from >= end;
    if (behind && end > std::exchange(reached, std::max(reached, end))) tries = std::min(tries, 1);
    if (behind && directories_.remote) {
      if (tries > kBacklogTries) {
        throw Error(
            "the archive of {} has stopped at entry {}, short of entry {}. `halvard status` says "
            "whether it is behind or the rest is lost{}",
            stream, end, from, directories_.silence());
      }
      // Other hosts show only what they have secured, and an archiver may still be filling a hole.
    } else if (tries > (behind || directories_.remote ? kArchivingTries : 0)) {
      throw Error(
          "entry {} of {} is missing or damaged in the archive and on this host's log nodes{}",
          from, stream, directories_.silence());
    }
    if (tries > 0) std::this_thread::sleep_for(kArchivingPause);
    // On a running cluster it may have moved to the archive since the directories were listed.
    if (const std::lock_guard lock(refreshing_); listing() == seen) refresh(Wait::kForAll);
  }
}

std::vector<log::Entry> History::read(const std::string& stream, Offset from, Offset end,
                                      Detail detail) {
  return await(stream, from,
               [&](const Listing& seen) { return seen.read(stream, from, end, detail); });
}

std::optional<log::Entry> History::find(const std::string& stream, Offset offset) const {
  const std::shared_ptr<Listing> seen = listing();
  std::vector<log::Entry> entries = seen->read_logs(stream, offset, offset + 1);
  for (archive::StreamFiles* archive : seen->archives_of(stream)) {
    if (entries.empty()) entries = archive->read(offset, 1);
  }
  if (entries.empty() && seen->remote)
    entries = seen->remote->read(stream, {offset, Offset::max()}, Detail::kWhole);
  return entries.empty() ? std::nullopt : std::optional(std::move(entries.front()));
}

std::vector<log::Entry> History::read_stripe(const std::string& stripe, pieces::Mark mark,
                                             uint64_t hash, store::OffsetRange numbers) {
  const Offset sequence{mark.sequence};
  return await(stripe, numbers.begin, [&](const Listing& seen) {
    bool any_foreign = false;
    const auto is_foreign = [&](const log::Entry& piece) {
      const bool differs = checksum(piece.body.span()) != hash;
      any_foreign = any_foreign || differs;
      return differs;
    };
    std::vector<log::Entry> entries =
        seen.read(stripe, numbers.begin, numbers.end, Detail::kWhole, is_foreign);
    if (!entries.empty()) return entries;
    entries = seen.read_journals({stripe, Epoch{mark.life}}, sequence, sequence + 1);
    if (entries.empty() ? any_foreign : is_foreign(entries.front()))
      refuse_piece(stripe, numbers.begin);
    return entries;
  });
}

std::vector<Bytes> History::read_pieces(const std::string& stream,
                                        std::span<const pieces::Listing> listings) {
  std::vector<std::vector<Bytes>> parts;
  std::map<uint32_t, Offset> ends;
  for (const pieces::Listing& listing : listings) {
    parts.emplace_back(listing.pieces.size());
    for (uint32_t stripe = 0; stripe < listing.pieces.size(); ++stripe)
      ends[stripe] = listing.end(stripe);
  }
  const auto read_one = [&](uint32_t stripe, Offset end) {
    const std::string name = pieces::stripe_stream(stream, stripe);
    std::vector<log::Entry> entries;
    Offset first;
    for (size_t index = 0; index < listings.size(); ++index) {
      const pieces::Listing& listing = listings[index];
      if (stripe >= listing.pieces.size()) continue;
      const Offset number = listing.number(stripe);
      const uint64_t hash = listing.pieces[stripe].hash;
      if (number - first >= entries.size() ||
          checksum(entries[number - first].body.span()) != hash) {
        entries = read_stripe(name, listing.mark, hash, {number, end});
        first = number;
      }
      parts[index][stripe] = entries[number - first].body;
    }
  };
  // Each stripe may be on another disk or host.
  std::vector<std::future<void>> reading;
  for (const auto& [stripe, end] : ends)
    reading.push_back(std::async(std::launch::async, read_one, stripe, end));
  for (std::future<void>& one : reading) one.get();
  std::vector<Bytes> all;
  for (const std::vector<Bytes>& own : parts) all.push_back(Bytes::join(own));
  return all;
}

}  // namespace halvard::offline
