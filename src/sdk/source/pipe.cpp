#include "sdk/source/pipe.hpp"

#include <nlohmann/json.hpp>

#include <algorithm>
#include <limits>

#include "base/error.hpp"
#include "formats/unsorted_batches.hpp"
#include "model/instrument/spelling.hpp"

namespace halvard::source {
namespace {

using nlohmann::json;

/// A JSON object in which every key must be known and every number must fit.
class Fields {
 public:
  Fields(const json& object, const std::vector<std::string_view>& keys) : object_(object) {
    if (!object.is_object()) throw Error("a JSON object was expected, not {}", object.type_name());
    for (const auto& [key, value] : object.items()) {
      if (std::ranges::count(keys, key) == 0) {
        throw Error("'{:.64}' is not a known key; {}", key, suggest(key.substr(0, 64), keys));
      }
    }
  }

  bool has(std::string_view key) const { return object_.contains(key); }

  /// Without a fallback, the key is required.
  template <class T>
  T get(std::string_view key, std::optional<T> fallback = {}) const {
    if (!has(key) && fallback) return *fallback;
    if (!has(key)) throw Error("'{}' is missing", key);
    const json& value = object_[key];
    if constexpr (std::is_same_v<T, bool>) {
      if (!value.is_boolean()) throw Error("'{}' must be true or false", key);
    } else if constexpr (std::is_integral_v<T>) {
      constexpr uint64_t kMost = std::numeric_limits<T>::max();
      if (!value.is_number_unsigned() || value.get<uint64_t>() > kMost) {
        throw Error("'{}' must be a whole number from 0 to {}", key, kMost);
      }
    } else if constexpr (std::is_floating_point_v<T>) {
      if (!value.is_number()) throw Error("'{}' must be a number", key);
    } else {
      if (!value.is_string()) throw Error("'{}' must be text", key);
    }
    return value.get<T>();
  }

  const json& list(std::string_view key) const {
    static const json none = json::array();
    if (has(key) && !object_[key].is_array()) throw Error("'{}' must be a list", key);
    return has(key) ? object_[key] : none;
  }

 private:
  const json& object_;
};

Reading reading_from(const json& object) {
  const Fields fields(object,
                      {"pulse", "name", "value", "time_ns", "valid", "unit", "text", "alarm"});
  Reading reading{.pulse = {fields.get<uint64_t>("pulse", 0)},
                  .name = fields.get<std::string>("name"),
                  .time_ns = fields.get<int64_t>("time_ns", 0),
                  .valid = fields.get<bool>("valid", true)};
  if (fields.has("unit")) reading.unit = fields.get<std::string>("unit");
  if (fields.has("text")) reading.text = fields.get<std::string>("text");
  if (reading.valid)
    reading.value = reading.text && !fields.has("value") ? NAN : fields.get<double>("value");
  const auto* const alarm =
      std::ranges::find(kAlarmNames, fields.get<std::string>("alarm", "none"));
  if (alarm == kAlarmNames.end())
    throw Error("'alarm' must be one of {}", fmt::join(kAlarmNames, ", "));
  reading.alarm = static_cast<Alarm>(alarm - kAlarmNames.begin());
  return reading;
}

PulseRange loss_from(const json& object) {
  const Fields fields(object, {"first_pulse", "last_pulse"});
  const Pulse last{fields.get<uint64_t>("last_pulse")};
  return {{fields.get<uint64_t>("first_pulse")}, std::min(last, kPulseLimit) + 1};
}

PulseInfo pulse_from(const json& object) {
  const Fields fields(object, {"pulse", "time_ns", "charge_uah", "veto_bits", "period"});
  return {.pulse = {fields.get<uint64_t>("pulse")},
          .time_ns = fields.get<int64_t>("time_ns"),
          .charge_uah = fields.get<double>("charge_uah", 0),
          .veto_bits = fields.get<uint32_t>("veto_bits", 0),
          .period = fields.get<uint32_t>("period", 0)};
}

template <class T>
void read_array(std::istream& input, std::vector<T>& array, size_t count) {
  array.resize(count);
  input.read(reinterpret_cast<char*>(array.data()),
             static_cast<std::streamsize>(count * sizeof(T)));
  if (!input) throw Error("the input ends in the middle of its events");
}

std::string text_of(const nlohmann::ordered_json& value) {
  return value.dump(-1, ' ', false, json::error_handler_t::replace);
}

std::string line_of(const nlohmann::ordered_json& object) {
  return text_of(object) + "\n";
}

}  // namespace

std::optional<Batch> BatchReader::next() {
  ++number_;
  try {
    return read();
  } catch (const Error& error) {
    throw Error("batch {}: {}", number_, error.what());
  } catch (const json::exception& error) {
    throw Error("batch {} is not JSON: {:.200}", number_, error.what());
  }
}

std::optional<Batch> BatchReader::read() {
  // It is no batch, and has no effect.
  static const json flush{{"flush", true}};
  json object;
  while (true) {
    if ((input_ >> std::ws).eof()) return std::nullopt;
    if (!input_.getline(line_.data(), static_cast<std::streamsize>(line_.size()))) {
      throw Error("its line is longer than {} bytes", kMaxLineBytes);
    }
    object = json::parse(line_.data(), line_.data() + input_.gcount() - (input_.eof() ? 0 : 1));
    if (object != flush) break;
  }
  static const std::vector<std::string_view> keys{
      "pulse", "events",    "pixels",       "readings",   "pulses",   "closed",
      "jump",  "cursor",    "sign_off",     "lost",       "left_out", "omission",
      "late",  "continued", "monotonic_ns", "interrupted"};
  const Fields fields(object, keys);
  given_at_.reset();
  if (fields.has("monotonic_ns"))
    given_at_ = Instant(Duration(fields.get<int64_t>("monotonic_ns")));
  if (given_at_ > std::chrono::steady_clock::now()) {
    throw Error("'monotonic_ns' is in the future: it must be by this machine's CLOCK_MONOTONIC");
  }
  Batch batch;
  if (const auto events = fields.get<uint64_t>("events", 0); events > 0) {
    if (events > kMaxBatchEvents) throw Error("a batch holds at most {} events", kMaxBatchEvents);
    const Pulse pulse{fields.get<uint64_t>("pulse")};
    read_array(input_, pixels_, fields.get<bool>("pixels", true) ? events : 0);
    read_array(input_, tofs_ns_, events);
    batch = unsorted_batch(pulse, pixels_, tofs_ns_);
  }
  for (const json& reading : fields.list("readings"))
    batch.readings.push_back(reading_from(reading));
  for (const json& pulse : fields.list("pulses")) batch.pulses.push_back(pulse_from(pulse));
  for (const json& loss : fields.list("lost")) batch.lost.push_back(loss_from(loss));
  batch.left_out = fields.get<uint64_t>("left_out", 0);
  batch.omission = fields.get<std::string>("omission", "");
  batch.late = fields.get<bool>("late", false);
  batch.continued = fields.get<bool>("continued", false);
  batch.interrupted = fields.get<bool>("interrupted", false);
  batch.closed = {fields.get<uint64_t>("closed", 0)};
  batch.jump = fields.get<bool>("jump", false);
  batch.sign_off = fields.get<bool>("sign_off", false);
  if (fields.has("cursor")) batch.cursor = Bytes::copy_of(fields.get<std::string>("cursor"));
  return batch;
}

std::string ready_line(const Standing& standing) {
  nlohmann::ordered_json open = nlohmann::ordered_json::array();
  for (const OpenPulse& pulse : standing.open) {
    open.push_back(
        {{"pulse", pulse.pulse.value}, {"events", pulse.events}, {"items", pulse.items}});
  }
  return line_of({{"type", "ready"},
                  {"closed", standing.closed.value},
                  {"open", open},
                  {"cursor", standing.cursor.text()},
                  {"closed_by", standing.closed_by}});
}

std::string outcome_line(const Outcome& outcome) {
  constexpr std::array kFates{"saved", "refused", "in_doubt", "lost", "spooled", "set_aside"};
  const std::string reason =
      outcome.fate == Outcome::kSaved ? "" : R"(,"reason":)" + text_of(outcome.reason);
  // Building a JSON object would cost more than all else that a small batch needs.
  return fmt::format("{{\"type\":\"{}\",\"batch\":{},\"events\":{}{}}}\n", kFates.at(outcome.fate),
                     outcome.number, outcome.events, reason);
}

std::string status_line(const SourceStatus& status) {
  return line_of({{"type", "status"},
                  {"trouble", status.trouble},
                  {"batches", status.batches},
                  {"buffered_bytes", status.buffered_bytes},
                  {"spooled_bytes", status.spooled_bytes}});
}

std::string failure_line(const std::string& reason) {
  return line_of({{"type", "failed"}, {"reason", reason}});
}

}  // namespace halvard::source
