#pragma once

#include <map>
#include <string>
#include <vector>

#include "adapters/kafka/config.hpp"
#include "adapters/kafka/decode.hpp"
#include "adapters/kafka/held_messages.hpp"

namespace halvard::kafka {

/// Turns Kafka's starts, stops and veto masks into orders, in order of time. The open run's stop is
/// kept in the cursor, so that one far ahead holds no message.
class Runs {
 public:
  /// It keeps its state in `checkpoint.progress`.
  Runs(const Instrument& instrument, const Config& config, Checkpoint& checkpoint,
       HeldMessages& held)
      : instrument_(instrument),
        config_(config),
        places_(checkpoint.places),
        progress_(checkpoint.progress),
        held_(held) {}

  /// Returns why it is passed over, if it is.
  std::optional<Incident> take(const Record& record, const RunMessage& message, bool restoring);
  /// Of the masks that are older than the bridge, which `is_past` says, only the last is set.
  void take(const Record& record, const VetoMaskMessage& message, bool is_past);
  /// Gives the open run the stops that are its own. Call it for each step, before `next_ns`.
  void match_stops();
  /// The time of the next order, or `kNeverNs`.
  int64_t next_ns() const;
  /// The time and the message of the start that has so many before it, if there is one.
  std::optional<std::pair<int64_t, Origin>> start_after(size_t earlier) const;
  /// Gives the next order at the next pulse.
  void pass(Yield& yield);
  /// Forgets the stops for which no start has come by this time.
  void expire_stops(int64_t horizon_ns, Yield& yield);

  size_t size() const { return starts_.size() + stops_.size() + masks_.size(); }
  void list(std::vector<HeldTime>& times) const;

 private:
  struct Start {
    Job job;
    std::string title;
    /// Empty unless it is not this instrument's name.
    std::string other_instrument;
    bool names_this = false;
    std::optional<int64_t> clock_lead_ns;
    uint32_t periods = 1;
  };
  struct Stop {
    Job job;
    /// Whether its time is by the pulses' clock.
    bool by_pulse_clock = false;
    bool aborts = false;
  };
  /// A time and a message.
  using Key = std::pair<int64_t, Origin>;

  /// A computer's time is taken for UTC, and this brings it to the pulses' clock.
  int64_t lead_ns() const { return instrument_.pulse_clock_lead.count(); }
  bool is_awaited(const Job& stop) const;
  /// Whether a start that is still to come has taken over the stop's id.
  bool is_a_successors(const Job& stop) const;
  /// Whether this very start has been ordered before. It is remembered if not.
  bool is_repeat(const Job& job);
  /// Drops the copies of a start that were written by then. One that is sent later is no repeat.
  void cancel(const Job& run, int64_t written_ns);
  /// Whether this start takes back the open run's abort, which has not yet been ordered.
  bool recovers(const Job& job) const;
  void start(Origin origin, const Start& start, Yield& yield);
  void set_mask(Yield& yield);
  void stop(Origin origin, int64_t time_ns, Yield& yield);
  void order(Command::Kind kind, Origin origin, int64_t time_ns, const std::string& title,
             Yield& yield);

  const Instrument& instrument_;
  const Config& config_;
  const std::vector<Place>& places_;
  Progress& progress_;
  HeldMessages& held_;
  /// By the time at which they start.
  std::map<Key, Start> starts_;
  /// By the time at which they were written.
  std::map<Key, Stop> stops_;
  std::map<Key, uint32_t> masks_;
};

}  // namespace halvard::kafka
