// What a worker makes again for each source and each version of the settings, and what it does not.

#include <gtest/gtest.h>

#include <fstream>

#include "base/cpu_time.hpp"
#include "compute/events/sorting.hpp"
#include "model/instrument/histogram.hpp"
#include "model/instrument/load.hpp"
#include "model/instrument/validate.hpp"
#include "pipeline/worker/worker_context.hpp"
#include "sim/world.hpp"

namespace halvard::worker {
namespace {

const Axis kFineAxis{.low = 10, .high = 16000, .bins = kMaxAxisBins, .logarithmic = true};

class WorkerTables : public testing::Test {
 protected:
  /// Bank N has one pixel, whose id is that of its source, N + 1.
  void describe(SourceIndex banks, const std::string& keys = "") {
    std::string text = "[[instrument]]\nname = 'x'\npulse_hz = 60\n";
    for (SourceIndex id = 1; id <= banks; ++id) {
      text += fmt::format(
          "[[instrument.bank]]\nname = 'b{0}'\nwidth = 1\nheight = 1\nfirst_id = {0}\n{1}\n", id,
          keys);
    }
    instrument = parse_instrument(text);
    worker.emplace(world.add_client("worker"), instrument, log::Roster{.logs = {"log"}});
  }

  void bin_one_event(SourceIndex source) {
    const std::vector<PulseBlocks> blocks{
        {events::sort_and_pack(std::vector<uint32_t>{source}, std::vector<int32_t>{5'000'000})}};
    EXPECT_EQ(worker->fold(source, settings, blocks).value().histograms.at(0).binned, 1);
  }

  sim::World world{1};
  Instrument instrument;
  Settings settings{.version = 1, .histograms = {{1, "fine", kFineAxis}}};
  std::optional<WorkerContext> worker;
  const std::clock_t making_edges = cpu_time_of([] { bin_edges(kFineAxis); });
};

TEST_F(WorkerTables, HaveAnAxisOnceForAllSources) {
  describe(128);
  const auto folding = cpu_time_of([this] {
    for (SourceIndex source = 1; source <= 128; ++source) bin_one_event(source);
  });
  EXPECT_LT(folding, 32 * making_edges);
}

TEST_F(WorkerTables, HaveAnAxisOnceForAllTheVersionsThatAReplayPasses) {
  describe(1);
  const auto folding = cpu_time_of([this] {
    for (; settings.version <= 128; ++settings.version) bin_one_event(1);
  });
  EXPECT_LT(folding, 32 * making_edges);
}

TEST_F(WorkerTables, NeedAPixelFileOnlyOnce) {
  const std::string path = fmt::format("{}difc-{}.csv", testing::TempDir(), ::getpid());
  std::ofstream(path) << "id,difc\n1,5000\n";
  describe(1, fmt::format("difc_file = '{}'", path));
  settings.histograms = {{1, "d", Axis{Quantity::kDSpacing, 0.9, 1.1, 10}}};
  bin_one_event(1);
  ASSERT_TRUE(std::filesystem::remove(path));
  ++settings.version;
  bin_one_event(1);
}

}  // namespace
}  // namespace halvard::worker
