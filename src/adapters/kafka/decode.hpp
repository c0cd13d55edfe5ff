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
};

/// An f144 message. It has no value if that is an array.
struct ReadingMessage {
  std::string source;
  int64_t time_ns = 0;
  std::optional<double> value;
};

/// An al00 or ep01 message. It holds until the next for the same cause.
struct ValidityMessage {
  enum Cause : uint8_t { kAlarm = 1, kConnection = 2 };

  std::string source;
  int64_t time_ns = 0;
  Cause cause = kAlarm;
  bool valid = true;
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
  double charge_uah = 0;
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
};

/// A message of any other schema, or of none.
struct OtherMessage {};

struct Malformed {
  std::string cause;
};

using Decoded = std::variant<OtherMessage, Malformed, EventMessage, ReadingMessage, ValidityMessage,
                             BinnedMessage, PulseMessage, RunMessage>;

/// Cuts it to 256 bytes, between two UTF-8 characters.
std::string shortened(const std::string& text);

class Decoder {
 public:
  /// Safe on any input. Texts are `shortened`.
  Decoded decode(std::span<const uint8_t> value);

 private:
  /// FlatBuffers needs aligned bytes, and a Kafka message may lie anywhere.
  std::vector<uint64_t> aligned_;
};

}  // namespace halvard::kafka
