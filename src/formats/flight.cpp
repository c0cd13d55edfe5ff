#include "formats/flight.hpp"

#include <cmath>
#include <numeric>
#include <utility>

#include "model/instrument/band.hpp"
#include "model/instrument/geometry.hpp"
#include "model/instrument/revision.hpp"

namespace halvard {
namespace {

/// Those of the monitors, and of each bank's first and last rows, which have its longest.
std::vector<double> paths_m(const Instrument& instrument) {
  std::vector<double> paths{instrument.moderator_distance_m};
  for (const SourceSpec& source : instrument.sources) {
    if (!source.whole_times && source.flight_path_m > 0) paths.push_back(source.flight_path_m);
  }
  Instrument bare{.moderator_distance_m = instrument.moderator_distance_m};
  for (const Bank& bank : instrument.banks) {
    // Ingest reads no table.
    if (bank.placement.positions) {
      paths.push_back(instrument.moderator_distance_m + kFurthestTabledM + std::abs(bank.arm[0]));
      paths.push_back(bank.arm[0]);
      continue;
    }
    bare.banks = {{.width = bank.width,
                   .height = bank.height,
                   .placement = bank.placement,
                   .arm = {bank.arm[0]}}};
    const BankGeometry geometry(bare, 0);
    for (const uint32_t row : {0U, bank.height - 1}) {
      for (uint32_t column = 0; column < bank.width; ++column)
        paths.push_back(geometry.at(row * bank.width + column).flight_path_m);
    }
  }
  return paths;
}

/// Stored ledgers have it, so a plan without a delay must keep its hash.
uint64_t hash_of(const FlightPlan& plan) {
  const auto fields = msgpack::type::make_define_array(
      plan.most_lag, plan.most_back, plan.stride, plan.phase, plan.geometry, plan.start, plan.width,
      plan.longest_path_m, plan.pulse_hz);
  return checksum((plan.delay_periods == 0 ? encode(fields) : encode(plan)).span());
}

uint32_t lag_of_flight(double periods) {
  return static_cast<uint32_t>(std::fmax(std::fmin(periods, RecentPulses::kLags - 1), 0));
}

int64_t beam_units(const PulseInfo& pulse) {
  const int64_t units = std::llround(std::fmin(std::fmax(pulse.charge_uah * kBeamUnitsPerUah, 1),
                                               kMostFlyingUah * kBeamUnitsPerUah));
  return pulse.vetoed ? -units : units;
}

int64_t good_part(int64_t beam) {
  return std::max<int64_t>(beam, 0);
}

void drop_last_zeros(std::vector<int64_t>& values) {
  while (!values.empty() && values.back() == 0) values.pop_back();
}

/// Stored numbers may be anything, so they wrap around.
int64_t wrapping_sum(int64_t first, int64_t second, int64_t times = 1) {
  return static_cast<int64_t>(static_cast<uint64_t>(first) +
                              static_cast<uint64_t>(second) * static_cast<uint64_t>(times));
}

void add_each(std::vector<int64_t>& sums, std::span<const int64_t> more) {
  sums.resize(std::max(sums.size(), more.size()));
  for (size_t index = 0; index < more.size(); ++index)
    sums[index] = wrapping_sum(sums[index], more[index]);
}

}  // namespace

void Surplus::trim() {
  drop_last_zeros(steps);
  drop_last_zeros(passing);
}

std::ranges::minmax_result<int64_t> Surplus::range() const {
  if (steps.empty() && passing.empty()) return {0, 0};
  const auto at = [](std::span<const int64_t> all, size_t index) {
    return index < all.size() ? all[index] : 0;
  };
  std::ranges::minmax_result<int64_t> range{at(steps, 0), at(steps, 0)};
  // For the present lag, what going back each further ID adds.
  std::vector<int64_t> gains;
  for (size_t lag = 0; lag < steps.size() || passing_index(lag, 1) < passing.size(); ++lag) {
    gains.push_back(0);
    int64_t surplus = 0;
    for (size_t back = 0; back <= lag; ++back) {
      const int64_t step = back == 0 ? at(steps, lag) : at(passing, passing_index(lag, back));
      gains[back] = wrapping_sum(gains[back], step);
      surplus = wrapping_sum(surplus, gains[back]);
      range = {std::min(range.min, surplus), std::max(range.max, surplus)};
    }
  }
  return range;
}

Surplus& Surplus::operator+=(const Surplus& more) {
  add_each(steps, more.steps);
  add_each(passing, more.passing);
  trim();
  return *this;
}

double FlightPlan::periods(double band_start, double further_m) const {
  const double per_angstrom = slowness_of(1) * (longest_path_m + further_m) * pulse_hz / 1e9;
  return std::fmin(band_start * per_angstrom + stride, (band_start + width) * per_angstrom) +
         delay_periods;
}

FlightPlan flight_plan(const Instrument& instrument, const Parts& parts) {
  if (!instrument.band) return {};
  const Band& band = *instrument.band;
  const std::vector<double> paths = paths_m(instrument);
  FlightPlan plan{.stride = band.stride,
                  .phase = band.phase,
                  .start = band.start,
                  .width = band.end.value_or(INFINITY) - band.start,
                  .longest_path_m = std::ranges::max(paths),
                  .pulse_hz = instrument.pulse_hz,
                  .delay_periods = instrument.emission_delay_ns() * instrument.pulse_hz / 1e9};
  uint64_t hash = checksum(encode(paths).span(), hash_of(plan));
  for (const auto& [name, part] : parts) {
    if (part.table && name.starts_with("place/"))
      hash = checksum(encode(part.table->hash).span(), hash);
  }
  plan.geometry = 1 + static_cast<uint32_t>(hash % (FlightPlan::kGeometries - 1));
  const double periods = plan.periods(band.start, 0);
  plan.most_lag = lag_of_flight(periods);
  if (!band.period_distance_m) return plan;
  // A sample may slow a neutron down, so that nearly all its flight comes after the flipper.
  const double part_before = instrument.energy ? 0 : *band.period_distance_m / plan.longest_path_m;
  plan.most_back = std::min(
      lag_of_flight(std::ceil((periods - plan.delay_periods) * (1 - part_before))), plan.most_lag);
  return plan;
}

bool keeps_flights(const Instrument& first, Parts before, Parts after) {
  const auto plan_of_common = [](Instrument one, Parts parts, const Instrument& other) {
    std::erase_if(one.banks, [&](const Bank& bank) {
      return std::ranges::count(other.banks, bank.name, &Bank::name) == 0;
    });
    std::erase_if(parts, [&](const auto& part) {
      return std::ranges::none_of(
          one.banks, [&](const Bank& bank) { return part.first == "place/" + bank.name; });
    });
    std::erase_if(one.sources, [&](const SourceSpec& source) {
      const auto its = std::ranges::find(other.sources, source.name, &SourceSpec::name);
      return source.absent || its == other.sources.end() || its->absent;
    });
    return flight_plan(one, parts);
  };
  const Instrument old = revised(first, before);
  const Instrument now = revised(first, after);
  return plan_of_common(old, std::move(before), now) == plan_of_common(now, std::move(after), old);
}

void add_stray(Strays& strays, const std::string& name, Stray stray) {
  for (auto [next, end] = strays.equal_range(name); next != end;) {
    const Stray& old = next->second;
    const bool covered = old.band_start <= stray.band_start && old.further_m <= stray.further_m &&
                         old.until <= stray.until;
    if (covered) stray.changed_until = std::max(stray.changed_until, old.changed_until);
    next = covered ? strays.erase(next) : std::next(next);
  }
  strays.emplace(name, stray);
}

void Flight::adopt(const FlightPlan& plan) {
  if (plan.stride != plan_.stride || plan.phase != plan_.phase) habits_ = {};
  plan_ = plan;
}

void Flight::describe(const FlightPlan& plan) {
  if (plan.geometry != plan_.geometry && !beam_.empty()) {
    wake_.most_lag = std::max({wake_.most_lag, plan_.most_lag, plan.most_lag});
    wake_.ids = std::max<uint64_t>(wake_.ids, wake_.most_lag);
    wake_.restrode = wake_.restrode || plan.stride != plan_.stride || plan.phase != plan_.phase;
    if (wake_.restrode || plan.start != plan_.start || plan.delay_periods != plan_.delay_periods)
      wake_.misjudged_ids = std::max<uint64_t>(wake_.misjudged_ids, wake_.most_lag);
  }
  adopt(plan);
}

void Flight::suppose(FlightPlan plan) {
  // What changed in the recorded description still did.
  if (plan.geometry != 0)
    plan.geometry = 1 + (2 * plan.geometry + plan_.geometry * 3) % (FlightPlan::kGeometries - 1);
  adopt(plan);
}

bool Flight::allow_for(const Strays& strays, Pulse next, bool placed) {
  if (strays.empty() || plan_.geometry == 0) return false;
  Stray all{.band_start = plan_.start};
  for (const auto& [name, stray] : strays) {
    all.band_start = std::max(all.band_start, stray.band_start);
    all.further_m = std::max(all.further_m, stray.further_m);
    all.until = std::max(all.until, stray.until);
    all.changed_until = std::max(all.changed_until, stray.changed_until);
  }
  const uint32_t lag = lag_of_flight(plan_.periods(all.band_start, all.further_m));
  const auto ids_after = [&](Pulse end) { return std::max(end + lag, next) - next; };
  if (ids_after(all.until) == 0) return false;
  const Wake before = wake_;
  wake_.ids = std::max(wake_.ids, ids_after(all.until));
  wake_.most_lag = std::max(wake_.most_lag, lag);
  if (all.changed_until)
    wake_.misjudged_ids = std::max(wake_.misjudged_ids, ids_after(*all.changed_until));
  if (!placed && all.until > next)
    wake_.misjudged_ids = std::max(wake_.misjudged_ids, all.until - next);
  return wake_ != before;
}

void Flight::describe(const Flight& other) {
  describe(other.plan_);
  if (other.habits_ != Habits()) habits_ = other.habits_;
}

Flight Flight::emptied() const {
  Flight empty;
  empty.describe(*this);
  return empty;
}

Flight Flight::vetoed() const {
  Flight all = *this;
  for (int64_t& beam : all.beam_) beam = std::min(beam, -good_part(beam));
  return all;
}

double Flight::charge_uah_at(uint32_t lag) const {
  const double units = lag < beam_.size() ? std::abs(static_cast<double>(beam_[lag])) : 0;
  return units > 1 ? units / kBeamUnitsPerUah : 0;
}

uint32_t Flight::spacing(std::span<const PulseInfo> next) const {
  if (plan_.stride <= 1) return 1;
  uint64_t spacing = plan_.stride;
  for (const PulseInfo& info : next) spacing = std::gcd(spacing, offset_of(info.pulse));
  for (uint64_t rest = habits_.offsets; rest != 0; rest /= Band::kMaxStride)
    spacing = std::gcd(spacing, rest % Band::kMaxStride);
  return static_cast<uint32_t>(spacing);
}

bool Flight::renews_stamps(const PulseInfo& pulse) const {
  // No readout knows of a pause.
  if (pulse.vetoed && (pulse.held == 0 || pulse.veto_bits != 0)) return false;
  return pulse.charge_uah > 0 ||
         !(offset_of(pulse.pulse) == 0 ? habits_.charges_used : habits_.charges_unused);
}

uint32_t Flight::offset_of(Pulse pulse) const {
  return plan_.stride > 1
             ? static_cast<uint32_t>((id_of(pulse) + plan_.stride - plan_.phase) % plan_.stride)
             : 0;
}

int64_t Flight::weight() const {
  // One ID shows no habit. If this is too much, it only widens the doubt.
  if (habits_.ids == 1) return plan_.stride;
  if (plan_.stride <= 1 || habits_.charges_only_used()) return 1;
  return plan_.stride / spacing();
}

std::vector<int64_t> Flight::made_at(Pulse stamp) const {
  std::vector<int64_t> made(std::min(size_t{plan_.most_lag} + 1, beam_.size()));
  const int64_t times = weight();
  for (size_t lag = offset_of(stamp); lag < made.size(); lag += std::max(plan_.stride, 1U))
    made[lag] = wrapping_sum(0, good_part(beam_[lag]), times);
  return made;
}

Surplus Flight::surplus_at(Pulse stamp) const {
  Surplus surplus{made_at(stamp)};
  int64_t before = good_part(beam_.front());
  for (int64_t& made : surplus.steps) made = wrapping_sum(made, std::exchange(before, made), -1);
  surplus.trim();
  return surplus;
}

void Flight::for_origins(Pulse stamp, const std::function<void(uint32_t, int64_t)>& take) const {
  const uint32_t step = wake_.restrode ? 1 : std::clamp(plan_.stride, 1U, Band::kMaxStride);
  const int64_t times = weight();
  for (uint32_t lag = offset_of(stamp) % step; lag <= most_lag() && lag < beam_.size(); lag += step)
    take(lag, wrapping_sum(0, beam_[lag], times));
}

Passage Flight::passage_at(Pulse stamp) const {
  Passage passage{.renews = visited_.renews,
                  .anchors = visited_.renews && offset_of(stamp) == 0,
                  .moved = wake_.ids > 0};
  bool any_good = false;
  bool any_bad = false;
  for_origins(stamp, [&](uint32_t lag, int64_t beam) {
    (beam > 0 ? any_good : any_bad) = true;
    const int64_t any = wrapping_sum(0, beam, beam > 0 ? 1 : -1);
    if (lag < visited_.uncounted) passage.misjudged = wrapping_sum(passage.misjudged, any);
    if (lag > 0 && (beam > 0 || wake_.misjudged_ids > 0))
      passage.flying_in = wrapping_sum(passage.flying_in, any);
    if (beam <= 0) return;
    if (lag < most_lag()) passage.flying_out = wrapping_sum(passage.flying_out, beam);
    passage.arriving = std::max(passage.arriving, beam);
  });
  if (!visited_.renews && offset_of(stamp) % spacing() == 0) passage.skipped = passage.arriving;
  if (wake_.misjudged_ids == 0 || !any_good || !any_bad) passage.misjudged = 0;
  passage.misjudged = wrapping_sum(passage.misjudged, visited_.underweight);
  return passage;
}

std::map<uint32_t, Surplus> Flight::passing_at(Pulse stamp, const RecentPulses& recent) const {
  const auto period_at = [&](uint32_t back) { return recent.period_in_force(back); };
  const std::vector<int64_t> made = made_at(stamp);
  std::map<uint32_t, Surplus> by_period;
  for (uint32_t back = 1; back <= plan_.most_back && back < made.size(); ++back) {
    if (period_at(back) == period_at(back - 1)) continue;
    for (const auto& [period, sign] : {std::pair(period_at(back), 1), {period_at(back - 1), -1}}) {
      std::vector<int64_t>& passing = by_period[period].passing;
      passing.resize(Surplus::passing_index(made.size(), 1));
      for (size_t lag = back; lag < made.size(); ++lag) {
        const int64_t step = wrapping_sum(made[lag], lag > back ? made[lag - 1] : 0, -1);
        passing[Surplus::passing_index(lag, back)] = wrapping_sum(0, step, sign);
      }
    }
  }
  return by_period;
}

void Flight::follow(PulseRange ids, std::span<const PulseInfo> pulses, const Visit& visit) {
  const bool spared = habits_.charges_only_used();
  const uint32_t old_spacing = habits_.ids > 1 ? spacing() : 0;
  if (habits_.ids > 0 || !pulses.empty())
    habits_.ids = std::min<uint64_t>(habits_.ids + (ids.end - ids.begin), 2);
  for (const PulseInfo& pulse : pulses) {
    const uint32_t offset = offset_of(pulse.pulse);
    habits_.offsets = habits_.offsets * Band::kMaxStride + offset;
    if (pulse.charge_uah > 0) (offset == 0 ? habits_.charges_used : habits_.charges_unused) = true;
    if (pulse.charge_uah == 0 && offset != 0 && habits_.charges_used) habits_.spares_unused = true;
  }
  // A readout that stamps with the latest declared pulse has other lags from now on.
  if (old_spacing != 0 && old_spacing != spacing())
    wake_.ids = std::max(wake_.ids, ids.end - ids.begin + plan_.most_lag);
  const bool visits = visit && (plan_ != FlightPlan() || wake_.ids > 0);
  beam_.resize(RecentPulses::kLags);
  visited_.uncounted = RecentPulses::kLags;
  if (spared && !habits_.charges_only_used())
    visited_.underweight = wrapping_sum(0, habits_.unweighted, plan_.stride);
  const auto age = [this](uint64_t count) {
    wake_.misjudged_ids -= std::min(wake_.misjudged_ids, count);
    wake_.ids -= std::min(wake_.ids, count);
    if (wake_.ids == 0) wake_ = {};
  };
  const auto take = [&](Pulse id, int64_t beam, bool renews) {
    std::shift_right(beam_.begin(), beam_.end(), 1);
    beam_.front() = beam;
    if (plan_.stride > 1 && !habits_.charges_unused)
      habits_.unweighted = wrapping_sum(habits_.unweighted, good_part(beam));
    visited_.renews = renews;
    ++visited_.uncounted;
    if (visits) visit(id, *this);
    visited_.underweight = 0;
    if (visits && wake_.misjudged_ids > 0 && passage_at(id).misjudged != 0) visited_.uncounted = 0;
    age(1);
  };
  const auto skip = [&](Pulse begin, Pulse end) {
    Pulse id = begin;
    for (; id < end && id - begin < RecentPulses::kLags; id = id + 1) take(id, 0, false);
    if (id < end) age(end - id);
  };
  Pulse next = ids.begin;
  for (const PulseInfo& pulse : pulses) {
    skip(std::exchange(next, pulse.pulse + 1), pulse.pulse);
    const bool elsewhere = habits_.charges_only_used() && offset_of(pulse.pulse) != 0;
    take(pulse.pulse, elsewhere ? 0 : beam_units(pulse), renews_stamps(pulse));
  }
  skip(next, ids.end);
  visited_ = {};
  drop_last_zeros(beam_);
}

}  // namespace halvard
