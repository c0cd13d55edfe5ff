#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <variant>
#include <vector>

namespace halvard::kafka {

/// An ev44 message. Its spans last until the decoder's next call.
struct EventMessage {
  struct Part {
    int64_t time_ns = 0;
    /// Empty if the message has no pixel ids.
    std::span<const uint32_t> pixels;
    std::span<const int32_t> tofs_ns;
  };

  std::string source;
  /// One for each pulse.
  std::vector<Part> parts;
  /// Its producer's count of messages.
  int64_t id = 0;
};

/// An f144 message. It has no value if that is an array.
struct ReadingMessage {
  std::string source;
  int64_t time_ns = 0;
  std::optional<double> value;
};

/// An al00, ep01 or un00 message. It holds until the next for the same cause.
struct ValidityMessage {
  enum Cause : uint8_t { kAlarm = 1, kConnection = 2, kUnit = 4 };

  std::string source;
  int64_t time_ns = 0;
  Cause cause = kAlarm;
  bool valid = true;
  /// Of the sensor's values, or empty if they have none.
  std::string unit;
};

/// A da00 message.
struct BinnedMessage {
  std::string source;
  int64_t time_ns = 0;
};

/// A pu00 message.
struct PulseMessage {
  int64_t time_ns = 0;
  uint32_t veto_bits = 0;
  /// Only one of a pulse's producers may know it.
  std::optional<double> charge_uah;
  uint32_t period = 0;
  std::string source;
  int64_t id = 0;

  bool is_only_veto() const { return !charge_uah && veto_bits != 0; }
};

/// A vc00 message.
struct VetoMaskMessage {
  int64_t time_ns = 0;
  uint32_t mask = 0;
};

/// A pl72 or 6s4t message. A time of 0 means that none is given.
struct RunMessage {
  bool starts = false;
  int64_t start_ns = 0;
  int64_t stop_ns = 0;
  std::string name;
  std::string job;
  std::string instrument;
  std::string file;
  /// If it tells its time by both clocks, how far the pulses' is ahead of the computer's. The times
  /// above are then by the pulses'.
  std::optional<int64_t> clock_lead_ns;
  uint32_t periods = 1;
  bool aborts = false;
};

/// An empty message, or one that a facility's services steer each other by. It holds no data.
struct OtherMessage {};

/// A message of any other schema, or of none.
struct UnreadMessage {
  /// Empty if it has no identifier.
  std::string schema;
  /// Empty if it has none where most schemas do.
  std::string source;
  /// Whether the schema is known to be one for sensors.
  bool of_sensor = false;
};

struct Malformed {
  std::string cause;
};

using Decoded =
    std::variant<OtherMessage, Malformed, EventMessage, ReadingMessage, ValidityMessage,
                 BinnedMessage, PulseMessage, RunMessage, VetoMaskMessage, UnreadMessage>;

/// For a message that could not be decoded: whether it is not surely something other than events.
bool may_have_events(std::span<const uint8_t> value);

/// Cuts it to 256 bytes, between two UTF-8 characters.
std::string shortened(const std::string& text);

class Decoder {
 public:
  /// Safe on any input. Texts are `shortened`.
  Decoded decode(std::span<const uint8_t> value);
  /// The last message's schema, if that message had more fields than are known. Otherwise empty.
  const std::string& outgrown_schema() const { return outgrown_schema_; }

 private:
  template <class Table>
  Decoded read(std::span<const uint8_t> value, uint16_t last_field);

  std::string outgrown_schema_;
  /// FlatBuffers needs aligned bytes, and a Kafka message may lie anywhere.
  std::vector<uint64_t> aligned_;
};

}  // namespace halvard::kafka
