#pragma once

// Under a band, a neutron's stamp is some IDs after the pulse that made it: its lag. So the events
// of a set of pulses were made by the beam of that set moved back by their lag, and not by its own.
// A lag depends on the wavelength, the pixel and how the readout stamps, so every one is followed.

#include <algorithm>
#include <cstdint>
#include <functional>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "base/pulse_ranges.hpp"
#include "base/recent_pulses.hpp"
#include "formats/readings.hpp"
#include "model/instrument/instrument.hpp"

namespace halvard {

/// Beam is counted in whole units, so that it cancels exactly. A good pulse has at least one, so
/// pulses stand in where timing states no charge.
inline constexpr double kBeamUnitsPerUah = 0x1p24;
/// A pulse with more counts as having this much in flight. Real ones have under 0.1.
inline constexpr double kMostFlyingUah = 1024;

/// By lag, how much more beam made the events of some pulses than those pulses had.
struct Surplus {
  /// That of lag 0, and then each lag's less that of the lag before. The last is not 0.
  std::vector<int64_t> steps;
  /// Only in a period's slice, which has the events that passed the flipper in that period, some
  /// IDs before their stamps. For each lag from 1, and within that for each such number of IDs from
  /// 1 to the lag: the step to that lag, of what going back the last of those IDs adds.
  std::vector<int64_t> passing;

  static size_t passing_index(size_t lag, size_t back) { return lag * (lag - 1) / 2 + back - 1; }

  void trim();
  /// The least and the greatest of any lag.
  std::ranges::minmax_result<int64_t> range() const;
  Surplus& operator+=(const Surplus& more);
  bool operator==(const Surplus&) const = default;
  MSGPACK_DEFINE(steps, passing)
};

/// What a description says of flights.
struct FlightPlan {
  uint32_t most_lag = 0;
  /// The most IDs between a neutron's passing the flipper and its stamp.
  uint32_t most_back = 0;
  uint32_t stride = 1;
  uint32_t phase = 0;
  /// A hash of the band and the flight paths, below `kGeometries`. It is 0 without a band.
  uint32_t geometry = 0;
  /// The band, in angstrom. Its width may be infinite.
  double start = 0;
  double width = 0;
  double longest_path_m = 0;
  double pulse_hz = 0;
  /// The emission delay.
  double delay_periods = 0;

  /// Few enough for a ledger to add up their squares.
  static constexpr uint32_t kGeometries = 1U << 18;

  /// The latest arrival if the band began there, and the furthest pixel were that much further.
  double periods(double band_start, double further_m) const;
  bool operator==(const FlightPlan&) const = default;

  static auto fields(auto& it, auto&... more) {
    return msgpack::type::make_define_array(it.most_lag, it.most_back, it.stride, it.phase,
                                            it.geometry, it.start, it.width, it.longest_path_m,
                                            it.pulse_hz, more...);
  }
  /// Every window has a plan, so it carries a delay only if there is one.
  void msgpack_pack(auto& packer) const {
    delay_periods == 0 ? fields(*this).msgpack_pack(packer)
                       : fields(*this, delay_periods).msgpack_pack(packer);
  }
  void msgpack_unpack(const msgpack::object& packed) {
    fields(*this, delay_periods).msgpack_unpack(packed);
  }
};

/// `parts` are those that the description has been revised by.
FlightPlan flight_plan(const Instrument& instrument, const Parts& parts = {});
/// Whether a change leaves the band as it is, and the flights to every bank and monitor that stays.
bool keeps_flights(const Instrument& first, Parts before, Parts after);

/// How far a motor of the band or of a `shift` was from where the description has it.
struct Stray {
  SourceIndex source = 0;
  /// The greatest start of the band, or distance from its place. Infinite if it had no reading.
  double band_start = 0;
  double further_m = 0;
  /// The ends of the last window in which that was so, and of that in which the band changed.
  Pulse until;
  std::optional<Pulse> changed_until;

  bool bears_on(Pulse stamp) const { return stamp < until + RecentPulses::kLags; }
  MSGPACK_DEFINE(source, band_start, further_m, until, changed_until)
};

/// By the name of the motor's sensor.
using Strays = std::multimap<std::string, Stray>;

/// It replaces those of the motor that it covers.
void add_stray(Strays& strays, const std::string& name, Stray stray);

/// What one ID brings to a bound that does not take lags to be fixed. See formats/unrest.hpp.
struct Passage {
  /// The beam that may be in flight as it begins, and as it ends.
  int64_t flying_in = 0;
  int64_t flying_out = 0;
  /// The most that arrives during it at any lag.
  int64_t arriving = 0;
  /// Whether it `renews_stamps`, and is in use too. That ends the hold of any readout that does not
  /// miss it.
  bool renews = false;
  bool anchors = false;
  /// `arriving`, if a pulse is due at this ID and a readout may hold its stamp through it.
  int64_t skipped = 0;
  /// Whether the band or a distance may have changed during the flight of its neutrons.
  bool moved = false;
  /// The beam whose events may here first be taken for those of a pulse with another veto, and
  /// that which a wrong guess at timing's habits has left out.
  int64_t misjudged = 0;
};

/// The beam that may be on its way to the detectors and monitors.
class Flight {
 public:
  using Visit = std::function<void(Pulse, const Flight&)>;

  const FlightPlan& plan() const { return plan_; }
  uint32_t most_lag() const {
    return std::min(std::max(plan_.most_lag, wake_.most_lag), RecentPulses::kLags - 1);
  }
  /// The description changes, though what is in flight set out under the one before.
  void describe(const FlightPlan& plan);
  /// The same, for a change that `keeps_flights`.
  void adopt(const FlightPlan& plan);
  /// Takes from another its plan, and what it knows of timing's habits.
  void describe(const Flight& other);
  /// Takes the beamline to have been described so all along.
  void suppose(FlightPlan plan);
  /// Widens the flights from `next` on to the motors' readings, and returns whether that changed
  /// anything. `placed` says that each pulse's events are unwrapped by its own readings.
  bool allow_for(const Strays& strays, Pulse next, bool placed);
  /// The same, with no beam.
  Flight emptied() const;
  /// The same, with every pulse vetoed.
  Flight vetoed() const;
  /// The charge of the pulse that many IDs before the latest, even if it was vetoed.
  double charge_uah_at(uint32_t lag) const;
  /// How many IDs apart timing declares its pulses by habit, counting some that follow.
  uint32_t spacing(std::span<const PulseInfo> next = {}) const;
  /// How many IDs it comes after one in use.
  uint32_t offset_of(Pulse pulse) const;
  /// Whether every readout that goes by timing stamps with it. A readout may hold its stamp through
  /// any ID that makes no neutrons to be counted: one that is skipped, is vetoed or has no charge.
  bool renews_stamps(const PulseInfo& pulse) const;

  /// Moves on through `ids`, of which `pulses` were declared, and visits itself at each in which
  /// neutrons of a band may arrive.
  void follow(PulseRange ids, std::span<const PulseInfo> pulses, const Visit& visit = {});
  /// During the visit of `stamp`, that ID's.
  Surplus surplus_at(Pulse stamp) const;
  Passage passage_at(Pulse stamp) const;
  /// Likewise, what its events' passing the flipper earlier adds to each period's.
  std::map<uint32_t, Surplus> passing_at(Pulse stamp, const RecentPulses& recent) const;

  bool operator==(const Flight&) const = default;
  MSGPACK_DEFINE(plan_, habits_, beam_, wake_)

 private:
  /// What timing has said of the pulses that the choppers use and of the others.
  struct Habits {
    /// Four bits for each of the last 16 declared: how many IDs it came after one in use.
    uint64_t offsets = 0;
    bool charges_used = false;
    bool charges_unused = false;
    /// An unused one has had no charge, after one in use had some.
    bool spares_unused = false;
    /// From the first that was declared, up to 2.
    uint64_t ids = 0;
    /// The beam before any unused pulse had a charge, which may have been given too little weight.
    int64_t unweighted = 0;
    bool charges_only_used() const { return spares_unused && !charges_unused; }
    bool operator==(const Habits&) const = default;
    MSGPACK_DEFINE(offsets, charges_used, charges_unused, ids, spares_unused, unweighted)
  };

  /// What a change of the band or of a distance leaves behind.
  struct Wake {
    /// For how many more IDs it lasts, and for how many of them events may be unwrapped wrongly.
    uint64_t ids = 0;
    uint64_t misjudged_ids = 0;
    /// The longest lag meanwhile.
    uint32_t most_lag = 0;
    /// Whether other pulses were in use before.
    bool restrode = false;
    bool operator==(const Wake&) const = default;
    MSGPACK_DEFINE(ids, misjudged_ids, most_lag, restrode)
  };

  /// Only during a visit.
  struct Visited {
    bool renews = false;
    /// How many of the latest IDs' beam has not been counted as misjudged yet.
    uint32_t uncounted = 0;
    /// What earlier IDs have just turned out to lack.
    int64_t underweight = 0;
    bool operator==(const Visited&) const = default;
  };

  /// Calls `take` with the lag and the beam of each pulse that may have made that stamp's events.
  void for_origins(Pulse stamp, const std::function<void(uint32_t, int64_t)>& take) const;
  /// For how many pulses' charge one in use stands. Timing may declare or charge only some.
  int64_t weight() const;
  /// By lag, the beam whose neutrons have that stamp.
  std::vector<int64_t> made_at(Pulse stamp) const;

  FlightPlan plan_;
  Habits habits_;
  /// By lag, up to the last that is not 0. It has all that any band could need, since one may begin
  /// at any pulse, or be given to a reduction. A vetoed pulse's is negative.
  std::vector<int64_t> beam_;
  Wake wake_;
  Visited visited_;
};

}  // namespace halvard
