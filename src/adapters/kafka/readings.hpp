#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "adapters/kafka/config.hpp"
#include "adapters/kafka/decode.hpp"
#include "adapters/kafka/held_messages.hpp"
#include "model/instrument/instrument.hpp"

namespace halvard::kafka {

/// Each takes 24 bytes of the cursor.
inline constexpr size_t kMaxSensors = 2000;

/// Puts sensors' values and states in order of time, and passes each on once. While a sensor's
/// stream says that it is invalid, disconnected or in a unit that cannot be converted, its reading
/// is marked as not valid.
class Readings {
 public:
  /// It keeps its state in `checkpoint`, which `save` brings up to date.
  Readings(const Instrument& instrument, const Config& config, Checkpoint& checkpoint,
           HeldMessages& held);

  bool has(const std::string& sensor) const { return sensors_.contains(sensor); }
  SourceIndex source_of(const std::string& sensor) const { return sensors_.at(sensor).source; }

  /// Returns why this or another value is left out, if one is.
  std::optional<Incident> take(const Record& record, const std::string& sensor,
                               const ReadingMessage& message);
  void take(const Record& record, const std::string& sensor, const ValidityMessage& message);
  /// Gives the pulse those before this time, as far as a pulse can hold them.
  void release(int64_t before_ns, const Step& step, NumberedPulse& pulse,
               std::vector<Incident>& incidents);
  /// Halvard does not have the sensor's last reading, so a repeat of that is passed on.
  void note_refused(const std::string& sensor) { sensors_.at(sensor).is_refused = true; }
  /// Messages were lost, so no sensor has a value until its next reading, or a repeat of its last.
  void interrupt();
  /// Forgets what this message told, and returns its source.
  std::optional<SourceIndex> drop(const HeldTime& message);

  /// Of the earliest that is held, or `kNeverNs`.
  int64_t first_ns() const { return waiting_.empty() ? kNeverNs : waiting_.begin()->first.first; }
  size_t size() const { return waiting_.size(); }
  void list(std::vector<HeldTime>& times) const;
  /// Lets one time stand for the alarms that have taken effect, so that none is skipped by its
  /// offset. Only between steps.
  void sum_up_validity();
  void save() const;

 private:
  struct State {
    SourceIndex source = 0;
    /// Of its name and its names in Kafka, with the low byte clear.
    uint64_t hash = 0;
    /// As Kafka gave it.
    LastReading last;
    /// The `ValidityMessage::Cause`s for which it is not valid now.
    uint8_t faults = 0;
    bool is_refused = false;
    /// The description's unit, and the one that Kafka has stated, if any.
    std::string unit;
    std::string kafka_unit;

    /// In the description's unit. Nothing unless it is valid.
    std::optional<double> value() const;
  };
  struct Value {
    Origin origin;
    int64_t written_ns = 0;
    double number = 0;
  };
  /// All that is told of one sensor at one time.
  struct Change {
    std::optional<Value> value;
    std::map<Origin, ValidityMessage> validity;
  };

  int64_t order_connection(Origin origin, const std::string& sensor, int64_t time_ns,
                           bool connected);
  void apply(int64_t time_ns, const std::string& sensor, const Change& change,
             NumberedPulse& pulse);
  static void set_unit(State& state, const std::string& unit, int64_t time_ns);
  void foresee_unit(const std::string& sensor, State& state) const;
  std::optional<Incident> find_doubt(int64_t time_ns, const std::string& sensor, const Value& value,
                                     const Step& step) const;
  void restate(NumberedPulse& pulse);
  void note_applied(Origin origin, int64_t time_ns);

  Checkpoint& checkpoint_;
  HeldMessages& held_;
  /// The alarms that are skipped by their offsets, and a time after all that have taken effect.
  std::vector<Origin> applied_;
  int64_t applied_before_ns_;
  std::map<std::string, State> sensors_;
  /// The sensors whose reading in force may be another program's, or that of another Kafka name.
  std::set<std::string> displaced_;
  /// By time and sensor.
  std::map<std::pair<int64_t, std::string>, Change> waiting_;
  /// By sensor, the times in `waiting_` of its connection's states.
  std::map<std::string, std::map<Origin, int64_t>> connections_;
};

}  // namespace halvard::kafka
