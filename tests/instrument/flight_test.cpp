#include "formats/flight.hpp"

#include <gtest/gtest.h>

#include <cmath>
#include <numeric>
#include <random>

#include "formats/slices.hpp"

namespace halvard {
namespace {

constexpr uint64_t kStoryIds = 500;
constexpr uint32_t kStorySlices = 3;

enum class Stamping : uint8_t { kAtEvenSteps, kByLatestDeclared };

/// A made-up beamline and beam, whose neutrons are counted one pulse at a time. Source 0 is a bank,
/// and source 1 a monitor.
class FlightStory {
 public:
  FlightStory(uint32_t seed, bool steady) : random_(seed), steady_(steady) {
    Band band{.start = between(0.5, 8), .stride = one_in(2) ? 1 : 1 + below(Band::kMaxStride)};
    band.phase = below(band.stride);
    if (one_in(2)) band.end = band.start + between(0.1, 6);
    band_ = band;
    instrument_ = {.pulse_hz = one_in(2) ? 60.0 : 14.0, .moderator_distance_m = between(5, 90)};
    instrument_.band = band;
    instrument_.banks = {{.width = 1, .height = 1, .placement = {.distance_m = between(0.5, 30)}}};
    paths_m_ = {instrument_.moderator_distance_m + instrument_.banks[0].placement.distance_m,
                between(2, 130)};
    instrument_.sources = {{.banks = {0}},
                           {.kind = SourceKind::kMonitor, .flight_path_m = paths_m_[1]}};
    spec_.axis = Axis{Quantity::kSensor, 0, 1, kStorySlices};
    stored_.resize(stored_size(instrument_, spec_));
    sum_.tallies.resize(2);
    declare_pulses();
    cut_windows();
  }

  /// One of the ledger's slices, or after them the sum of the frames. It goes by what the neutrons
  /// that were last counted show of their stamps.
  Exposure exposure(uint32_t slice) const {
    if (slice == kStorySlices) return sum_;
    return slices_of(instrument_, spec_, sum_, [&](uint32_t first, std::span<uint64_t> bins) {
      std::copy_n(stored_.begin() + first, bins.size(), bins.begin());
    })[slice];
  }

  /// Of one wavelength in the band, where a steady beam makes one for each uAh.
  double neutrons(SourceIndex source, uint32_t slice, Stamping stamping) {
    const double per_angstrom = paths_m_[source] / 3956.034 * instrument_.pulse_hz;
    const double end = std::min(band_.start + band_.stride / per_angstrom, band_.end.value_or(1e9));
    const auto periods = static_cast<uint64_t>(between(band_.start, end) * per_angstrom);
    const bool by_own = one_in(8);
    const uint32_t stamp_spacing = one_in(2) ? 1 : band_.stride;
    double count = 0;
    Overruns& overruns = sum_.tallies[source].overruns = {};
    for (uint32_t one = 0; one < kStorySlices; ++one)
      stored(source, one, kLedgerOverrunsAtEnds) = 0;
    for (const auto& [id, pulse] : pulses_) {
      if (pulse.vetoed || (has_charges_ && pulse.charge_uah == 0) ||
          id % band_.stride != band_.phase)
        continue;
      const uint64_t stamp = stamping == Stamping::kByLatestDeclared
                                 ? std::prev(pulses_.upper_bound(id + periods))->first
                                 : id + (by_own ? 0 : periods / stamp_spacing * stamp_spacing);
      const auto found = slices_[source].find(stamp);
      if (found == slices_[source].end()) continue;
      overruns.not_own |= stamp != id;
      if (stamp != id && !overruns.first_renewed) overruns.first_renewed = Pulse{stamp};
      overruns.not_latest_used |=
          (stamp - id) % band_.stride != 0 || id + periods - stamp >= band_.stride;
      if (stamping == Stamping::kByLatestDeclared && id + periods - stamp >= spacings_.at(stamp)) {
        overruns.add(/*at_end=*/true, (id + periods - stamp) / spacings_.at(stamp) - 1, 1);
        overruns.latest = Pulse{stamp};
        ++stored(source, found->second, kLedgerOverrunsAtEnds);
      }
      if (slice == kStorySlices || found->second == slice)
        count += weight_ * (has_charges_ ? pulse.charge_uah : 1);
    }
    return count;
  }

  double beam(const Live& live) const {
    return has_charges_ ? live.charge_uah : static_cast<double>(live.good_pulses);
  }

 private:
  uint32_t below(uint32_t end) { return static_cast<uint32_t>(random_() % end); }
  bool one_in(uint32_t count) { return below(count) == 0; }
  bool upset(uint32_t count) { return !steady_ && one_in(count); }
  double between(double low, double high) { return low + (high - low) * below(10000) / 1e4; }

  void declare_pulses() {
    has_charges_ = !one_in(5);
    const uint32_t spacing = one_in(2) ? 1 : std::gcd(band_.stride, below(5));
    const bool charges_unused = !has_charges_ || !one_in(5);
    weight_ = charges_unused ? band_.stride / spacing : 1;
    const uint32_t rarity = 5 + below(200);
    bool on = true;
    for (uint64_t id = band_.phase; id < kStoryIds; id += spacing) {
      on = on != (id > 40 && upset(on ? 200 : 5));
      const bool charged =
          has_charges_ && on && (charges_unused || id % band_.stride == band_.phase);
      if (upset(3 * rarity)) continue;
      pulses_[id] = {.pulse = Pulse{id},
                     .charge_uah = charged ? between(0.0198, 0.0202) : 0,
                     .vetoed = upset(rarity)};
    }
  }

  void cut_windows() {
    const uint64_t first = steady_ ? 80 + below(20) : 40 + below(200);
    const uint64_t last = steady_ ? kStoryIds - 7 - below(20) : first + below(250);
    slice_ids_ = 1 + below(80);
    Flight flight;
    flight.describe(FlightPlan{.geometry = 1});
    for (uint64_t id = 0; id <= last;) {
      // The same beamline's band may be stated just where the sum begins, and as wider at times.
      instrument_.band =
          Band{band_.start, upset(5) ? std::nullopt : band_.end, band_.stride, band_.phase};
      FlightPlan plan = flight_plan(instrument_);
      plan.geometry = 1;
      if (id >= first || band_.stride > 1) flight.describe(plan);
      Frame frame;
      frame.window = {.begin = Pulse{id}, .flight = flight};
      const bool declared = pulses_.contains(id);
      for (uint32_t left = declared ? 1 + below(6) : 100;
           left > 0 && pulses_.contains(id) == declared && id < kStoryIds; --left, ++id) {
        if (declared) frame.window.pulses.push_back(pulses_.at(id));
      }
      frame.window.end = Pulse{id};
      flight = frame.window.flight_at_end();
      if (frame.window.begin >= Pulse{first}) add(frame);
    }
  }

  void add(Frame& frame) {
    const Window& window = frame.window;
    frame.tallies.resize(2);
    for (SourceIndex source = 0; source < 2; ++source) {
      const Pulse live_from = std::min(window.begin + (upset(12) ? below(9) : 0), window.end);
      if (live_from > window.begin) frame.gaps[source].not_live = {{window.begin, live_from}};
      for (uint64_t id = live_from.value; id < window.end.value; ++id)
        slices_[source][id] = id / slice_ids_ % kStorySlices;
      for (const PulseInfo& pulse : window.pulses) {
        spacings_[pulse.pulse.value] = window.flight.spacing(window.pulses);
        Live live;
        live.add(pulse);
        enter(source, pulse.pulse, ledger_entry(live));
      }
      window.follow_flight([&](Pulse id, const Flight& flight) {
        std::vector<uint64_t> entry = ledger_entry(flight, id);
        entry[kLedgerEntries] = id.value % slice_ids_ == 0 ? 1 : 0;
        enter(source, id, entry);
      });
    }
    sum_ += exposure_of(frame);
  }

  void enter(SourceIndex source, Pulse id, const std::vector<uint64_t>& entry) {
    if (!slices_[source].contains(id.value)) return;
    for (size_t field = 0; field < entry.size(); ++field)
      stored(source, slices_[source].at(id.value), field) += entry[field];
  }

  uint64_t& stored(SourceIndex source, size_t slice, size_t field) {
    return stored_.at(ledger_begin(instrument_, spec_) + (slice * 2 + source) * kLedgerFields +
                      field / kLedgerFields * sheet_size(instrument_, spec_) +
                      field % kLedgerFields);
  }

  std::mt19937 random_;
  bool steady_;
  Band band_;
  Instrument instrument_;
  HistogramSpec spec_;
  std::array<double, 2> paths_m_{};
  bool has_charges_ = true;
  uint32_t weight_ = 1;
  uint32_t slice_ids_ = 1;
  std::map<uint64_t, PulseInfo> pulses_;
  std::map<uint64_t, uint32_t> spacings_;
  /// By source, the slice of each ID that it was live for.
  std::array<std::map<uint64_t, uint64_t>, 2> slices_;
  std::vector<uint64_t> stored_;
  Exposure sum_;
};

void check_rates_within_doubts(Stamping stamping) {
  constexpr double kRounding = 1e-5;
  size_t rates = 0;
  size_t at_the_bound = 0;
  size_t near_the_bound = 0;
  for (uint32_t seed = 0; seed < 500; ++seed) {
    FlightStory story(seed, false);
    for (uint32_t trial = 0; trial < 8 * (kStorySlices + 1); ++trial) {
      const uint32_t slice = trial / 8;
      const double in_bank = story.neutrons(0, slice, stamping);
      const double in_monitor = story.neutrons(1, slice, stamping);
      const Exposure exposure = story.exposure(slice);
      const Live bank = exposure.of(0);
      const Live monitor = exposure.of(1);
      if (story.beam(bank) == 0 || story.beam(monitor) == 0) continue;
      const double banks_rate = in_bank / story.beam(bank);
      const double monitors_rate = in_monitor / story.beam(monitor);
      for (const auto& [rate, doubt] : {std::pair(banks_rate, bank.beam_doubt()),
                                        {monitors_rate, monitor.beam_doubt()},
                                        {banks_rate / monitors_rate, bank.doubt_by(monitor)}}) {
        if (doubt == 1 || std::isnan(rate)) continue;
        ASSERT_LE(std::abs(rate - 1), doubt + kRounding) << "seed " << seed << ", slice " << slice;
        rates += doubt <= kMostBeamDoubt ? 1 : 0;
        at_the_bound += doubt > 0.01 && std::abs(rate - 1) > doubt - kRounding ? 1 : 0;
        near_the_bound += doubt > 0.01 && std::abs(rate - 1) > 0.98 * doubt - kRounding ? 1 : 0;
      }
    }
  }
  EXPECT_GT(rates, 8000);
  // What a hold brings is rounded up to the strongest pulse's beam. The doubt also allows for holds
  // through vetoes, which this readout does not make.
  EXPECT_GT(at_the_bound, stamping == Stamping::kAtEvenSteps ? 3000 : 2590);
  // Pulses differ by 2%, so that rounding adds no more.
  EXPECT_GT(near_the_bound, stamping == Stamping::kAtEvenSteps ? 4500 : 3900);
}

TEST(Flight, EveryWavelengthsRateIsWithinItsDoubt) {
  check_rates_within_doubts(Stamping::kAtEvenSteps);
}

TEST(Flight, ARateIsWithinItsDoubtThoughStampsAreHeld) {
  check_rates_within_doubts(Stamping::kByLatestDeclared);
}

TEST(Flight, ASteadyBeamHasRatesUnderAnyBand) {
  for (uint32_t seed = 0; seed < 200; ++seed) {
    const Exposure sum = FlightStory(seed, true).exposure(kStorySlices);
    EXPECT_LT(sum.beam_doubt(), 0.05) << seed;
    EXPECT_LT(sum.of(0).doubt_by(sum.of(1)), 0.05) << seed;
  }
}

TEST(Flight, TheFirstChargeStandsForItsStrideThoughItIsAWindowOfItsOwn) {
  for (const uint64_t first : {1, 4}) {
    Flight flight;
    flight.describe(FlightPlan{.stride = 2});
    Surplus sum;
    for (uint64_t id = first; id < 6; ++id) {
      const std::vector<PulseInfo> pulses{{.pulse = Pulse{id}, .charge_uah = id < 4 ? 0.0 : 1.0}};
      flight.follow({Pulse{id}, Pulse{id + 1}}, pulses, [&](Pulse stamp, const Flight& now) {
        if (id >= 4) sum += now.surplus_at(stamp);
      });
    }
    EXPECT_EQ(sum, Surplus()) << first;
  }
}

TEST(Flight, HasNoSurplusWithoutABand) {
  Flight flight;
  flight.describe(flight_plan({.pulse_hz = 60, .moderator_distance_m = 10}));
  flight.follow({Pulse{4}, Pulse{9}}, std::vector<PulseInfo>{{.pulse = Pulse{5}, .charge_uah = 1}},
                [](Pulse /*id*/, const Flight& /*flight*/) { FAIL(); });
}

}  // namespace
}  // namespace halvard
