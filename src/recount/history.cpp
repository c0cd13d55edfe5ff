#include "recount/history.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <future>
#include <system_error>

#include "archive/stream_files.hpp"
#include "base/error.hpp"
#include "log/chain.hpp"
#include "store/catalog.hpp"

namespace halvard::recount {
namespace {

using store::FileSystem;

constexpr size_t kReadBytes = size_t{4} << 20;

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

}  // namespace

struct History::Listing {
  std::vector<LogNode> logs;
  std::map<std::string, log::View> views;
  std::multimap<std::string, std::unique_ptr<archive::StreamFiles>> archives;

  Listing(const Instrument& instrument, const Directories& directories) {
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
    std::multimap<std::string, std::future<std::unique_ptr<archive::StreamFiles>>> opening;
    for (const Directory& directory : directories.archives) {
      for (const std::string& stream : archive::streams_of(instrument)) {
        opening.emplace(stream, std::async(std::launch::async, [&, directory, stream] {
                          return std::make_unique<archive::StreamFiles>(
                              directory.files, archive::stream_directory(directory.path, stream),
                              FileSystem::Mode::kRead, archive::StreamFiles::Limits());
                        }));
      }
    }
    for (auto& [stream, files] : opening) {
      try {
        archives.emplace(stream, files.get());
      } catch (const std::system_error& error) {
        spdlog::warn("{}; the other archives may do", error.what());
      }
    }
  }

  std::vector<archive::StreamFiles*> archives_of(const std::string& stream) const {
    std::vector<archive::StreamFiles*> found;
    for (auto [item, end] = archives.equal_range(stream); item != end; ++item) {
      found.push_back(item->second.get());
    }
    return found;
  }

  /// A log node's entry counts only under the epoch that the chain gives its offset, and only
  /// below the commit point: the rest may be a fenced writer's.
  std::vector<log::Entry> read_logs(const std::string& stream, Offset from, Offset end) const {
    const auto view = views.find(stream);
    if (view == views.end()) return {};
    const auto& [chain, committed, archived] = view->second;
    const log::Segment* const segment = chain.segment_at(from);
    if (segment == nullptr) return {};
    end = std::min({end, committed, chain.end_of(*segment)});
    const store::SegmentId id{stream, segment->epoch};
    for (const LogNode& node : logs) {
      std::vector<store::Place> places = node.catalog.places(id, from, kReadBytes);
      std::erase_if(places, [end](const store::Place& place) { return place.offset >= end; });
      if (places.empty()) continue;
      const store::JournalFile& file = node.catalog.file_of(*node.catalog.find(id, from));
      std::vector<log::Entry> entries =
          store::read_entries(*node.directory.files, node.directory.path, file, id, places);
      if (!entries.empty()) return entries;
    }
    return {};
  }

  std::vector<log::Entry> read(const std::string& stream, Offset from, Offset end) const {
    for (archive::StreamFiles* archive : archives_of(stream)) {
      std::vector<log::Entry> entries = archive->read(from, kReadBytes, end);
      entries.erase(std::ranges::find_if(entries, &log::Entry::deleted), entries.end());
      if (!entries.empty()) return entries;
    }
    return read_logs(stream, from, end);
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
  list({.archives = directories_.archives});
}

void History::refresh() {
  list(directories_);
}

void History::list(const Directories& directories) {
  try {
    auto fresh = std::make_shared<Listing>(instrument_, directories);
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
  return end;
}

std::optional<std::string> History::disputed_stream() const {
  const std::shared_ptr<Listing> seen = listing();
  for (const std::string& stream : archive::streams_of(instrument_)) {
    const std::vector<archive::StreamFiles*> copies = seen->archives_of(stream);
    for (auto one = copies.begin(); one != copies.end(); ++one) {
      for (auto other = copies.begin(); other != one; ++other) {
        const log::Ranges both = log::in_both((*one)->held(), (*other)->held());
        if (both.empty()) continue;
        const std::vector<log::Entry> first = (*one)->read(both.back().end - 1, 1);
        const std::vector<log::Entry> second = (*other)->read(both.back().end - 1, 1);
        if (!first.empty() && !second.empty() && archive::differ(first[0], second[0]))
          return stream;
      }
    }
  }
  return std::nullopt;
}

Offset History::seek(const std::string& stream, Pulse pulse) const {
  const std::shared_ptr<Listing> seen = listing();
  Offset latest = seen->seek_logs(stream, pulse);
  for (archive::StreamFiles* archive : seen->archives_of(stream)) {
    latest = std::max(latest, archive->last_within(pulse).value_or(Offset{}));
  }
  return latest;
}

std::vector<log::Entry> History::read(const std::string& stream, Offset from, Offset end) {
  const std::shared_ptr<Listing> seen = listing();
  std::vector<log::Entry> entries = seen->read(stream, from, end);
  if (!entries.empty()) return entries;

  // On a running cluster it may have moved to the archive since the directories were listed.
  if (const std::lock_guard lock(refreshing_); listing() == seen) refresh();
  entries = listing()->read(stream, from, end);
  if (entries.empty()) {
    throw Error(
        "entry {} of {} is missing or damaged in the archive and on this host's log nodes{}", from,
        stream, directories_.silence());
  }
  return entries;
}

}  // namespace halvard::recount
