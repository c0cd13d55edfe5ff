#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "adapters/kafka/clocks.hpp"
#include "adapters/kafka/config.hpp"
#include "adapters/kafka/decode.hpp"
#include "adapters/kafka/held_messages.hpp"
#include "adapters/kafka/pulse_times.hpp"
#include "model/instrument/instrument.hpp"

namespace halvard::kafka {

/// Each takes 24 bytes of the cursor.
inline constexpr size_t kMaxSensors = 2000;

/// Puts sensors' values and states in order of time, and passes each on once. While a sensor's
/// stream says that it is invalid, disconnected or in a unit that cannot be converted, its reading
/// is marked as not valid. It holds all times by the pulses' clock.
class Readings {
 public:
  /// A pulse that is being numbered. The readings from `from_ns` up to `until_ns` are its own.
  struct Turn {
    const Step& step;
    NumberedPulse& pulse;
    std::vector<Incident>& incidents;
    int64_t from_ns = 0;
    int64_t until_ns = 0;
  };

  /// It keeps its state in `checkpoint`, which `save` brings up to date.
  Readings(const Instrument& instrument, const Config& config, Checkpoint& checkpoint,
           HeldMessages& held, const PulseTimes& times, const Clocks& clocks);

  bool has(const std::string& sensor) const { return sensors_.contains(sensor); }
  SourceIndex source_of(const std::string& sensor) const { return sensors_.at(sensor).source; }

  /// Returns why this or another value is left out, if one is.
  std::optional<Incident> take(const Record& record, const std::string& sensor,
                               const ReadingMessage& message);
  void take(const Record& record, const std::string& sensor, const ValidityMessage& message);
  /// Judges the times of a step's messages, all of which have been taken.
  void begin(std::vector<Incident>& incidents);
  /// Gives the pulse its own readings and any earlier ones, as far as a pulse can hold them.
  void release(const Turn& turn);
  /// Halvard does not have the sensor's last reading, so a repeat of that is passed on.
  void note_refused(const std::string& sensor) { sensors_.at(sensor).is_refused = true; }
  /// The description in force gives the sensor this unit.
  void note_unit(const std::string& sensor, const std::string& unit);
  /// Halvard has ended the values of this source's sensors, so they are given again.
  void note_suspended(SourceIndex source);
  /// Messages were lost, so no sensor has a value until its next reading, or a repeat of its last.
  void interrupt();
  /// The same for a loss within a partition, whose earlier readings may still be waiting.
  void interrupt_at(Origin origin);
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
    /// An earlier bridge read some of its waiting messages before their times.
    bool was_ahead = false;
    bool shares_clock = false;
    /// What brings its own times to the pulses' clock.
    int64_t shift_ns = 0;
    /// The time that the newest `INVALID` has, while that alarm stands.
    int64_t invalid_ns = 0;

    /// In the description's unit. Nothing unless it is valid.
    std::optional<double> value() const;
    /// That value or its absence, as of this time.
    Reading reading(const std::string& name, const PulseInfo& pulse, int64_t time_ns) const;
    Reading restated(const std::string& name, const PulseInfo& pulse) const;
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
    /// If it was read before its time: the first open pulse just then, or 0 if that is not known.
    std::optional<Pulse> read_at;
  };
  /// A time and a sensor.
  using Key = std::pair<int64_t, std::string>;
  /// A message that `begin` has yet to judge.
  struct Arrival {
    Key key;
    Origin origin;
    /// An earlier bridge has read it too.
    bool is_restored = false;
    bool is_alarm = false;
  };

  // In reading_times.cpp.
  int64_t order_connection(Origin origin, const std::string& sensor, int64_t time_ns,
                           bool connected);
  void date_loss(Origin loss);
  void note_if_early(const Arrival& arrival, std::vector<Incident>& incidents);
  void order_alarms(const std::vector<Arrival>& alarms);
  bool heeds_alarm(const std::string& sensor, const HeldTime& alarm, bool valid, const Turn& turn);
  void postpone(const Arrival& alarm, int64_t time_ns);
  void mark(Reading& reading, Origin origin, const Change& change, bool replaces_value,
            const Turn& turn) const;

  void apply(int64_t time_ns, const std::string& sensor, const Change& change, const Turn& turn);
  bool admits_stray(const Key& key, Origin origin);
  void give_stray(const Key& key, const Change& change, const Turn& turn);
  void give(Reading reading, Origin origin, NumberedPulse& pulse);
  static void set_unit(State& state, const std::string& unit, int64_t time_ns);
  void foresee_unit(const std::string& sensor, State& state) const;
  std::optional<Incident> find_doubt(int64_t time_ns, const std::string& sensor,
                                     const Value& value) const;
  void save_alarms() const;
  /// Whether it is from before the step under way.
  bool was_read(Origin origin) const {
    return origin.offset < checkpoint_.places[origin.partition].next;
  }
  void restate(NumberedPulse& pulse);
  void note_applied(Origin origin, int64_t time_ns);

  Checkpoint& checkpoint_;
  HeldMessages& held_;
  const PulseTimes& times_;
  const Clocks& clocks_;
  const int64_t lead_ns_;
  /// The alarms that are skipped by their offsets, and a time after all that have taken effect.
  std::vector<Origin> applied_;
  int64_t applied_before_ns_;
  std::map<std::string, State> sensors_;
  /// The sensors whose reading in force may be another program's, or that of another Kafka name.
  std::set<std::string> displaced_;
  std::map<Key, Change> waiting_;
  std::vector<Arrival> arrivals_;
  /// The losses that `begin` has yet to date.
  std::vector<Origin> losses_;
  /// The own times of the alarms that wait under a later one.
  std::map<Origin, int64_t> postponed_;
  /// By sensor, the times in `waiting_` of its connection's states.
  std::map<std::string, std::map<Origin, int64_t>> connections_;
};

}  // namespace halvard::kafka
