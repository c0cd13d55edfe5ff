#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <tuple>
#include <vector>

#include "ingest/commands.hpp"
#include "kafka/config.hpp"
#include "kafka/cursor.hpp"
#include "kafka/decode.hpp"
#include "kafka/splitter.hpp"

namespace halvard::kafka {

struct Record {
  Origin origin;
  /// Kafka's own timestamp.
  int64_t written_ns = 0;
  std::span<const uint8_t> value;
};

/// Something that the bridge could not pass on as it came.
struct Incident {
  Origin origin;
  /// One of the kinds in docs/kafka.md.
  std::string kind;
  std::string cause;
  int64_t time_ns = 0;
  /// How many events were left out.
  uint64_t events = 0;
};

struct ClosedPulse {
  PulseInfo info;
  std::vector<Piece> pieces;
  std::vector<Reading> readings;
};

struct RunOrder {
  Origin origin;
  Command command;
};

/// What a step yields.
struct Yield {
  /// With consecutive IDs.
  std::vector<ClosedPulse> pulses;
  std::vector<RunOrder> orders;
  std::vector<Incident> incidents;
};

/// Gathers Kafka's messages into pulses, and gives the pulses their IDs. It has no clock and does
/// no I/O. What a step yields does not depend on how its partitions' messages are interleaved.
class Assembler {
 public:
  /// The checkpoint's held messages must then be given to `restore`, before the first step.
  Assembler(const Instrument& instrument, const Config& config, Checkpoint checkpoint);

  /// Both return the latest time that the message tells of, if it has pulses or a reading.
  std::optional<int64_t> restore(const Record& record);
  std::optional<int64_t> take(const Record& record, int64_t now_ns);
  /// Ends a step, all of whose messages have been taken.
  Yield close(const Step& step);

  /// Only between steps.
  Checkpoint checkpoint() const;
  size_t held_bytes() const;

 private:
  /// One message's part in a pulse.
  struct Part {
    std::optional<PulseMessage> header;
    std::vector<Piece> pieces;
  };
  struct HeldReading {
    Origin origin;
    double value = 0;
  };
  struct Boundary {
    bool starts = false;
    /// A stop that came with its start, and that an earlier stop may overtake.
    bool planned = false;
    RunIdentity run;
  };
  /// A time, a message, and a position in that message.
  using Key = std::tuple<int64_t, Origin, size_t>;

  std::optional<int64_t> take_events(const Record& record, const EventMessage& message);
  std::optional<int64_t> take_header(const Record& record, const PulseMessage& message);
  std::optional<int64_t> take_reading(const Record& record, const ReadingMessage& message);
  void take_run(const Record& record, const RunMessage& message);
  bool plausible(const Record& record, int64_t time_ns, uint64_t events);
  void report(Incident incident);
  const TopicUse& use_of(const Record& record) const;
  const std::string& name_of(const std::string& source) const;

  std::optional<int64_t> next_pulse_time(int64_t horizon_ns) const;
  void close_pulse(int64_t time_ns);
  void pass_boundary();
  void order(Command::Kind kind, const Key& key, const std::string& title);
  void release_readings(int64_t before_ns, ClosedPulse& pulse);
  void thin_readings(int64_t horizon_ns);

  const Instrument& instrument_;
  const Config& config_;
  const int64_t period_ns_;
  std::vector<Place> places_;
  Progress progress_;
  Decoder decoder_;
  Splitter splitter_;
  int64_t now_ns_ = 0;
  bool restoring_ = false;

  std::map<Key, Part> parts_;
  std::map<Key, Boundary> boundaries_;
  /// By sensor and time.
  std::map<std::string, std::map<int64_t, HeldReading>> readings_;
  size_t event_bytes_ = 0;
  Yield yield_;
};

}  // namespace halvard::kafka
