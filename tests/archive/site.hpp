#pragma once

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "log/log_nodes.hpp"
#include "pipeline/reduction/service.hpp"
#include "recount/story.hpp"
#include "serve/recount/recount.hpp"
#include "serve/recount/services.hpp"
#include "storage/archive/archiver.hpp"
#include "storage/archive/messages.hpp"
#include "storage/store/faults.hpp"
#include "storage/store/wrapped_file_system.hpp"
#include "store/memory_file_system.hpp"

namespace halvard::archive {

/// At first these are every stream's two keepers, and its spare.
inline const std::vector<Address> kArchivers{"archiver-0", "archiver-1", "archiver-2"};
inline const std::string kBank = "story/left";

/// While `spoils` is set, it keeps one wrong bit of each write, and says nothing.
class SpoilingDisk : public store::WrappedFileSystem {
 public:
  SpoilingDisk(std::shared_ptr<FileSystem> inner, const bool& spoils)
      : WrappedFileSystem(std::move(inner)), spoils_(spoils) {}

  std::unique_ptr<store::File> open(const Path& path, Mode mode) override {
    return std::make_unique<SpoilingFile>(WrappedFileSystem::open(path, mode), spoils_);
  }

 private:
  struct SpoilingFile : store::WrappedFile {
    SpoilingFile(std::unique_ptr<File> inner, const bool& now)
        : WrappedFile(std::move(inner)), spoils(now) {}

    void write(uint64_t position, std::span<const uint8_t> blocks) override {
      const std::shared_ptr<uint8_t> memory = store::allocate_blocks(blocks.size());
      const std::span kept(memory.get(), blocks.size());
      std::ranges::copy(blocks, kept.begin());
      kept[store::kHeaderBytes] ^= spoils ? 1 : 0;
      WrappedFile::write(position, kept);
    }

    const bool& spoils;
  };

  const bool& spoils_;
};

/// Three log nodes, three archivers or more, and a client that writes a story's streams.
class Site {
 public:
  using Disk = std::shared_ptr<sim::MemoryFileSystem>;

  static constexpr size_t kMostArchivers = 48;

  static Disk empty_disk() { return std::make_shared<sim::MemoryFileSystem>(); }

  /// `racks` has the rack of each archiver.
  explicit Site(uint64_t seed = 1, std::vector<uint64_t> racks = {0, 1, 2})
      : archivers(named(racks.size())), world(seed) {
    spdlog::set_level(spdlog::level::off);
    for (size_t index = 0; index < archivers.size(); ++index) {
      world.add(archivers[index], [this, index, racks](Env& env) -> std::shared_ptr<Role> {
        archiver_envs.at(index) = &env;
        log::Roster roster = logs.roster();
        for (const std::string& stream : streams_of(instrument)) roster.keepers[stream] = ranking;
        for (size_t host = 0; host < racks.size(); ++host)
          roster.archiver_sites[archivers[host]] = {racks[host], host};
        if (follows_ranking) roster.newer = std::bind_front(&Site::replanned, this, roster);
        const auto services = [roster](Env& own, const std::shared_ptr<Directory>& directory,
                                       const FindInstrument& find) {
          return recount::make_services(
              own, directory, find,
              reduction::make_service(own, roster, reduction::Threads::only_background_of(own),
                                      directory, find));
        };
        return make_archiver(env,
                             {.directory = "archive",
                              .instruments = {instrument},
                              .roster = roster,
                              .limit_bytes = limit_bytes,
                              .chunk_limits = {.entries = chunk_entries},
                              .file_system = store::with_faults(
                                  std::make_shared<SpoilingDisk>(disks.at(index), spoil_writes),
                                  [this, index] { return faults.at(index); }),
                              .make_offline_service = services});
      });
    }
    for (const std::string& stream : streams_of(instrument)) {
      Feed& feed = feeds_[stream];
      feed.writer = client_->write(stream, {[&feed](Offset, const auto&) { feed.open = true; },
                                            [&feed](Offset end) { feed.committed = end; }, [] {}});
    }
  }

  /// Plays runs of so many windows, and waits until the log has trimmed them.
  [[nodiscard]] bool archive_runs(std::initializer_list<size_t> runs) {
    for (const size_t windows : runs) story.run(windows);
    commit();
    return trimmed();
  }

  /// Writes what the story has gained, and waits until it is committed.
  void commit() {
    for (auto& [stream, feed] : feeds_) {
      ASSERT_TRUE(world.run_until([&own = feed] { return own.open; }, 10s));
      const std::vector<log::Entry>& entries = story.streams[stream];
      while (feed.sent < entries.size()) feed.writer->append(entries[feed.sent++]);
    }
    for (auto& [stream, feed] : feeds_) {
      ASSERT_TRUE(world.run_until([&own = feed] { return own.committed.value == own.sent; }, 10s));
    }
  }

  size_t bank_entries_in_log() {
    size_t count = 0;
    for (const auto& [segment, entries] : logs.disk(0).contents.entries) {
      if (segment.stream == kBank) count += entries.size();
    }
    return count;
  }

  /// Waits until the log has only each stream's last entry.
  bool trimmed() {
    const auto only_last = [&](const auto& segment) {
      return segment.second.begin()->first.value + 1 == story.streams[segment.first.stream].size();
    };
    const auto& held = logs.disk(0).contents.entries;
    return world.run_until(
        [&] { return bank_entries_in_log() == 1 && std::ranges::all_of(held, only_last); }, 30s);
  }

  Report report(size_t archiver) { return world.find<Role>(archivers.at(archiver))->report(); }
  std::vector<std::string> problems(size_t archiver = 0) { return report(archiver).problems; }

  /// Waits until no live archiver has anything to report.
  bool calm(Duration limit = 30s) {
    const auto clean = [&] {
      return std::ranges::all_of(archivers, [&](const Address& archiver) {
        const Role* const role = world.find<Role>(archiver);
        return role == nullptr || role->report().problems.empty();
      });
    };
    for (const Instant end = world.now() + limit; !clean() && world.now() < end;)
      world.run_for(100ms);
    return clean();
  }

  /// Reads the bank to its end as a worker would, checks it, and returns the first offset, or
  /// nothing if it never gets there.
  std::optional<Offset> replay(std::variant<Offset, Pulse> from) {
    const std::vector<log::Entry>& written = story.streams[kBank];
    std::vector<Offset> seen;
    const auto reader =
        client_->read({kBank, from, {.whole = true}}, [&](const log::Delivery& entry) {
          EXPECT_TRUE(entry.head == written.at(entry.offset.value).head);
          EXPECT_TRUE(seen.empty() || entry.offset == seen.back() + 1);
          if (std::holds_alternative<Offset>(from)) {
            EXPECT_TRUE(Bytes::join(entry.parts) == written.at(entry.offset.value).body);
          }
          seen.push_back(entry.offset);
        });
    const auto at_end = [&] { return !seen.empty() && seen.back().value + 1 == written.size(); };
    return world.run_until(at_end, 30s) ? std::optional(seen.front()) : std::nullopt;
  }

  /// Where a reader of the bank that asks for `pulse` begins.
  Offset first_for(Pulse pulse) {
    std::optional<Offset> first;
    const auto reader = client_->read(
        {kBank, pulse}, [&](const log::Delivery& entry) { first = first.value_or(entry.offset); });
    EXPECT_TRUE(world.run_until([&] { return first.has_value(); }, 5s));
    return first.value_or(Offset::max());
  }

  /// Reads the bank's heads with many readers at once, and returns whether all reach its end.
  bool crowd(size_t size) {
    size_t delivered = 0;
    std::vector<std::unique_ptr<log::Reader>> readers;
    while (readers.size() < size) {
      readers.push_back(
          client_->read({kBank, Offset{}}, [&](const log::Delivery&) { ++delivered; }));
    }
    return world.run_until([&] { return delivered == size * story.streams[kBank].size(); }, 5s);
  }

  /// From those archives alone, as a power cut would leave them.
  bool recounts_from(RunId id, const std::vector<size_t>& chosen) {
    offline::Directories directories;
    for (const size_t archiver : chosen)
      directories.archives.push_back({"archive", disks.at(archiver)->after_power_cut(0)});
    offline::History history(instrument, directories);
    const offline::Run run = load_run(history, id, Duration::zero());
    const recount::Verdict verdict =
        recount::compare(instrument, run, recount::count_run(history, run, [](uint64_t) {}));
    return verdict.equal() && verdict.events == story.events.at(id);
  }
  bool recounts(RunId id, size_t archiver) { return recounts_from(id, {archiver}); }
  bool recounts(RunId id) { return recounts(id, 0) && recounts(id, 1); }

  /// Gives one archiver the order, and waits until it is done.
  DeleteReply give(const Deletion& order, size_t archiver = 0, int turns = 300) {
    return give_all({order}, archiver, turns);
  }
  DeleteReply give_all(const std::vector<Deletion>& orders, size_t archiver = 0, int turns = 300) {
    const std::unique_ptr<Link> link = env_.dial(archivers.at(archiver));
    DeleteReply reply;
    link->on_message = [&](const Message& message) {
      reply = decode<DeleteReply>(message.body).value();
    };
    for (int turn = 0; turn < turns && !reply.done; ++turn, world.run_for(100ms)) {
      link->send(DeleteRequest{"story", orders});
    }
    return reply;
  }

  Deletion order_to_delete(RunId id) {
    offline::History history(instrument, {.archives = {{"archive", disks[0]}}});
    const offline::Run run = load_run(history, id, Duration::zero());
    return {id, run.begin(), run.end(), "ada"};
  }

  Pulse first_pulse_of(RunId id) { return order_to_delete(id).begin; }

  /// Whether any file of the archiver has the events of any of those entries of the bank.
  bool has_events(size_t archiver, size_t first, size_t count) {
    for (const log::Entry& entry : std::span(story.streams[kBank]).subspan(first, count)) {
      try {
        if (entry.body.empty()) continue;
        disks.at(archiver)->locate("", entry.body.text());
        return true;
      } catch (const std::logic_error&) {
        continue;
      }
    }
    return false;
  }

  void damage(size_t archiver, size_t entry) {
    const Disk& disk = disks.at(archiver);
    const auto [file, position] = disk->locate(".entries", story.streams[kBank][entry].body.text());
    disk->flip_bit(file, position);
  }

  /// For about a minute it gets nothing read or written.
  void stall_disk(size_t archiver) {
    for (int job = 0; job < 24'000; ++job) {
      stalls_.push_back(archiver_envs.at(archiver)->offload([] {}, [] {}));
    }
  }

  void restart_with(size_t archiver, Disk other) {
    world.kill(archivers.at(archiver));
    disks.at(archiver) = std::move(other);
    world.restart(archivers.at(archiver));
  }
  void restart_all() {
    for (size_t index = 0; index < disks.size(); ++index) restart_with(index, disks.at(index));
  }

  Instrument instrument = recount::story_instrument();
  recount::Story story{instrument, 200};
  std::vector<Address> ranking = kArchivers;
  /// Whether archivers that start from now on take up another `ranking` without a restart.
  bool follows_ranking = false;
  std::vector<Address> archivers;
  std::vector<Disk> disks = empty_disks(archivers.size());
  std::array<store::DiskFault, kMostArchivers> faults;
  uint64_t limit_bytes = 0;
  size_t chunk_entries = 25;
  bool spoil_writes = false;
  std::array<Env*, kMostArchivers> archiver_envs{};
  sim::World world;
  sim::LogNodes logs{world, 3, archivers};

 private:
  static std::vector<Address> named(size_t count) {
    std::vector<Address> names;
    while (names.size() < count) names.push_back(fmt::format("archiver-{}", names.size()));
    return names;
  }
  static std::vector<Disk> empty_disks(size_t count) {
    std::vector<Disk> all(count);
    std::ranges::generate(all, empty_disk);
    return all;
  }

  std::optional<log::Roster> replanned(log::Roster roster) const {
    if (roster.keepers.at(kBank) == ranking) return std::nullopt;
    for (auto& [stream, keepers] : roster.keepers) keepers = ranking;
    log::Roster next = roster;
    next.newer = std::bind_front(&Site::replanned, this, std::move(roster));
    return next;
  }

  struct Feed {
    std::unique_ptr<log::Writer> writer;
    bool open = false;
    size_t sent = 0;
    Offset committed;
  };

  Env& env_ = world.add_client("client");
  std::unique_ptr<log::Client> client_ = log::make_client(env_, logs.roster());
  std::map<std::string, Feed> feeds_;
  std::vector<Pending> stalls_;
};

}  // namespace halvard::archive
