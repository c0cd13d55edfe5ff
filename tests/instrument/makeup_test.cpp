#include "model/instrument/makeup.hpp"

#include <gtest/gtest.h>

#include "compute/events/blocks.hpp"
#include "compute/fold/folder.hpp"
#include "formats/batch.hpp"
#include "model/instrument/load.hpp"
#include "model/instrument/revision.hpp"
#include "model/instrument/slicing.hpp"
#include "storage/pieces/plan.hpp"

namespace halvard {
namespace {

Instrument two_banks() {
  return parse_instrument(R"([[instrument]]
name = "grown"
pulse_hz = 60
processes = { workers = 6, nodes = 3 }
bank = [{ name = "a", width = 4, height = 4, first_id = 1 },
        { name = "b", width = 2, height = 2, first_id = 101 }]
monitor = [{ name = "before" }]
sensor = [{ name = "heat", unit = "K" }])");
}

const std::string kWithC = "bank = [{ name = 'c', width = 3, height = 1, first_id = 201 }]\n";
const std::string kWithoutA = kWithC + "retired_banks = ['a']\nretired_sources = ['sample']\n";

std::string refusal_of(const MakeupTexts& texts) try {
  with_makeups(two_banks(), texts);
  return "";
} catch (const Error& error) {
  return error.what();
}

TEST(Makeup, KeepsEverySourcesNumberAndEveryBinningsSize) {
  const Instrument newest = with_makeups(two_banks(), {kWithC, kWithoutA, ""});
  const HistogramSpec sliced{.axis = Axis{Quantity::kPeriod, 0, 2, 2}};
  EXPECT_EQ(stored_size(newest, sliced), stored_size(two_banks(), sliced));
  std::vector<uint32_t> sizes;
  for (uint32_t makeup = 0; makeup <= 3; ++makeup) {
    EXPECT_EQ(newest.under(makeup).find_source("before"), 3U);
    EXPECT_EQ(newest.under(makeup).find_source("c"), 5U);
    EXPECT_EQ(newest.under(makeup).sources[5].absent, makeup == 0 || makeup == 3);
    EXPECT_EQ(newest.under(makeup).find_sensor("heat") == nullptr, makeup == 2);
    sizes.push_back(stored_size(newest, {.makeup = makeup}));
  }
  EXPECT_EQ(sizes, (std::vector<uint32_t>{20, 23, 7, 20}));
  EXPECT_THROW(newest.under(4), UnknownMakeup);
}

TEST(Makeup, LeavesEveryStripeInThePlan) {
  const MakeupTexts texts{kWithC, kWithoutA, "retired_banks = ['b']", kWithC, ""};
  for (size_t logs = 3; logs <= 20; ++logs) {
    std::map<SourceIndex, size_t> counts;
    for (auto end = texts.begin(); end != texts.end(); ++end) {
      const Instrument made = with_makeups(two_banks(), {texts.begin(), end});
      for (SourceIndex source = 0; source < made.sources.size(); ++source) {
        if (!made.sources[source].has_events()) continue;
        const size_t count = pieces::stripe_count(made, source, logs);
        EXPECT_EQ(counts.try_emplace(source, count).first->second, count);
        for (const uint32_t copies : {2, 3})
          EXPECT_LE(pieces::stripe_starts(made, source, logs, copies).size(), count);
      }
    }
  }
}

TEST(Makeup, RefusesWhatWouldGiveOldDataANewMeaning) {
  for (const auto& [text, cause] : std::map<std::string, std::string>{
           {"bank = [{ name = 'd', width = 2, height = 1, first_id = 16 }]\nretired_banks = ['a']",
            "would reuse pixel id 16"},
           {"bank = [{ name = 'd', width = 1, height = 1, first_id = 203 }]", "to bank 'c'"},
           {"bank = [{ name = 'c', width = 1, height = 3, first_id = 201 }]", "other pixels"},
           {"bank = [{ name = 'd', width = 2, height = 1, ids = [300, 300] }]", "id twice"},
           {"monitors = ['c']", "another kind"},
           {"monitors = ['frames']", "reserved"},
           {"retired_banks = ['a', 'b']", "1 to 1024 banks"},
           {"#" + std::string(kMaxMakeupBytes, ' '), "at most 262144 bytes"}}) {
    EXPECT_NE(refusal_of({kWithC, text}).find(cause), std::string::npos) << cause;
  }
}

TEST(Makeup, CountsWhatARetiredDetectorStillSendsAsUnknown) {
  Settings settings = two_banks().settings;
  revise(settings.revision, {{kMakeupPart, {kWithoutA}}}, /*from_file=*/true);
  settings.histograms[0].makeup = 1;
  const Instrument newest = with_makeups(two_banks(), {kWithoutA});
  const std::vector<uint32_t> ids{1, 2, 101};
  const std::vector<int32_t> tofs{5, 6, 7};
  PulseBlocks pulse;
  pulse.blocks = sorted(event_batch(Pulse{1}, ids, tofs)).blocks;
  const Counts counts = Folder(newest, 1, settings).fold({&pulse, 1}).value();
  EXPECT_EQ(counts.tallies.unknown, 3U);
  EXPECT_EQ(counts.histograms.at(0).size, 7U);
}

TEST(Makeup, KeepsTheStripesOfTheFirstSourcesHoweverManyAreAdded) {
  std::string text;
  for (int bank = 0; bank < 8; ++bank) {
    text += fmt::format("[[bank]]\nname = 'n{}'\nwidth = 1\nheight = 1\nfirst_id = {}\n", bank,
                        201 + bank);
    const Instrument grown = with_makeups(two_banks(), {text});
    for (SourceIndex source = 0; source < two_banks().counted_sources(); ++source) {
      if (!grown.sources[source].has_events()) continue;
      EXPECT_EQ(pieces::stripe_counts(grown, source), pieces::stripe_counts(two_banks(), source));
    }
  }
}

}  // namespace
}  // namespace halvard
