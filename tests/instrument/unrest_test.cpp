#include "formats/unrest.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cmath>
#include <numeric>
#include <random>

#include "compute/events/blocks.hpp"
#include "model/instrument/band.hpp"
#include "model/instrument/load.hpp"
#include "model/instrument/reach.hpp"
#include "model/instrument/revision.hpp"
#include "pipeline/frames/frame_state.hpp"
#include "pipeline/frames/run_totals.hpp"
#include "pipeline/reduction/planner.hpp"
#include "pipeline/root/frame_readings.hpp"
#include "pipeline/windows/pulse_blocks.hpp"

namespace halvard {
namespace {

constexpr uint64_t kNightIds = 420;
constexpr double kNightPeriodNs = 1e9 / 60;
constexpr SourceIndex kNightBank = 1;
constexpr SourceIndex kNightMonitor = 2;
constexpr SourceIndex kNightSensors = 3;

constexpr const char* kNightKeys = R"(
  [[instrument]]
  name = "x"
  pulse_hz = 60
  moderator_distance = {}
  wavelength_start = {}
  pulse_stride = {}
  pulse_phase = 0
  period_distance = 0.001
  bank = [{{ name = "a", width = 1, height = 1, first_id = 0, distance = 2, two_theta = [0, 0] }}]
  monitor = [{{ name = "m", flight_path = 20 }}]
  sensor = [
    {{ name = "t" }},
    {{ name = "band", unit = "angstrom", drives = "wavelength_start" }},
    {{ name = "shift", unit = "m", drives = "shift" }},
  ]
  histogram = [
    {{ name = "time", axes = [{{ quantity = "run_time", range = [0, 6], bins = {} }}] }},
    {{ name = "heat", axes = [{{ sensor = "t", range = [0, 3], bins = 3 }}] }},
    {{ name = "spin", axes = [{{ quantity = "period", bins = 2 }}] }},
    {{ name = "both", axes = [{{ quantity = "period", bins = 2 }}, {{ sensor = "t", range = [0, 3], bins = 3 }}] }},
  ])";

enum class Readout : uint8_t { kEveryId, kLatestDeclared, kLatestUsed, kOwnPulse, kCount };

/// Besides skipped IDs, what the readouts that go by timing hold their stamps across.
enum class Holds : uint8_t { kNothing, kVetoed, kUncharged, kBoth, kEvery41st };

struct NightScore {
  size_t rates = 0;
  size_t exact = 0;
  /// Those that are further off than fixed lags allow.
  size_t restless = 0;
};

/// Neutrons fly one by one through a made-up beamline, whose timing skips and whose motors move.
/// The pipeline's own parts then count them. Each uAh of a pulse in use makes one for each source.
class Night {
 public:
  Night(uint32_t seed, bool calm, Holds holds) : random_(seed), calm_(calm), holds_(holds) {
    stride_ = below(2) == 0 ? 1 : 1 + below(4);
    spacing_ = below(2) == 0 ? 1 : stride_;
    first_ = parse_instrument(fmt::format(fmt::runtime(kNightKeys), 10 + below(40), any_start(),
                                          stride_, calm ? 6 : 3 << below(3)));
    for (HistogramSpec& spec : first_.settings.histograms) spec.motors = motors_of(first_, spec);
    run_ = calm ? PulseRange{Pulse{96}, Pulse{396}} : any_run();
    declare_pulses();
    move_motors();
    for (const SourceIndex source : {kNightBank, kNightMonitor}) fly_to(source);
    count_live();
  }

  void check_live(NightScore& score) const {
    const Exposure& exposure = state_.runs.at(1).exposure;
    check_whole(exposure, score);
    EXPECT_NEAR(of_frames_.beam_doubt(), exposure.beam_doubt(), 1e-9);
    for (const HistogramSpec& spec : first_.settings.histograms)
      check_slices(spec, exposure, totals_.copy_of(1), score);
    NightScore ignored;
    for (const Commit& commit : commits_) {
      SCOPED_TRACE(commit.frame->window.begin.value);
      if (commit.frame->window.run != kNoRun) check_whole(exposure_of(*commit.frame), ignored);
    }
  }

  void check_reduction(NightScore& score) {
    ReductionOrder order{.pulses = run_, .histogram = first_.settings.histograms[below(4)]};
    order.filter.sensors = {{"band", 0, 99}};
    if (!calm_ && below(3) == 0) order.filter.sensors.push_back({"t", 0, 2});
    reduction::Planner planner(first_, order, {}, std::vector<uint32_t>(first_.sources.size(), 1));
    Totals totals;
    for (const Commit& commit : commits_) {
      for (const auto& [jobs, windows] : planner.add(commit)) {
        for (const reduction::Job& job : jobs) {
          const Counts counts = reduce(order.histogram, job, windows);
          planner.note_reply(job, counts.tallies);
          ASSERT_TRUE(totals.add(counts));
        }
      }
    }
    SCOPED_TRACE("reduced");
    check_whole(planner.result().exposure, score);
    check_slices(order.histogram, planner.result().exposure, totals, score);
  }

 private:
  using Values = std::map<std::string, double>;

  uint32_t below(uint32_t end) { return static_cast<uint32_t>(random_() % end); }
  /// How seldom one kind of upset comes in this night. Many nights lack it.
  uint32_t rarity(uint32_t most) { return calm_ || below(2) == 0 ? UINT32_MAX : 4 + below(most); }
  double any_start() { return 0.5 + below(60) / 10.0; }
  PulseRange any_run() {
    const Pulse begin{70 + below(40)};
    return {begin, begin + 1 + below(290)};
  }

  void declare_pulses() {
    const std::array rarities{rarity(60), rarity(90), rarity(200), rarity(5)};
    const uint32_t flips = calm_ ? 12 : 1 + below(200);
    bool on = true;
    for (uint64_t id = 0; id < kNightIds; id += spacing_) {
      if (id > 0 && below(rarities[0]) == 0) id += uint64_t{spacing_} * (1 + below(2) * below(9));
      on = on != (id > 20 && below(on ? rarities[2] : 5) == 0);
      pulses_[id] = {.pulse = Pulse{id},
                     .charge_uah = on ? 3.0 + (below(rarities[3]) == 0 ? 1 : 0) : 0,
                     .vetoed = below(rarities[1]) == 0,
                     .period = static_cast<uint32_t>(calm_ ? 0 : id / flips % 3)};
    }
  }

  /// A motor jumps, drifts, or leaves its place for a moment. The band may go unread meanwhile.
  void move_motors() {
    truth_.resize(2 * kNightIds);
    for (const std::string name : {"t", "band", "shift"}) {
      const uint32_t seldom = rarity(name == "t" ? 100 : 400);
      double rest = name == "band" ? first_.band->start : 0;
      for (uint64_t id = 0; id < truth_.size(); truth_[id++][name] = rest) {
        if (id < 30 || id > kNightIds || below(seldom) != 0) continue;
        const double target = name == "band" ? any_start() : below(name == "t" ? 3 : 30);
        const uint32_t kind = below(3);
        const uint32_t steps = kind == 0 ? 0 : 1 + below(20);
        if (name == "band" && below(8) == 0) add_range(unread_, {Pulse{id}, Pulse{id + steps}});
        for (uint32_t step = 0; step < steps; ++step)
          truth_[id++][name] = kind == 1 ? std::lerp(rest, target, 1.0 * step / steps) : target;
        if (kind != 2) rest = target;
      }
    }
  }

  bool renews_stamp(uint64_t id) const {
    if (!pulses_.contains(id)) return false;
    const bool vetoed = pulses_.at(id).vetoed;
    const bool uncharged = pulses_.at(id).charge_uah == 0;
    const std::array holds{false, vetoed, uncharged, vetoed || uncharged, id % 41 == 0};
    return !holds.at(static_cast<size_t>(holds_));
  }

  void fly_to(SourceIndex source) {
    const auto readout = static_cast<Readout>(below(static_cast<uint32_t>(Readout::kCount)));
    const double nearest_m = source == kNightBank ? first_.moderator_distance_m + 2 : 20;
    const double into_band =
        (1 + below(98)) / 100.0 * stride_ * kNightPeriodNs / slowness_of(nearest_m + 30);
    for (const auto& [id, pulse] : pulses_) {
      if (id % stride_ != 0) continue;
      uint64_t stamp = id;
      double flight_ns = 0;
      for (uint64_t now = id;; ++now) {
        const bool is_due = readout == Readout::kLatestDeclared ||
                            (readout == Readout::kLatestUsed && now % stride_ == 0);
        if (readout == Readout::kEveryId || (is_due && renews_stamp(now))) stamp = now;
        const double shift_m = source == kNightBank ? truth_[stamp].at("shift") : 0;
        const double flown_ns = static_cast<double>(now - id) * kNightPeriodNs;
        flight_ns = slowness_of(truth_[id].at("band") + into_band) * (nearest_m + shift_m);
        flight_ns = std::max(flight_ns, flown_ns + kNightPeriodNs / 500);
        if (flight_ns < flown_ns + kNightPeriodNs) break;
      }
      std::vector<int32_t>& times = times_[source][stamp];
      times.insert(
          times.end(), static_cast<size_t>(pulse.charge_uah),
          static_cast<int32_t>(flight_ns - static_cast<double>(stamp - id) * kNightPeriodNs));
    }
  }

  Bytes blocks_at(SourceIndex source, Pulse stamp) {
    const std::vector<int32_t>& times = times_[source][stamp.value];
    return events::pack_plainly(std::vector<uint32_t>(times.size()), times);
  }

  /// Records where the motors stand.
  void follow_motors(Window& window) {
    Values positions = truth_[window.begin.value];
    positions.erase("t");
    Settings settings = first_.settings;
    settings.version = settings_.size();
    settings.revision.parts = with_motors_at({}, positions);
    if (!settings_.empty() && settings_.back().revision.parts == settings.revision.parts) return;
    const Instrument described = revised(first_, settings.revision.parts);
    window.flight.describe(flight_plan(described));
    std::map<std::string, Sensor> sensors;
    for (const Sensor& sensor : described.sources[kNightSensors].sensors)
      sensors[sensor.name] = sensor;
    sensors_ = std::make_shared<const std::map<std::string, Sensor>>(std::move(sensors));
    for (const SourceIndex source : {kNightBank, kNightMonitor})
      folders_[source] = std::make_unique<Folder>(first_, source, settings);
    settings_.push_back(std::move(settings));
  }

  void count_live() {
    const uint32_t gaps = rarity(40);
    for (Window window; window.begin < run_.end;) {
      if (settings_.empty() || (below(3) == 0 && !contains(unread_, window.begin)))
        follow_motors(window);
      const bool declared = pulses_.contains(window.begin.value);
      for (bool goes_on = true; goes_on;) {
        if (declared) window.pulses.push_back(pulses_.at(window.end.value));
        ++window.end;
        goes_on = pulses_.contains(window.end.value) == declared && window.end != run_.begin &&
                  window.end != run_.end && (!declared || window.end.value % 6 != 0);
      }
      window.run = run_.contains(window.begin) ? 1 : kNoRun;
      window.run_begin = run_.begin;
      window.settings_version = settings_.size() - 1;
      window.records_gaps = window.counts_out_of_band = true;
      Frame frame{.window = window, .unheard = {kNightSensors}};
      if (below(gaps) == 0) {
        const Pulse end = std::min(window.begin + 1 + below(6), window.end);
        frame.gaps[kNightBank + below(2)].not_live = {{window.begin, end}};
      }
      publish(frame);
      window = {.begin = window.end,
                .end = window.end,
                .earlier = window.recent_at(window.end - 1),
                .flight = window.flight_at_end()};
    }
  }

  void publish(Frame& frame) {
    const Window& window = frame.window;
    frame.tallies.resize(first_.sources.size());
    Commit commit;
    std::vector<Counts> counts;
    for (const SourceIndex source : {kNightBank, kNightMonitor}) {
      const PulseRanges not_live =
          frame.gaps.contains(source) ? frame.gaps[source].not_live : PulseRanges();
      std::vector<PulseBlocks> pulses = exposure_marks(window, not_live);
      for (Pulse id = window.begin; id < window.end; ++id)
        pulses.emplace_back(facts_of(window, id, contains(not_live, id))).blocks =
            blocks_at(source, id);
      frame.tallies[source] = counts.emplace_back(folders_[source]->fold(pulses).value()).tallies;
      commit.covers.push_back({.source = source, .shares = {{}}, .tallies = frame.tallies[source]});
    }
    state_.find_misses(commit.covers, frame);
    // The sensors may come in a correction.
    commit.frame = frame;
    if (below(2) == 0) state_.apply(std::exchange(commit, {}));
    Coverage cover{.source = kNightSensors, .shares = {{}}, .sensors = sensors_};
    for (Pulse id = window.begin; id < window.end; ++id) {
      for (const auto& [name, value] : truth_[id.value]) {
        cover.readings.push_back({.pulse = id,
                                  .name = name,
                                  .value = value,
                                  .valid = name != "band" || !contains(unread_, id)});
      }
    }
    root::add_readings(first_, state_, cover, frame);
    frame.unheard.clear();
    frame.complete = true;
    commit.frame = frame;
    commit.covers.push_back(cover);
    state_.apply(commits_.emplace_back(commit));
    if (window.run == kNoRun) return;
    of_frames_ += exposure_of(frame);
    std::vector<const HistogramSpec*> specs;
    for (const HistogramSpec& spec : first_.settings.histograms) specs.push_back(&spec);
    ASSERT_TRUE(totals_.add(first_, specs, frame, counts));
  }

  Counts reduce(const HistogramSpec& spec, const reduction::Job& job,
                std::span<const Window> windows) {
    reduction::MotorPlacer placer(first_);
    LastingTables tables(first_);
    std::map<uint64_t, Folder> folders;
    Totals totals;
    for (const Window& window : windows) {
      const auto settings = std::make_shared<Settings>(settings_[window.settings_version]);
      settings->histograms = {spec};
      std::vector<PulseBlocks> pulses = exposure_marks(window, job.not_live);
      for (Pulse id = window.begin; id < window.end; ++id) {
        pulses.emplace_back(facts_of(window, id, contains(job.not_live, id))).blocks =
            blocks_at(job.source, id);
      }
      for (PulseBlocks& pulse : pulses) {
        const Pulse noted = window.pulses.empty() ? window.begin : pulse.pulse;
        const auto note = job.notes.contains(noted) ? job.notes.at(noted) : reduction::PulseNote();
        if (!reduction::apply_note(note, noted, pulse)) continue;
        const auto placed = pulse.blocks.empty() ? settings : placer.place(settings, noted, note);
        Folder& folder =
            folders.try_emplace(placed->version, tables, job.source, *placed, true).first->second;
        EXPECT_TRUE(totals.add(folder.fold({&pulse, 1}).value()));
      }
    }
    return totals.to_counts();
  }

  double check(uint64_t counts, Live live, NightScore& score) const {
    const double rate = static_cast<double>(counts) * stride_ / spacing_ / live.charge_uah;
    const double doubt = live.beam_doubt();
    if (live.charge_uah == 0 || doubt == 1) return NAN;
    EXPECT_LE(std::abs(rate - 1), doubt + 1e-6);
    score.rates += doubt <= kMostBeamDoubt ? 1 : 0;
    score.exact += doubt == 0 ? 1 : 0;
    live.leeway.reset();
    score.restless += std::abs(rate - 1) > live.beam_doubt() + 1e-6 ? 1 : 0;
    return rate;
  }

  void check_whole(const Exposure& exposure, NightScore& score) const {
    const auto rate_of = [&](SourceIndex source) {
      return check(exposure.tallies_of(source).counted(), exposure.of(source), score);
    };
    const double ratio = rate_of(kNightBank) / rate_of(kNightMonitor);
    const double doubt = exposure.of(kNightBank).doubt_by(exposure.of(kNightMonitor));
    EXPECT_FALSE(doubt < 1 && std::abs(ratio - 1) > doubt + 1e-6);
  }

  void check_slices(const HistogramSpec& spec, const Exposure& sum, const Totals& totals,
                    NightScore& score) const {
    const auto read = std::bind_front(&Totals::read, &totals, spec.id);
    std::vector<uint64_t> counts(slice_count(spec));
    read(0, counts);
    for (size_t slice = 0; const Exposure& exposure : slices_of(first_, spec, sum, read)) {
      SCOPED_TRACE(fmt::format("slice {} of {}", slice, spec.name));
      check(counts[slice++], exposure.of(kNightBank), score);
      EXPECT_TRUE(!calm_ || exposure.beam_doubt() == 0);
    }
  }

  std::mt19937 random_;
  bool calm_;
  Holds holds_;
  uint32_t stride_ = 1;
  uint32_t spacing_ = 1;
  Instrument first_;
  PulseRange run_;
  std::map<uint64_t, PulseInfo> pulses_;
  /// By ID.
  std::vector<Values> truth_;
  PulseRanges unread_;
  /// By source and stamp.
  std::map<SourceIndex, std::map<uint64_t, std::vector<int32_t>>> times_;
  /// By version.
  std::vector<Settings> settings_;
  std::shared_ptr<const std::map<std::string, Sensor>> sensors_;
  std::map<SourceIndex, std::unique_ptr<Folder>> folders_;
  FrameState state_;
  RunTotals totals_;
  Exposure of_frames_;
  std::vector<Commit> commits_;
};

NightScore score_of_nights(uint32_t nights, bool calm, Holds holds = Holds::kNothing) {
  NightScore score;
  for (uint32_t seed = 0; seed < nights; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Night night(seed, calm, holds);
    night.check_live(score);
    night.check_reduction(score);
  }
  return score;
}

TEST(Unrest, EveryRateIsWithinItsDoubtThoughIdsAreSkippedAndMotorsMove) {
  const NightScore score = score_of_nights(150, /*calm=*/false);
  EXPECT_GT(score.rates, 900);
  EXPECT_GT(score.restless, 30);
}

TEST(Unrest, EveryRateIsWithinItsDoubtThoughStampsAreHeldAcrossVetoesAndTrips) {
  for (const Holds holds : {Holds::kVetoed, Holds::kUncharged, Holds::kBoth}) {
    SCOPED_TRACE(static_cast<int>(holds));
    EXPECT_GT(score_of_nights(150, /*calm=*/false, holds).rates, 850);
  }
}

TEST(Unrest, EveryRateIsWithinItsDoubtThoughAReadoutMissesGoodPulses) {
  EXPECT_GT(score_of_nights(150, /*calm=*/false, Holds::kEvery41st).rates, 850);
}

TEST(Unrest, ASteadyBeamHasNoDoubtWithAnyReadout) {
  const NightScore score = score_of_nights(30, /*calm=*/true);
  EXPECT_GT(score.rates, 300);
  EXPECT_EQ(score.exact, score.rates);
}

TEST(Unrest, ATablesPixelsAreAllowedOnlyAsFarAsTheirFlightsAreFollowed) {
  const Instrument first = parse_instrument(fmt::format(fmt::runtime(kNightKeys), 5, 12, 1, 1));
  const auto placed_at = [](double z) {
    return Parts{
        {"place/a", {"position_file = \"far\"", make_table(std::vector{Position{0, 0, z}})}}};
  };
  const auto plan_at = [&](double z) {
    return flight_plan(revised(first, placed_at(z)), placed_at(z));
  };
  EXPECT_EQ(check_lags(revised(first, placed_at(40))), std::nullopt);
  EXPECT_EQ(plan_at(40).most_lag, UnwrapRule(*first.band, 60, {})(0, 45).lag);
  EXPECT_NE(plan_at(40).geometry, plan_at(39).geometry);
  EXPECT_THAT(check_lags(revised(first, placed_at(41))).value_or(""),
              testing::HasSubstr("has a pixel 41 m from the sample"));
}

}  // namespace
}  // namespace halvard
