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
#include "adapters/kafka/roster.hpp"
#include "adapters/kafka/runs.hpp"
#include "adapters/kafka/yield.hpp"

namespace halvard::kafka {

/// Gathers Kafka's messages into pulses, and gives the pulses their IDs. It has no clock and does
/// no I/O. What a step yields does not depend on how its partitions' messages are interleaved.
class Assembler {
 public:
  /// Each place's messages from `first_to_read` up to `next` must then be given to `restore`.
  Assembler(const Instrument& instrument, const Config& config, Checkpoint checkpoint);
  Assembler(const Assembler&) = delete;
  Assembler& operator=(const Assembler&) = delete;
  ~Assembler() = default;

  /// Both return the latest time that the message tells of, if it has pulses or a reading.
  std::optional<int64_t> restore(const Record& record);
  std::optional<int64_t> take(const Record& record);
  /// The messages from here up to the next that is taken or restored are gone.
  void take_loss(Origin origin, const std::string& cause);
  /// Whether the step should take no more messages.
  bool is_step_full() const;
  /// Adds to a new step what only this process knows of its messages.
  void complete(Step& step) const { step.shared = roster_.shared(); }
  /// Ends a step, all of whose messages have been taken.
  Yield close(Step step);
  /// Decides what the next step may close. Only between steps.
  Review review(const Reckoning& reckoning);

  void note_refused(const std::string& sensor) { readings_.note_refused(sensor); }
  void note_unit(const std::string& sensor, const std::string& unit) {
    readings_.note_unit(sensor, unit);
  }
  void note_suspended(SourceIndex source) { readings_.note_suspended(source); }

  /// Only between steps.
  Checkpoint checkpoint();
  const Progress& progress() const { return progress_; }
  const Runs& runs() const { return runs_; }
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
    Stamp stamp;
    /// Whether its message has other parts.
    bool has_siblings = false;
    /// Whether it may have been read from a partition that this one has replaced.
    bool may_be_reread = false;
    /// The last bridge has saved it, and it is read only to learn its producer.
    bool is_recalled = false;
  };
  /// A time, a message's id, the message, and a position in it.
  using Key = std::tuple<int64_t, int64_t, Origin, size_t>;

  /// The time before which the pulses of all earlier messages lie.
  std::optional<int64_t> end_of_loss(const Record& record);
  bool is_wanted(const Decoded& decoded, const TopicUse& use) const;
  std::optional<int64_t> dispatch(const Record& record);
  std::optional<int64_t> take_events(const Record& record, const EventMessage& message);
  void note_part(const Stamp& stamp, Origin origin);
  void split_part(const Record& record, const EventMessage& message, size_t index,
                  std::optional<SourceIndex> monitor, Part& part);
  std::optional<int64_t> take_header(const Record& record, const PulseMessage& message);
  std::optional<int64_t> take_reading(const Record& record, const ReadingMessage& message);
  void report_unread(const Record& record, const UnreadMessage& message);
  bool dated(const Record& record, int64_t time_ns, uint64_t events, SourceIndex source);
  void report(std::optional<Incident> incident);
  const TopicUse& use_of(Origin origin) const;
  SourceIndex source_of(Origin origin) const;
  /// The source that a name in Kafka stands for, or else that of the topic.
  SourceIndex source_named(Origin origin, const std::string& source) const;
  const std::string& topic_of(Origin origin) const;
  /// Of events, pulses and readings, and then of runs as well.
  std::vector<HeldTime> data_times() const;
  std::vector<HeldTime> held_times() const;

  void tell_apart(const ProducerKey& key, bool shares_a_partition);
  void note_losses();
  /// For the pulses between these times that are numbered, but still open.
  void lose_open(const TopicUse& use, int64_t from_ns, int64_t until_ns);
  /// Takes the first part out of `parts_`. Returns nothing if it is not to be saved now.
  std::optional<std::pair<Origin, Part>> release_part();
  void leave_out_reread(Origin origin, const Part& part);
  void add_to_numbered_pulses();
  std::optional<int64_t> next_pulse_time(const Step& step) const;
  void number_pulse(const Step& step, int64_t time_ns);
  ByKind<bool> lost_at(int64_t time_ns, bool has_messages) const;
  void check_rate(const PulseInfo& pulse, bool merged, Origin origin);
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
  Roster roster_{instrument_, config_, state_};
  Decoder decoder_;
  Splitter splitter_;
  bool restoring_ = false;

  std::map<Key, Part> parts_;
  /// Parts of numbered pulses, whose producers have too many holes for the cursor just now.
  std::map<Key, Part> put_off_;
  /// Their messages.
  std::set<Origin> put_off_messages_;
  /// Those that the step has had messages for, though they were numbered before it.
  std::set<int64_t> added_periods_;
  size_t event_bytes_ = 0;
  /// When the newest message of this step's pulses was written.
  int64_t numbered_written_ns_ = 0;
  Yield yield_;
};

}  // namespace halvard::kafka
