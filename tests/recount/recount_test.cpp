#include "serve/recount/recount.hpp"

#include <gmock/gmock.h>

#include <thread>

#include "base/error.hpp"
#include "compute/fold/bins.hpp"
#include "recount/story.hpp"
#include "serve/offline/remote_archives.hpp"
#include "storage/archive/marks.hpp"
#include "storage/archive/stream_files.hpp"
#include "storage/log/chain.hpp"
#include "storage/store/wrapped_file_system.hpp"
#include "store/mailbox.hpp"
#include "store/memory_file_system.hpp"

namespace halvard::recount {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::ThrowsMessage;

/// Calls `on_look` before it lists the directory `watched`.
class WatchedDisk : public store::WrappedFileSystem {
 public:
  WatchedDisk(std::shared_ptr<FileSystem> inner, store::Path watched, std::function<void()> on_look)
      : WrappedFileSystem(std::move(inner)),
        watched_(std::move(watched)),
        on_look_(std::move(on_look)) {}

  std::vector<std::string> list(const store::Path& directory) override {
    if (directory == watched_) on_look_();
    return WrappedFileSystem::list(directory);
  }

 private:
  store::Path watched_;
  std::function<void()> on_look_;
};

class RecountTest : public testing::Test {
 protected:
  /// Archives that part of each stream, in small chunks.
  void archive(double part) {
    for (const auto& [stream, entries] : story.streams) {
      archive::StreamFiles files(disk, archive::stream_directory("archive", stream),
                                 store::FileSystem::Mode::kWrite, {.entries = 20});
      for (const log::Entry& entry : std::span(entries).first(part_of(entries, part))) {
        if (entry.offset < files.end()) continue;
        const auto commit = stream == "story/frames" ? decode<Commit>(entry.head) : std::nullopt;
        if (commit && commit->finished) {
          archive::save_mark(*disk,
                             archive::finish_mark("archive", "story", commit->finished->plan.id),
                             encode_rope(entry.offset));
        }
        files.write({&entry, 1});
        files.secure();
      }
    }
  }

  /// Gives a log node each stream from one part to another under epoch 2, and a fenced writer's
  /// emptied entries under epoch 1. Its notes call the stream committed up to `to`.
  void fill_log(const std::string& node, double from, double to) {
    store::Mailbox mailbox;
    const auto store = store::open_disk_store(
        {.directory = node, .limit_bytes = 32 << 20, .file_system = disk}, mailbox.post());
    for (const auto& [stream, entries] : story.streams) {
      for (size_t index = part_of(entries, from); index < part_of(entries, to); ++index) {
        store->append({stream, Epoch{1}}, {.offset = Offset{index}}, [](store::WriteStatus) {});
        store->append({stream, Epoch{2}}, entries[index], [](store::WriteStatus) {});
      }
      const log::Chain chain{
          .stream = stream, .version = 1, .claimed = Epoch{2}, .segments = {{Epoch{2}}}};
      store->set_note(log::chain_key(stream),
                      log::store_view({chain, Offset{part_of(entries, to)}}));
    }
    ASSERT_TRUE(mailbox.run_until([&] { return store->unsynced_bytes() == 0; }));
  }

  static size_t part_of(const std::vector<log::Entry>& entries, double part) {
    return static_cast<size_t>(part * static_cast<double>(entries.size()));
  }

  offline::History history() const {
    return {instrument, {{{"log-0", disk}, {"log-1", disk}}, {{"archive", disk}}}};
  }

  /// Each look at the right bank's archive calls `grow` first, so no stall lets it fall behind.
  offline::History history_that_grows(std::function<void()> grow,
                                      std::shared_ptr<offline::RemoteArchives> remote = {}) const {
    const auto watched = std::make_shared<WatchedDisk>(
        disk, archive::stream_directory("archive", "story/right"), std::move(grow));
    return {instrument, {.archives = {{"archive", watched}}, .remote = std::move(remote)}};
  }

  Verdict recount(RunId id) {
    offline::History files = history();
    const offline::Run run = offline::load_run(files, id, Duration::zero());
    return compare(instrument, run, count_run(files, run, [](uint64_t) {}));
  }

  void expect_exact(RunId id) {
    const Verdict verdict = recount(id);
    EXPECT_THAT(verdict.differences, testing::IsEmpty());
    EXPECT_EQ(verdict.events, story.events.at(id));
  }

  /// Recounts a run whose committed totals were altered so.
  Verdict tampered(const std::function<void(RunSummary&, Totals&)>& tamper) {
    const RunId id = story.run(4, {}, tamper);
    archive(1);
    return recount(id);
  }

  Instrument instrument = story_instrument();
  Story story{instrument, 300};
  std::shared_ptr<sim::MemoryFileSystem> disk = std::make_shared<sim::MemoryFileSystem>();
};

TEST_F(RecountTest, AgreesWithTheFoldForRunsBackToBack) {
  story.idle(3);
  for (const size_t windows : {12, 1, 0, 7}) story.run(windows);
  story.idle(3);
  archive(1);
  for (RunId id = 1; id <= 4; ++id) expect_exact(id);
  EXPECT_EQ(recount(1).bins, 115 + 6 * 333 + 100 + 80 + 50);
  EXPECT_EQ(recount(1).events, 12 * 6 * 3 * 300);
}

TEST_F(RecountTest, FollowsANewMaskAndBinningMidRun) {
  story.run(8, [](Settings& settings) {
    settings.mask = {{0, 30}};
    settings.histograms.erase(settings.histograms.begin() + 2);
    settings.histograms.push_back({6, "q", Axis{Quantity::kQ, 2, 9, 17, true}, 2});
  });
  archive(1);
  expect_exact(1);
}

TEST_F(RecountTest, ReadsTheArchiveAndTheLogTogether) {
  story.run(20);
  archive(0.4);
  fill_log("log-0", 0.3, 0.8);
  EXPECT_THAT([&] { recount(1); }, ThrowsMessage<Error>(HasSubstr("no finished run 1")));
  fill_log("log-1", 0.7, 1);
  expect_exact(1);
}

TEST_F(RecountTest, NeedsOnlyOneIntactCopyOfEachEntry) {
  story.run(20);
  archive(1);
  const std::string_view events = story.streams["story/left"][70].body.text();
  const auto [chunk, position] = disk->locate(".entries", events);
  disk->flip_bit(chunk, position);
  EXPECT_THAT([&] { recount(1); },
              ThrowsMessage<Error>(HasSubstr("entry 70 of story/left is missing or damaged")));
  fill_log("log-1", 0.4, 1);
  expect_exact(1);
}

TEST_F(RecountTest, SurvivesDamagedTablesAndMarks) {
  story.run(10);
  archive(1);
  for (const char* ending : {".table", ".finished"}) {
    for (const store::Path& file : disk->find(ending)) disk->flip_bit(file, store::kHeaderBytes);
  }
  expect_exact(1);
}

TEST_F(RecountTest, FollowsEntriesThatMoveToTheArchiveMeanwhile) {
  story.run(10);
  fill_log("log-0", 0, 1);
  offline::History files = history();
  const offline::Run run = offline::load_run(files, 1);
  archive(1);
  for (const store::Path& file : disk->find(".journal")) disk->remove(file);
  EXPECT_TRUE(compare(instrument, run, count_run(files, run, [](uint64_t) {})).equal());
}

TEST_F(RecountTest, WaitsForAnArchiveThatIsBehindForAsLongAsItGoesOn) {
  story.run(10);
  // It stands still at every other look.
  int looks = 0;
  offline::History files =
      history_that_grows([&] { archive(std::min(10, 1 + looks++ / 2) / 10.0); });
  const Offset last = story.streams["story/right"].back().offset;
  const auto start = std::chrono::steady_clock::now();
  EXPECT_EQ(files.read("story/right", last, last + 1).size(), 1);
  EXPECT_GE(std::chrono::steady_clock::now() - start, 4s);
}

TEST_F(RecountTest, OnSeveralHostsWaitsForAnArchiveThatStandsStillForSeconds) {
  story.run(10);
  archive(0.5);
  int looks = 0;
  offline::History files = history_that_grows(
      [&] {
        if (++looks == 20) archive(1);
      },
      std::make_shared<offline::RemoteArchives>(shell::Network(), std::vector<Address>(),
                                                instrument));
  const Offset last = story.streams["story/right"].back().offset;
  const auto start = std::chrono::steady_clock::now();
  EXPECT_EQ(files.read("story/right", last, last + 1).size(), 1);
  EXPECT_GE(std::chrono::steady_clock::now() - start, 4s);
}

TEST_F(RecountTest, WaitsForAFinishedRunsLastEntriesForAsLongAsOthersCome) {
  story.run(10);
  const std::vector<log::Entry> all = story.streams["story/right"];
  story.streams["story/right"].resize(10);
  archive(1);
  ptrdiff_t left = 15;
  offline::History files = history_that_grows([&] {
    if (left == 0) return;
    std::this_thread::sleep_for(500ms);
    --left;
    story.streams["story/right"].assign(all.begin(), all.end() - (left > 0 ? left + 20 : 0));
    archive(1);
  });
  const auto start = std::chrono::steady_clock::now();
  EXPECT_EQ(offline::load_run(files, 1).summary.plan.id, 1);
  EXPECT_GE(std::chrono::steady_clock::now() - start, 7s);
}

TEST_F(RecountTest, GivesNoVerdictOnAStreamThatIsOnlyPartlyThere) {
  story.run(10);
  story.streams["story/right"].resize(50);
  archive(1);
  EXPECT_THAT(
      [&] { recount(1); },
      ThrowsMessage<Error>(HasSubstr("story/right is missing or damaged from entry 50 on")));
}

TEST_F(RecountTest, GivesOnlyTheRunsReadings) {
  story.idle(2);
  story.run(3);
  story.idle(2);
  archive(1);
  offline::History files = history();
  const offline::Run run = offline::load_run(files, 1);
  std::vector<uint64_t> pulses;
  for (const offline::Stretch& stretch :
       offline::stretches_of(run, static_cast<SourceIndex>(instrument.sources.size() - 1))) {
    offline::read_stretch(files, run, stretch, [&](const Record& record, const Bytes&) {
      for (const Reading& reading : record.readings) pulses.push_back(reading.pulse - run.begin());
    });
  }
  EXPECT_THAT(pulses, testing::ElementsAre(0, 6, 12));
}

TEST_F(RecountTest, CatchesOneEventInTheWrongBin) {
  const Verdict verdict = tampered([](RunSummary&, Totals& totals) {
    Counts counts = totals.to_counts();
    std::vector<uint64_t> image(counts.histograms[0].size);
    totals.read(1, 0, image);
    --image[3];
    ++image[4];
    bins::Writer writer;
    for (uint32_t bin = 0; bin < image.size(); ++bin) writer.add(bin, image[bin]);
    counts.histograms[0].bins = writer.finish();
    totals = Totals();
    ASSERT_TRUE(totals.add(counts));
  });
  EXPECT_EQ(verdict.different_bins, 2);
  EXPECT_THAT(verdict.differences, Contains(HasSubstr("bin 3 of histogram image")));
}

TEST_F(RecountTest, CatchesWrongTalliesChargeAndSpans) {
  const auto differences = [&](const auto& tamper) { return tampered(tamper).differences; };
  EXPECT_THAT(differences([](auto&, Totals& totals) { ASSERT_TRUE(totals.add({{.masked = 1}})); }),
              Contains(HasSubstr("masked events of the run")));
  EXPECT_THAT(differences([](RunSummary& run, auto&) { ++run.exposure.tallies[2].vetoed; }),
              Contains(HasSubstr("vetoed events of right in the run")));
  EXPECT_THAT(differences([](RunSummary& run, auto&) { run.exposure.charge_uah += 1e-6; }),
              Contains(HasSubstr("proton charge of the run")));
  EXPECT_THAT(differences([](RunSummary& run, auto&) { run.histograms.pop_back(); }),
              Contains(HasSubstr("histogram beam was in force")));
}

TEST_F(RecountTest, CatchesADifferenceBeyond32Bits) {
  const Verdict verdict = tampered([](RunSummary&, Totals& totals) {
    constexpr uint64_t kMany = uint64_t{1} << 32;
    bins::Writer writer;
    writer.add(7, kMany);
    ASSERT_TRUE(
        totals.add({{}, {{.id = 1, .size = 115, .binned = kMany, .bins = writer.finish()}}}));
  });
  EXPECT_EQ(verdict.different_bins, 1);
}

}  // namespace
}  // namespace halvard::recount
