#pragma once

#include <map>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "adapters/kafka/clocks.hpp"
#include "adapters/kafka/config.hpp"
#include "adapters/kafka/decode.hpp"
#include "adapters/kafka/phasing.hpp"
#include "adapters/kafka/pulse_times.hpp"
#include "adapters/kafka/readings.hpp"
#include "adapters/kafka/repeats.hpp"
#include "adapters/kafka/runs.hpp"
#include "adapters/kafka/yield.hpp"

namespace halvard::kafka {

/// Gathers Kafka's messages into pulses, and gives the pulses their IDs. It has no clock and does
/// no I/O. What a step yields does not depend on how its partitions' messages are interleaved.
class Assembler {
 public:
  /// Each place's messages from `first_to_read` up to `next` must then be given to `restore`.
  Assembler(const Instrument& instrument, const Config& config, Checkpoint checkpoint,
            std::shared_ptr<OldMessages> old = std::make_shared<OldMessages>());
  Assembler(const Assembler&) = delete;
  Assembler& operator=(const Assembler&) = delete;
  ~Assembler() = default;

  /// Both return the latest time that the message tells of, if it has pulses or a reading.
  std::optional<int64_t> restore(const Record& record);
  std::optional<int64_t> take(const Record& record);
  /// The messages from here up to the next that is taken or restored are gone.
  void take_loss(Origin origin, const std::string& cause);
  /// Its messages are about to be taken a second time.
  void expect(const Step& step) { repeats_.expect(step); }
  /// Whether a cursor could list no more about the messages that were taken.
  bool is_step_full() const;
  /// Adds to a new step what only this process knows of them.
  void complete(Step& step) const;
  /// Ends a step, all of whose messages have been taken.
  Yield close(const Step& step);

  void note_refused(const std::string& sensor) { readings_.note_refused(sensor); }
  void note_unit(const std::string& sensor, const std::string& unit) {
    readings_.note_unit(sensor, unit);
  }
  void note_suspended(SourceIndex source) { readings_.note_suspended(source); }

  /// Only between steps.
  Checkpoint checkpoint();
  /// The same for a bridge that ends. It is too large to save with every step.
  Checkpoint last_checkpoint();
  /// The last pulse that messages tell of, up to `limit_ns`, with the ID that it has or will get.
  Anchor last_heard(int64_t limit_ns) const;
  /// The ID after that pulse's, and those of the periods from there to `present_ns`. These stay
  /// free for a stalled producer's pulses until `Step::silent_ns` or a later pulse has passed them,
  /// and then go to empty ones. Only between steps.
  Pulse promise_present(int64_t present_ns, int64_t limit_ns);
  /// A run ends there, so they wait only for `Step::horizon_ns`, as for a stop through Kafka.
  void hasten_promises();
  const Progress& progress() const { return progress_; }
  size_t held_bytes() const;
  /// The time up to which a step must go, to be done with this partition's messages so far. Times
  /// after `limit_ns` are not considered.
  int64_t held_until(size_t partition, int64_t limit_ns) const;

 private:
  /// One message's part in a pulse.
  struct Part {
    int64_t written_ns = 0;
    std::optional<PulseMessage> header;
    std::vector<Piece> pieces;
    /// Some of its pixels, if several topics have detectors.
    std::vector<uint32_t> sample;
    /// Whether its producer counts its messages, so that a repeat can be told.
    bool is_counted = false;
  };
  /// A time, a message, and a position in that message.
  using Key = std::tuple<int64_t, Origin, size_t>;

  /// The time before which the pulses of all earlier messages lie.
  std::optional<int64_t> end_of_loss(const Record& record);
  bool is_wanted(const Decoded& decoded, const TopicUse& use) const;
  std::optional<int64_t> dispatch(const Record& record);
  std::optional<int64_t> take_events(const Record& record, const EventMessage& message);
  std::optional<int64_t> take_header(const Record& record, const PulseMessage& message);
  std::optional<int64_t> take_reading(const Record& record, const ReadingMessage& message);
  void report_unread(const Record& record, const UnreadMessage& message);
  bool dated(const Record& record, int64_t time_ns, uint64_t events, SourceIndex source);
  void report(std::optional<Incident> incident);
  const TopicUse& use_of(Origin origin) const;
  SourceIndex source_of(Origin origin) const;
  /// The source that a name in Kafka stands for, or else that of the topic.
  SourceIndex source_named(Origin origin, const std::string& source) const;
  const std::string& name_of(const std::string& source) const;
  /// Of events, pulses and readings, and then of runs as well.
  std::vector<HeldTime> data_times() const;
  std::vector<HeldTime> held_times() const;

  void note_losses(const Step& step);
  /// For the pulses between these times that are numbered, but still open.
  void lose_open(const TopicUse& use, int64_t from_ns, int64_t until_ns);
  bool may_be_repeat(const Step& step, Origin origin, int64_t time_ns, bool late) const;
  void add_to_numbered_pulses(const Step& step);
  int64_t promise_due_ns(const Step& step) const;
  std::optional<int64_t> next_pulse_time(const Step& step) const;
  ByKind<Pulse> open_after(const Step& step) const;
  bool has_room(const Step& step, int64_t time_ns) const;
  void number_pulse(const Step& step, int64_t time_ns);
  ByKind<bool> lost_at(int64_t time_ns, bool has_messages) const;
  void check_rate(const Step& step, const PulseInfo& pulse, bool merged, Origin origin);
  void check_shared_pixels();
  void drop_wild_times(const Step& step);
  void unpin(const Step& step);
  void drop(const HeldTime& held, const std::string& cause);
  void drop_repeated_reports();
  void sum_up_omissions();
  Part extract_part(std::map<Key, Part>::iterator entry);

  const Instrument& instrument_;
  const Config& config_;
  const int64_t period_ns_;
  const bool compares_topics_;
  Checkpoint state_;
  Progress& progress_ = state_.progress;
  HeldMessages held_;
  PulseTimes times_;
  Clocks clocks_{instrument_, config_, state_};
  Phasing phasing_{instrument_, config_, progress_, times_};
  Readings readings_;
  Runs runs_;
  Repeats repeats_;
  Decoder decoder_;
  Splitter splitter_;
  bool restoring_ = false;

  std::map<Key, Part> parts_;
  size_t event_bytes_ = 0;
  /// When the newest message of this step's pulses was written.
  int64_t numbered_written_ns_ = 0;
  Yield yield_;
};

}  // namespace halvard::kafka
