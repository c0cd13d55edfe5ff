// The part of `Readings` that doubts messages' times: it orders states whose times contradict their
// partition, and marks readings that are not at their own pulses.

#include <algorithm>
#include <cmath>
#include <ranges>

#include "adapters/kafka/readings.hpp"

namespace halvard::kafka {
namespace {

/// The start of 1991. EPICS counts from 1990, so a record that was never processed is dated before.
constexpr int64_t kUnsetClockNs = 662'688'000'000'000'000;

struct WaitingMessage {
  int64_t time_ns = 0;
  /// Nothing for a value.
  std::optional<ValidityMessage::Cause> cause;
  bool valid = true;
};

/// What a sensor's messages so far in one partition mean for an alarm that follows them.
struct Precedents {
  size_t partition = 0;
  /// The latest times that have passed: of a value, of an alarm, and when all have taken effect.
  int64_t value_ns = 0;
  int64_t alarm_ns = 0;
  int64_t all_ns = 0;
  std::vector<HeldTime> future_all_clears;

  void add(const HeldTime& held, const WaitingMessage& message, bool is_ahead) {
    const bool is_alarm = message.cause == ValidityMessage::kAlarm;
    if (is_ahead) {
      if (is_alarm && message.valid) future_all_clears.push_back(held);
      return;
    }
    if (is_alarm) alarm_ns = std::max(alarm_ns, held.time_ns);
    if (!message.cause) value_ns = std::max(value_ns, held.time_ns);
    // States of one time act in their partition's order, but before that time's value.
    all_ns = std::max({all_ns, held.time_ns, value_ns + 1});
  }
};

}  // namespace

/// A forwarder dates a disconnection by its own clock, and a connection by the sensor's last
/// change. So only their order in a partition says which holds. Where their times contradict it, a
/// connection waits for the disconnection before it, and a disconnection cancels the connection
/// before it. Returns when this one takes effect.
int64_t Readings::order_connection(Origin origin, const std::string& sensor, int64_t time_ns,
                                   bool connected) {
  std::vector<HeldTime> cancelled;
  for (const auto& [earlier, earlier_ns] : connections_[sensor]) {
    if (earlier.partition != origin.partition || earlier_ns <= time_ns ||
        waiting_.at({earlier_ns, sensor}).validity.at(earlier).valid == connected) {
      continue;
    }
    if (connected) {
      time_ns = earlier_ns;
    } else {
      cancelled.push_back({earlier, earlier_ns});
    }
  }
  for (const HeldTime& one : cancelled) drop(one);
  return time_ns;
}

void Readings::begin(std::vector<Incident>& incidents) {
  std::vector<Arrival> alarms;
  for (const Arrival& arrival : std::exchange(arrivals_, {})) {
    if (!waiting_.contains(arrival.key)) continue;
    note_if_early(arrival, incidents);
    if (arrival.is_alarm) alarms.push_back(arrival);
  }
  for (State& state : sensors_ | std::views::values) state.was_ahead = false;
  if (!alarms.empty()) order_alarms(alarms);
  for (const Origin loss : std::exchange(losses_, {})) date_loss(loss);
}

void Readings::date_loss(Origin loss) {
  int64_t& until_ns = checkpoint_.progress.unwatched_until_ns;
  for (const auto& [key, change] : waiting_) {
    const auto& value = change.value;
    if (value && value->origin.partition == loss.partition && value->origin < loss &&
        !change.read_at) {
      until_ns = std::max(until_ns, key.first);
    }
  }
}

/// Kafka's timestamp is no second clock, since a forwarder gives it the reading's own time.
void Readings::note_if_early(const Arrival& arrival, std::vector<Incident>& incidents) {
  const auto& [time_ns, sensor] = arrival.key;
  const State& state = sensors_.at(sensor);
  std::optional<Pulse>& read_at = waiting_.at(arrival.key).read_at;
  if (arrival.is_restored) {
    if (state.was_ahead) read_at = Pulse{};
    return;
  }
  if (read_at || !clocks_.is_ahead(time_ns)) return;
  // Nothing tells the present by the pulses' clock while its declared lead is false.
  if (state.shares_clock && clocks_.is_contradicted()) return;
  read_at = checkpoint_.progress.next_pulse;
  const auto cause = fmt::format(
      "the clock of '{}' is fast: its readings came before their times, and take effect too late",
      sensor);
  incidents.push_back({arrival.origin, "clock", cause, time_ns, 0, state.source});
}

/// An alarm is dated by its record's last processing, which an IOC that has rebooted does not know.
/// One that has no such date, or contradicts the alarm before it, waits for its sensor's earlier
/// messages. It does not wait for times that are still to come, and `INVALID` cancels an all-clear
/// of such a time.
void Readings::order_alarms(const std::vector<Arrival>& alarms) {
  std::map<std::string, std::map<Origin, WaitingMessage>> by_sensor;
  for (const Arrival& alarm : alarms) by_sensor[alarm.key.second];
  for (const auto& [key, change] : waiting_) {
    const auto sensor = by_sensor.find(key.second);
    if (sensor == by_sensor.end()) continue;
    if (change.value) sensor->second[change.value->origin] = {key.first};
    for (const auto& [origin, state] : change.validity)
      sensor->second[origin] = {key.first, state.cause, state.valid};
  }
  std::map<Origin, bool> is_restored;
  for (const Arrival& alarm : alarms) is_restored[alarm.origin] = alarm.is_restored;
  for (const auto& [sensor, messages] : by_sensor) {
    Precedents before;
    for (const auto& [origin, message] : messages) {
      if (before.partition != origin.partition) before = {origin.partition};
      int64_t time_ns = message.time_ns;
      if (is_restored.contains(origin)) {
        const bool undated = time_ns < kUnsetClockNs && time_ns < before.value_ns;
        // A later value has gone ahead of it, so the last bridge had made it wait.
        const bool waited = is_restored[origin] && time_ns < sensors_.at(sensor).last.time_ns;
        if ((undated || waited || time_ns < before.alarm_ns) && time_ns < before.all_ns) {
          postpone({{time_ns, sensor}, origin}, before.all_ns);
          time_ns = before.all_ns;
        }
        std::erase_if(before.future_all_clears, [&](const HeldTime& all_clear) {
          if (message.valid || all_clear.time_ns <= time_ns) return false;
          held_.skip(all_clear.origin);
          return drop(all_clear).has_value();
        });
      }
      before.add({origin, time_ns}, message, clocks_.is_ahead(time_ns));
    }
  }
}

/// A producer that retries may reorder its messages, and a clock may be set back. Nothing tells
/// which of those has put an all-clear behind a newer `INVALID`, so the worse one holds.
bool Readings::heeds_alarm(const std::string& sensor, const HeldTime& alarm, bool valid,
                           const Turn& turn) {
  int64_t& invalid_ns = sensors_.at(sensor).invalid_ns;
  if (valid && alarm.time_ns < invalid_ns) {
    const auto cause = fmt::format("an all-clear of '{}' is older than its INVALID alarm", sensor);
    turn.incidents.push_back({alarm.origin, "conflict", cause, alarm.time_ns});
    return false;
  }
  invalid_ns = valid ? 0 : std::max(invalid_ns, alarm.time_ns);
  return true;
}

void Readings::postpone(const Arrival& alarm, int64_t time_ns) {
  const auto& [own_ns, sensor] = alarm.key;
  Change& change = waiting_.at(alarm.key);
  const ValidityMessage message = change.validity.at(alarm.origin);
  // The value that it came with stays behind.
  if (change.value && !message.valid) change.value->number = NAN;
  drop({alarm.origin, own_ns});
  waiting_[{time_ns, sensor}].validity[alarm.origin] = message;
  postponed_[alarm.origin] = own_ns;
}

/// `reading` is a new value or the end of one. The age that it has counts from its pulse.
void Readings::mark(Reading& reading, Origin origin, const Change& change, bool replaces_value,
                    const Turn& turn) const {
  const int64_t period_ns = times_.period_ns();
  const Pulse pulse = reading.pulse;
  const State& state = sensors_.at(reading.name);
  const int64_t time_ns = reading.time_ns + state.shift_ns;
  // A slow clock of the pulses looks just like their delay.
  const int64_t doubt_ns = state.shares_clock ? 0 : clocks_.delay_ns(turn.pulse.info.time_ns);
  const auto place = [&](Placing placement, Pulse earliest, Pulse latest) {
    const auto doubted = static_cast<uint64_t>((doubt_ns + period_ns - 1) / period_ns);
    reading.placement = placement;
    reading.earliest = doubted < id_of(earliest) ? earliest - doubted : Pulse{};
    reading.latest = latest;
    const auto range_ns = static_cast<int64_t>(pulse - reading.earliest) * period_ns;
    reading.age_ns = reading.earliest == Pulse{} ? reading.age_ns + doubt_ns
                                                 : std::max<int64_t>(reading.age_ns - range_ns, 0);
  };
  if (change.read_at) {
    place(Placing::kEstimated, std::min(*change.read_at, pulse), pulse);
    if (reading.earliest == Pulse{}) reading.age_ns = kUnknownAge;
  } else if (time_ns < turn.from_ns) {
    // A remembered pulse may be an eighth of a period off.
    const int64_t middle_ns = time_ns - (period_ns / 2);
    const std::optional<Pulse> earliest = times_.find_or_earlier(middle_ns - (period_ns / 8));
    const std::optional<Pulse> latest = times_.find_or_earlier(middle_ns + (period_ns / 8));
    // A first value from before all pulses is one that stands, like a motor's at rest.
    if (!latest && !replaces_value) return;
    const Pulse last = pulse - 1;
    place(Placing::kLate, std::min(earliest.value_or(Pulse{}), last),
          std::min(latest.value_or(last), last));
    const auto cause =
        fmt::format("a reading of '{}' came after its pulse was closed", reading.name);
    turn.incidents.push_back({origin, "late", cause, time_ns, 0, state.source});
  } else if (!state.shares_clock && (turn.from_ns != 0 || time_ns >= turn.pulse.info.time_ns)) {
    place(Placing::kEstimated, pulse, pulse);
  }
}

}  // namespace halvard::kafka
