// Late events of any age, while runs and settings change and every role on their way fails.

#include <gmock/gmock.h>

#include <numeric>

#include "compute/fold/totals.hpp"
#include "pipeline/catalogue/entry.hpp"
#include "system/cluster.hpp"

namespace halvard::system {
namespace {

using Kind = Command::Kind;
/// By histogram and bin, those that are not 0.
using LateBins = std::map<std::pair<HistogramId, uint32_t>, uint64_t>;

constexpr std::array<SourceIndex, 2> kBanks = {1, 2};
constexpr PixelRange kMasked{1, 20};

/// What the sources send late, and what each run's late part must therefore be.
class LateStorm {
 public:
  explicit LateStorm(uint64_t seed) : cluster_(seed, 420), random_(seed) {
    add_gaps(cluster_.script(), cluster_.instrument(), seed, seen);
    if (seed % 3 == 0) lose_many_pulses(kBanks[0]);
    for (const SourceIndex source : kBanks) add_late_batches(source);
  }

  void play() {
    ASSERT_TRUE(cluster_.start());
    sim::World& world = cluster_.world();
    masked_from_ = std::next(cluster_.script().pulses.begin(), 150)->first;
    cluster_.command({.kind = Kind::kStartRun});
    cluster_.command({.kind = Kind::kSetMask, .at = masked_from_, .mask = {kMasked}});
    for (int step = 0; step < 30; ++step) {
      world.run_for(world.between(100ms, 400ms));
      if (step % 2 == 0) world.heal();
      if (step > 1) strike();
      if (step == 7 || step == 23) rebin();
      if (step == 14 || step == 26) cluster_.command({.kind = Kind::kStopRun});
      if (step == 17) cluster_.command({.kind = Kind::kStartRun});
    }
    world.heal();
    ASSERT_TRUE(cluster_.finish(60s));
    world.run_for(10s);
    EXPECT_THAT(cluster_.verdict(), testing::IsEmpty());
  }

  void judge() {
    std::map<RunId, catalogue::Record> records;
    std::map<RunId, LateBins> bins;
    const auto log =
        log::make_client(cluster_.world().add_client("judge"), cluster_.logs().roster());
    const auto reader =
        log->read({cluster_.instrument().catalogue_stream(), Offset{}, {.whole = true}},
                  [&](const log::Delivery& delivery) {
                    const auto entry = decode<catalogue::Entry>(delivery.head).value();
                    records[entry.run] = entry.record;
                    if (entry.record.late.at != delivery.offset) return;
                    LateBins& now = bins[entry.run];
                    for (const auto& [bin, before] : std::exchange(now, bins_in(delivery)))
                      EXPECT_GE(now[bin], before);
                  });
    cluster_.world().run_for(5s);
    for (const auto& [id, record] : records) {
      if (record.summary) judge_run(*record.summary, record.late, bins[id]);
    }
  }

  /// How often each fault or case came up.
  std::map<std::string, uint64_t> seen;

 private:
  struct Sent {
    SourceIndex source = 0;
    Pulse pulse;
    Event event;
  };

  /// More than a run's record lists.
  void lose_many_pulses(SourceIndex source) {
    size_t turn = 0;
    for (TimedBatch& timed : cluster_.script().batches[source]) {
      Batch& batch = timed.batch;
      const auto open = cluster_.script().pulses.find(batch.closed);
      if (open == cluster_.script().pulses.end() || batch.jump || ++turn % 4 != 0) continue;
      batch.lost.push_back({batch.closed, batch.closed + 1});
      open->second.lost.insert(source);
    }
  }

  // The last come when timing has closed no window around their source's watermark.
  void add_late_batches(SourceIndex source) {
    const auto& pulses = cluster_.script().pulses;
    std::vector<TimedBatch>& batches = cluster_.script().batches[source];
    Pulse closed;
    for (TimedBatch& timed : std::exchange(batches, {})) {
      const bool last = timed.batch.sign_off;
      if (last) batches.push_back({timed.due, {.closed = closed = timed.batch.closed}});
      const auto past =
          static_cast<uint64_t>(std::distance(pulses.begin(), pulses.lower_bound(closed)));
      for (int left = last ? 5 : static_cast<int>(random_() % 12 == 0); left > 0 && past > 0;
           --left) {
        const uint64_t age = random_() % (random_() % 2 == 0 ? past : std::min<uint64_t>(past, 4));
        const Pulse pulse =
            std::next(pulses.begin(), static_cast<ptrdiff_t>(past - 1 - age))->first;
        batches.push_back({timed.due, draw_batch(source, pulse)});
      }
      closed = std::max(closed, timed.batch.closed);
      batches.push_back(std::move(timed));
    }
    for (size_t index = 0; index < batches.size(); ++index)
      batches[index].batch.cursor = encode(index + 1);
  }

  Batch draw_batch(SourceIndex source, Pulse pulse) {
    std::vector<uint32_t> pixels;
    std::vector<int32_t> tofs_ns;
    for (uint64_t left = 1 + random_() % 30; left > 0; --left) {
      pixels.push_back(static_cast<uint32_t>(1 + 100 * (source - 1) + random_() % 65));
      tofs_ns.push_back(static_cast<int32_t>(random_() % 17'000'000));
      sent_.push_back({source, pulse, {pixels.back(), tofs_ns.back()}});
    }
    Batch batch = event_batch(pulse, pixels, tofs_ns);
    batch.late = true;
    return batch;
  }

  void strike() {
    sim::World& world = cluster_.world();
    const std::string role = std::array{"root", "root", "root", "log", "ingest"}.at(random_() % 5);
    const std::vector<Address>& all = cluster_.processes().at(role);
    Address victim = all[random_() % all.size()];
    if (role == "log") victim = all.front();
    if (role == "root") victim = cluster_.leader().value_or(victim);
    const bool kills = random_() % 2 == 0;
    kills ? world.kill(victim) : world.set_paused(victim, true);
    ++seen[(kills ? "killed " : "paused ") + role];
  }

  void rebin() {
    const Axis axis{Quantity::kTimeOfFlight, 0, 16000, 2U << random_() % 3};
    cluster_.command({.kind = Kind::kSetHistogram,
                      .histogram = {.name = "tof", .axis = axis},
                      .backfill = random_() % 3 != 0});
  }

  static LateBins bins_in(const log::Delivery& entry) {
    const Counts counts = decode<Counts>(Bytes::join(entry.parts)).value();
    Totals totals;
    EXPECT_TRUE(totals.add(counts));
    LateBins bins;
    for (const HistogramCounts& histogram : counts.histograms) {
      std::vector<uint64_t> values(histogram.size);
      totals.read(histogram.id, 0, values);
      for (uint32_t bin = 0; bin < values.size(); ++bin) {
        if (values[bin] > 0) bins[{histogram.id, bin}] = values[bin];
      }
    }
    return bins;
  }

  /// Returns whether it reaches the histograms.
  bool tally(const Sent& sent, Tallies& tallies) {
    const PulseTruth& truth = cluster_.script().pulses.at(sent.pulse);
    const uint64_t before = tallies.counted();
    ++tallies.saved;
    if (truth.vetoed) {
      ++tallies.vetoed;
    } else if (!truth.declared) {
      ++tallies.undeclared;
    } else if (truth.lost.contains(sent.source)) {
      ++tallies.not_live;
    } else if (sent.event.pixel % 100 == 65) {
      ++tallies.unknown;
    } else if (sent.pulse >= masked_from_ && sent.event.pixel <= kMasked.last) {
      ++tallies.masked;
    }
    return tallies.counted() > before;
  }

  void judge_run(const RunSummary& run, const LatePart& part, const LateBins& bins) {
    std::map<SourceIndex, Tallies> tallies;
    LateBins expected;
    for (const Sent& sent : sent_) {
      if (sent.pulse < run.plan.begin || sent.pulse >= run.plan.end) continue;
      if (!tally(sent, tallies[sent.source])) continue;
      for (const HistogramSpan& span : run.histograms) {
        if (sent.pulse < span.begin || sent.pulse >= span.end) continue;
        const auto [pixel, tof_ns] = sent.event;
        const std::optional<Axis>& axis = span.spec.axis;
        if (!axis) ++expected[{span.spec.id, pixel > 100 ? pixel - 101 + 64 : pixel - 1}];
        if (axis && tof_ns < 16'000'000)
          ++expected[{span.spec.id, tof_ns / (16'000'000 / axis->bins)}];
        seen["backfilled"] += span.backfilled ? 1 : 0;
      }
    }
    EXPECT_EQ(bins, expected) << "run " << run.plan.id;
    for (const SourceIndex source : kBanks) {
      EXPECT_EQ(part.of(source).tallies, tallies[source]) << "run " << run.plan.id;
      EXPECT_EQ(KnownLate(run, part, source).events, tallies[source].saved);
      EXPECT_EQ(KnownLate(run, part, source).unbinned, 0);
      seen["in no frame"] += tallies[source].saved - run.late_of(source);
      seen["masked"] += tallies[source].masked;
      seen["undeclared"] += tallies[source].undeclared;
      if (std::ranges::count(run.gaps, source, &RunGap::source) == kMaxListedGaps)
        seen["among many gaps"] += tallies[source].not_live;
    }
  }

  Cluster cluster_;
  std::mt19937_64 random_;
  std::vector<Sent> sent_;
  Pulse masked_from_;
};

TEST(LatePart, OnlyGrowsAndEndsExactWhateverFails) {
  std::map<std::string, uint64_t> seen;
  // In the last four, a round ends while a backfill is on its way to the frame stream.
  std::vector<uint64_t> seeds = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 23, 36, 79, 116};
  // With --gtest_shuffle, each --gtest_random_seed and --gtest_repeat draws other storms.
  const uint64_t other = testing::UnitTest::GetInstance()->random_seed();
  if (GTEST_FLAG_GET(shuffle)) std::iota(seeds.begin(), seeds.end(), other * seeds.size());
  for (const uint64_t seed : seeds) {
    SCOPED_TRACE(seed);
    LateStorm storm(seed);
    storm.play();
    storm.judge();
    for (const auto& [what, count] : storm.seen) seen[what] += count;
  }
  for (const char* what :
       {"killed root", "paused root", "killed log", "killed ingest", "backfilled", "in no frame",
        "masked", "undeclared", "among many gaps"}) {
    EXPECT_GT(seen[what], 0U) << what;
  }
}

}  // namespace
}  // namespace halvard::system
