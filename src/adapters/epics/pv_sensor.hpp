#pragma once

// What is heard of one process variable (PV) becomes one sensor's readings. It does no I/O.

#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/time.hpp"
#include "formats/readings.hpp"

namespace halvard::epics {

struct SensorOfPv {
  std::string name;
  std::string unit;
  std::string source;
  std::string pv;
  /// 0 for never.
  Duration stale_after{};
  bool operator==(const SensorOfPv&) const = default;
};

struct Sample {
  /// NaN with a text.
  double number = 0;
  std::optional<std::string> text;
  Alarm alarm = Alarm::kNone;
  /// By the IOC's clock, or 0.
  int64_t time_ns = 0;
};

/// Channel Access cuts a unit to this length.
inline constexpr size_t kCarriedUnitBytes = 7;

struct Properties {
  std::string unit;
  /// The names of an enumeration's states.
  std::vector<std::string> labels;
};

/// How often `PvSensor::tick` is to be called.
inline constexpr Duration kTick = 250ms;

class PvSensor {
 public:
  struct News {
    std::optional<Reading> reading;
    /// It may have been taken this long ago.
    Duration leeway{};
    /// Why the sensor has no value. Each cause is given once.
    std::string error;
  };

  explicit PvSensor(SensorOfPv sensor) : sensor_(std::move(sensor)) {}

  /// Its properties and a sample are to follow.
  void connect(Instant now);
  /// `cause` follows the PV's name in a sentence.
  [[nodiscard]] News lose(std::string cause, Instant now);
  [[nodiscard]] News take(Properties properties, Instant now);
  [[nodiscard]] News take(Sample sample, Instant now, int64_t wall_ns);
  [[nodiscard]] News tick(Instant now);
  /// The cluster has no value, as after a restart of timing. The next tick gives it again, with the
  /// age that it has by then, unless it is stale. Each run is told anew why it has none.
  void restate(RunId run, Instant now);

  /// Whether the unit in its properties may be only the beginning of its record's `EGU`.
  bool unit_may_be_cut() const {
    return properties_ && properties_->unit.size() == kCarriedUnitBytes;
  }
  /// Nothing while that field is not connected.
  [[nodiscard]] News take_egu(std::optional<std::string> unit, Instant now);

  // Channel Access takes half a minute to notice an IOC that hangs or is cut off. Nor does it tell
  // when a record is processed and stays within its deadband. So the PV is read at every tick.

  /// Whether to read it now.
  [[nodiscard]] bool ask(Instant now);
  /// There is no sample if the read failed.
  [[nodiscard]] News take_answer(std::optional<Sample> sample, Instant now);

 private:
  void resume(Instant now);
  /// Nothing while it is awaited.
  std::optional<std::string> unit() const;
  /// Whether it has been measured again since it was sent, and Halvard should hear of that.
  bool needs_renewal(Instant now) const;
  std::string fault() const;
  Reading reading(bool faulty) const;
  News review(Instant now, Duration leeway);

  SensorOfPv sensor_;
  bool connected_ = false;
  std::string loss_;
  std::optional<Properties> properties_;
  std::optional<std::string> egu_;
  int ticks_without_egu_ = 0;
  std::optional<Sample> sample_;
  /// The record's latest time, and the earliest that this can have been, if that is known.
  int64_t processed_ns_ = 0;
  std::optional<Instant> measured_at_;
  /// What the last read gave, if that was another value and no change has come since.
  std::optional<Sample> unannounced_;
  /// Ticks, and not time, so that a pause of this process is not blamed on the IOC.
  int silent_ticks_ = 0;
  std::optional<Instant> asked_;
  Instant last_answered_;
  /// All changes from before this have come. An answer may overtake a change, so it lags by one.
  Instant heard_until_;
  std::optional<Reading> sent_;
  std::optional<Instant> sent_measured_at_;
  std::string reported_;
  RunId run_ = kNoRun;
};

}  // namespace halvard::epics
