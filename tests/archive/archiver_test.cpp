#include "archive/archiver.hpp"

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "archive/file_service.hpp"
#include "archive/marks.hpp"
#include "base/error.hpp"
#include "log/log_nodes.hpp"
#include "recount/recount.hpp"
#include "recount/story.hpp"
#include "store/faults.hpp"
#include "store/memory_file_system.hpp"
#include "store/wrapped_file_system.hpp"

namespace halvard::archive {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

const Address kArchiver = "archiver-0";
const std::string kBank = "story/left";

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

/// Three log nodes, an archiver, and a client that writes a story's streams.
class Site {
 public:
  explicit Site(uint64_t seed) : world(seed) {
    spdlog::set_level(spdlog::level::off);
    world.add(kArchiver, [this](Env& env) -> std::shared_ptr<Role> {
      return make_archiver(
          env, {.directory = "archive",
                .instruments = {instrument},
                .streams = streams_of(instrument),
                .roster = logs.roster(),
                .chunk_limits = {.entries = 25},
                .file_system = store::with_faults(
                    std::make_shared<SpoilingDisk>(disk, spoil_writes), [this] { return fault; })});
    });
    for (const std::string& stream : streams_of(instrument)) {
      Feed& feed = feeds_[stream];
      feed.writer = client_->write(stream, {[&feed](Offset, const auto&) { feed.open = true; },
                                            [&feed](Offset end) { feed.committed = end; }, [] {}});
    }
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

  /// Waits until the log has only the bank's last entry.
  bool trimmed() {
    return world.run_until([&] { return bank_entries_in_log() == 1; }, 30s);
  }

  std::vector<std::string> problems() { return world.find<Role>(kArchiver)->report().problems; }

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

  /// From the archive alone, as a power cut would leave it.
  bool recounts(RunId id) {
    recount::History history(instrument, {.archives = {{"archive", disk->after_power_cut(0)}}});
    const recount::Run run = load_run(history, id, Duration::zero());
    const recount::Verdict verdict =
        compare(instrument, run, count_run(history, run, [](uint64_t) {}));
    return verdict.equal() && verdict.events == story.events.at(id);
  }

  void give(const Deletion& order) {
    const Pending asking = env_.meta().swap(deletion_key("story"), latest_order().revision,
                                            encode(order), [](const SwapResult&) {});
    EXPECT_TRUE(world.run_until([&] { return !asking.waiting(); }, 5s));
  }

  Deletion answer() {
    for (int second = 0; second < 60; ++second, world.run_for(1s)) {
      const Deletion order = decode<Deletion>(latest_order().value).value();
      if (order.waiting.empty()) return order;
    }
    return {.error = "no answer"};
  }

  Deletion order_to_delete(RunId id) {
    recount::History history(instrument, {.archives = {{"archive", disk}}});
    const recount::Run run = load_run(history, id, Duration::zero());
    return {id, run.begin(), run.end(), "ada", {kArchiver}};
  }

  Pulse first_pulse_of(RunId id) { return order_to_delete(id).begin; }

  void restart_with(std::shared_ptr<sim::MemoryFileSystem> other) {
    world.kill(kArchiver);
    disk = std::move(other);
    world.restart(kArchiver);
  }

  Instrument instrument = recount::story_instrument();
  recount::Story story{instrument, 200};
  std::shared_ptr<sim::MemoryFileSystem> disk = std::make_shared<sim::MemoryFileSystem>();
  store::DiskFault fault;
  bool spoil_writes = false;
  sim::World world;
  sim::LogNodes logs{world, 3, {kArchiver}};

 private:
  struct Feed {
    std::unique_ptr<log::Writer> writer;
    bool open = false;
    size_t sent = 0;
    Offset committed;
  };

  MetaValue latest_order() {
    MetaValue value;
    const Pending asking =
        env_.meta().get(deletion_key("story"), [&](const auto& got) { value = got.value(); });
    EXPECT_TRUE(world.run_until([&] { return !asking.waiting(); }, 5s));
    return value;
  }

  Env& env_ = world.add_client("client");
  std::unique_ptr<log::Client> client_ = log::make_client(env_, logs.roster());
  std::map<std::string, Feed> feeds_;
};

class ArchiverTest : public testing::Test, public Site {
 protected:
  ArchiverTest() : Site(1) {}

  /// While the fault lasts there is an alarm and nothing is trimmed. Afterwards nothing is missing.
  void ride_out(store::DiskFault trouble, const std::string& alarm) {
    story.run(5);
    commit();
    ASSERT_TRUE(trimmed());
    fault = trouble;
    world.run_for(2s);
    story.run(10);
    commit();
    world.run_for(20s);
    EXPECT_THAT(problems(), Contains(HasSubstr(alarm)));
    EXPECT_EQ(bank_entries_in_log(), 1 + 10 * 7);
    fault = {};
    ASSERT_TRUE(trimmed());
    EXPECT_THAT(problems(), IsEmpty());
    EXPECT_TRUE(recounts(1) && recounts(2));
    EXPECT_EQ(replay(Offset{}), Offset{});
  }
};

TEST_F(ArchiverTest, LetsTheLogTrimAndServesWhatItTrimmed) {
  story.run(30);
  commit();
  world.run_for(2s);
  EXPECT_EQ(bank_entries_in_log(), 30 * 7) << "recent entries stay in the log";
  ASSERT_TRUE(trimmed());
  EXPECT_TRUE(recounts(1));
  EXPECT_EQ(replay(Offset{}), Offset{});
  const Offset start = replay(first_pulse_of(1) + 20 * 6).value();
  EXPECT_LE(start.value, 20 * 7);
  EXPECT_GT(start.value, 20 * 7 - 25);
  EXPECT_THAT(problems(), IsEmpty());
}

TEST_F(ArchiverTest, AReaderStartsAtItsPulseInAChunkThatWasReadLately) {
  story.run(30);
  commit();
  ASSERT_TRUE(trimmed());
  const std::vector<log::Entry>& bank = story.streams[kBank];
  for (Pulse pulse = first_pulse_of(1); pulse < bank.back().reach; pulse = pulse + 5) {
    const auto exact = static_cast<uint64_t>(
        std::ranges::upper_bound(bank, pulse, {}, &log::Entry::reach) - bank.begin());
    EXPECT_LE(first_for(pulse).value, exact);
    EXPECT_THAT(exact - first_for(pulse).value, testing::Le(1)) << pulse.value;
  }
}

TEST_F(ArchiverTest, ACrowdOfReadersCostsTheDiskNoMoreThanOne) {
  story.run(30);
  commit();
  ASSERT_TRUE(trimmed());
  const uint64_t before = disk->bytes_read();
  EXPECT_TRUE(crowd(300));
  EXPECT_LT(disk->bytes_read() - before, disk->total_bytes() / 2);
}

TEST_F(ArchiverTest, AFullLogIsRelievedAtOnceEvenByARestartedArchiver) {
  instrument.barrier_pulses = 6000;
  restart_with(disk);
  story.run(10);
  commit();
  world.run_for(10s);
  restart_with(disk);
  world.run_for(10s);
  EXPECT_EQ(bank_entries_in_log(), 10 * 7);
  logs.disk(1).space = store::Space::kReserve;
  world.run_for(3s);
  EXPECT_EQ(bank_entries_in_log(), 1);
}

TEST_F(ArchiverTest, AFullDiskHoldsTheLogBack) {
  ride_out({.full = true}, "The archive is full");
}

TEST_F(ArchiverTest, AFailingSyncHoldsTheLogBack) {
  ride_out({.fail_sync = true}, "Archiving story/left fails");
}

TEST_F(ArchiverTest, AWriteThatTheDiskSpoilsIsFetchedAgainBeforeTheLogTrims) {
  spoil_writes = true;
  story.run(10);
  commit();
  world.run_for(20s);
  EXPECT_THAT(problems(), Contains(HasSubstr("does not read back as it was written")));
  EXPECT_EQ(bank_entries_in_log(), 10 * 7);
  spoil_writes = false;
  ASSERT_TRUE(trimmed());
  EXPECT_TRUE(recounts(1));
}

TEST_F(ArchiverTest, ADamagedEntryIsReportedAndNeverServed) {
  story.run(10);
  commit();
  ASSERT_TRUE(trimmed());
  const auto [file, position] = disk->locate(".entries", story.streams[kBank][30].body.text());
  disk->flip_bit(file, position);
  EXPECT_FALSE(replay(Offset{}));
  EXPECT_THAT(problems(), Contains(HasSubstr("Entry 30 of story/left is damaged")));
}

TEST_F(ArchiverTest, AnEmptyDiskIsReportedAndDoesNotStopTheLog) {
  story.run(5);
  story.idle(1);
  commit();
  ASSERT_TRUE(trimmed());
  restart_with(std::make_shared<sim::MemoryFileSystem>());
  story.run(5);
  commit();
  ASSERT_TRUE(trimmed());
  EXPECT_THAT(problems(), Contains(HasSubstr("Entries 0 to 40 of story/left were archived once")));
  EXPECT_EQ(replay(Offset{41}), Offset{41});
}

TEST_F(ArchiverTest, DeletesOneRunsEventsAndNothingElse) {
  for (const size_t windows : {9, 40, 1, 9}) story.run(windows);
  commit();
  ASSERT_TRUE(trimmed());
  const std::vector<log::Entry>& bank = story.streams[kBank];
  for (const RunId run : {2, 3}) {
    give(order_to_delete(run));
    const Deletion done = answer();
    EXPECT_EQ(done.error, "");
    EXPECT_TRUE(run == 3 || done.freed_bytes > 40 * 6 * 200 * 3 * 2);
    EXPECT_THAT([&] { recounts(run); }, testing::ThrowsMessage<Error>(HasSubstr("deleted by ada")));
    EXPECT_TRUE(recounts(1) && recounts(4));
    EXPECT_LE(replay(first_pulse_of(run + 1)).value().value, 50 * 7);
  }
  for (const log::Entry& entry : std::span(bank).subspan(9 * 7, 41 * 7)) {
    if (entry.body.empty()) continue;
    EXPECT_THROW(disk->locate("", entry.body.text()), std::logic_error) << entry.offset.value;
  }
}

TEST_F(ArchiverTest, AReaderOfADeletedRunIsToldSo) {
  for (const size_t windows : {9, 40, 9}) story.run(windows);
  commit();
  ASSERT_TRUE(trimmed());
  give(order_to_delete(2));
  ASSERT_EQ(answer().error, "");
  const auto fate = [&](std::variant<Offset, Pulse> from) {
    std::string told;
    const auto client =
        log::make_client(world.add_client(fmt::format("r{}", from.index())), logs.roster());
    const auto reader = client->read(
        {.stream = kBank, .from = from, .on_gone = [&](const std::string& why) { told = why; }},
        [](const log::Delivery&) {});
    world.run_for(1s);
    return told;
  };
  EXPECT_THAT(fate(Offset{}), HasSubstr("deleted or lost"));
  EXPECT_THAT(fate(first_pulse_of(2) + 100), HasSubstr("deleted or lost"));
}

TEST_F(ArchiverTest, ShowsItsOwnFilesAndNoOthers) {
  story.run(5);
  commit();
  ASSERT_TRUE(trimmed());
  save_mark(*disk, "elsewhere/secret", encode_rope(7));
  const std::unique_ptr<Link> link = world.add_client("reader").dial(kArchiver);
  std::optional<FileReply> reply;
  link->on_message = [&](const Message& message) { reply = decode<FileReply>(message.body); };
  const auto ask = [&](const FileRequest& request) {
    reply.reset();
    link->send(request);
    EXPECT_TRUE(world.run_until([&] { return reply.has_value(); }, 5s));
    return reply.value_or(FileReply());
  };
  const std::string chunk = ask({.path = "streams/" + kBank, .list = true}).names.back();
  const FileReply read = ask({.path = "streams/" + kBank + "/" + chunk, .bytes = 4});
  EXPECT_EQ(read.data.text(), "HVRD");
  EXPECT_GE(read.size, 4096);
  EXPECT_THAT(ask({.path = "streams/absent", .bytes = 4}).failure, HasSubstr("absent"));
  for (const char* path : {"../elsewhere/secret", "streams/../../elsewhere/secret", "/elsewhere"}) {
    EXPECT_THAT(ask({.path = path, .bytes = 4}).failure, HasSubstr("outside the archive"));
  }
}

void strike(Site& site) {
  sim::World& world = site.world;
  switch (world.below(7)) {
    case 0:
      return site.restart_with(site.disk->after_power_cut(world.random()()));
    case 1:
      return site.restart_with(site.disk);
    case 2:
      return world.set_paused(kArchiver, true);
    case 3:
      return world.cut(world.below(2) == 0 ? "etcd" : "log-0", kArchiver);
    case 4:
      return world.kill(site.logs.address(world.below(3)));
    case 5:
      site.fault.fail_sync = true;
      return;
    default:
      site.fault.full = true;
  }
}

TEST(ArchiverStorm, LosesNothingWhateverStrikes) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    Site site(seed);
    site.story.run(30);
    site.commit();
    ASSERT_TRUE(site.trimmed());
    const Deletion order = site.order_to_delete(1);
    for (int round = 0; round < 12; ++round) {
      site.story.run(1 + site.world.below(6));
      site.commit();
      if (round == 2) site.give(order);
      site.world.run_for(site.world.between(0s, 2s));
      strike(site);
      site.world.run_for(site.world.between(0s, 4s));
      site.fault = {};
      site.world.heal();
    }
    ASSERT_TRUE(site.trimmed());
    EXPECT_EQ(site.answer().error, "");
    // The disk is measured once a second, so an alarm may outlast its cause by that long.
    EXPECT_TRUE(site.world.run_until([&] { return site.problems().empty(); }, 1100ms));
    for (RunId run = 2; run <= 13; ++run) ASSERT_TRUE(site.recounts(run)) << run;
    EXPECT_EQ(site.replay(Offset{30 * 7}), Offset{30 * 7});
  }
}

}  // namespace
}  // namespace halvard::archive
