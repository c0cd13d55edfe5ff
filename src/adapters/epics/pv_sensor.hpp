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

  void connect(Instant now);
  /// `cause` follows the PV's name in a sentence.
  [[nodiscard]] News lose(std::string cause, Instant now);
  [[nodiscard]] News take(Properties properties, Instant now);
  [[nodiscard]] News take(Sample sample, Instant now, int64_t wall_ns);
  [[nodiscard]] News tick(Instant now);
  /// The cluster has no value, as after a restart of timing. The next tick gives it again.
  /// Each run is told anew why it has none.
  void restate(RunId run) {
    if (sent_ && sent_->valid) sent_.reset();
    if (std::exchange(run_, run) != run && run != kNoRun) reported_.clear();
  }

  // Channel Access takes half a minute to notice an IOC that hangs or is cut off, and a PV that
  // does not change is silent too. So the IOC is asked a question at every tick.

  /// Whether to ask one now.
  [[nodiscard]] bool ask(Instant now);
  [[nodiscard]] News take_answer(Instant now);

 private:
  std::string fault() const;
  Reading reading(bool faulty) const;
  News review(Duration leeway);

  SensorOfPv sensor_;
  bool connected_ = false;
  std::string loss_;
  std::optional<Properties> properties_;
  std::optional<Sample> sample_;
  /// Ticks, and not time, so that a pause of this process is not blamed on the IOC.
  int silent_ticks_ = 0;
  std::optional<Instant> asked_;
  Instant last_answered_;
  /// All changes from before this have come. An answer may overtake a change, so it lags by one.
  Instant heard_until_;
  std::optional<Reading> sent_;
  std::string reported_;
  RunId run_ = kNoRun;
};

}  // namespace halvard::epics
