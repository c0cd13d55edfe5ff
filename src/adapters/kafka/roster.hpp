#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "adapters/kafka/config.hpp"
#include "adapters/kafka/namesakes.hpp"
#include "adapters/kafka/yield.hpp"

namespace halvard::kafka {

/// Whose message a part of a pulse is from.
struct Stamp {
  /// Null if there are too many producers to follow.
  Producers::value_type* producer = nullptr;
  int64_t id = 0;
  int64_t time_ns = 0;
  /// The earliest of its message's pulses, by which the whole message is judged.
  int64_t first_ns = 0;
  bool is_first = true;
};

/// What only the running bridge knows, once a step has been read.
struct Reckoning {
  /// The bridge's clock, as of before it asked for the partitions' ends.
  int64_t now_ns = 0;
  /// How far the messages would let pulses be numbered.
  int64_t horizon_ns = 0;
  /// The latest time that a pulse can have had.
  int64_t credible_ns = kNeverNs;
  /// Whether all that may be read has been, so that a silence is the producers' own.
  bool is_caught_up = false;
  /// Whether no more messages can be held for the sake of missing ones.
  bool is_full = false;
  /// The sources whose silent producers an operator has given up.
  std::vector<std::string> closed_sources;
  /// A producer that has come so far may only seem silent, since the bridge reads no further.
  int64_t unread_from_ns = kNeverNs;
};

struct Review {
  /// Later pulses cannot be numbered, since their charges and vetoes may be still to come.
  int64_t timed_ns = kNeverNs;
  bool is_all_given_up = false;
  std::vector<Incident> incidents;
};

/// Follows the producers, and so decides how far each source's pulses may be closed and which of
/// them are not live. Only messages make a pulse live. A clock can only give a producer up.
class Roster {
 public:
  /// It keeps its state in `checkpoint`.
  Roster(const Instrument& instrument, const Config& config, Checkpoint& checkpoint);

  /// The producer of a message. With `is_new`, an unknown one is learnt.
  Producers::value_type* find(ProducerKey key, size_t place, bool is_new);
  /// The part has been read from this place.
  void note(const Stamp& stamp, size_t place);
  /// The producer has sent something for this source.
  void learn(const Stamp& stamp, SourceIndex source) const;
  /// Watches for names that are shared.
  void compare(const Stamp& stamp, size_t place, std::span<const uint8_t> message);
  /// Those that no step has had to `tell_apart` yet.
  const SharedNames& shared() const { return namesakes_.found(); }
  /// By their partitions if they have their own, and else by ignoring their ids. Their held
  /// messages must then be found again. Returns what to report.
  Incident tell_apart(const ProducerKey& key, bool shares_a_partition);

  /// The part is about to be saved, unless this says otherwise.
  Tally::Verdict admit(const Stamp& stamp);
  void end_step();
  /// The message is given up for its time. Returns whether it repeats one that was.
  static bool note_dropped(const Stamp& stamp);
  /// The message counts as come, but some of its events have no pulse.
  void spoil(const Stamp& stamp);
  /// Whether the message was put off, and has not been admitted since.
  bool is_put_off(const Stamp& stamp) const;

  /// Call it between steps, with the parts that have not been admitted, in order of time. The next
  /// step closes what this allows.
  Review review(const Reckoning& reckoning, const std::vector<Stamp>& held);

 private:
  using Entry = Producers::value_type;
  /// A producer, counting its held messages too.
  struct Outlook {
    Entry* entry = nullptr;
    Tally tally;
    const ListedProducer* listed = nullptr;
    bool holds = false;
    /// The sources that wait for it.
    std::vector<SourceIndex> sources;
  };

  Tally::Terms terms_of(const ProducerKey& key) const;
  /// The producer of ev44s with the name of this one of pu00s, or null.
  Entry* events_beside(const ProducerKey& key);
  void expect_producers();
  std::vector<Outlook> look_ahead(const Reckoning& reckoning, const std::vector<Stamp>& held);
  bool feeds(const Outlook& outlook, const SourceSpec& source) const;
  void assign_sources(std::vector<Outlook>& outlooks);
  /// Marks the holes that are final once pulses are numbered up to this time.
  std::vector<Hole> settle(const Outlook& outlook, Tally& tally, int64_t numbered_ns);
  void report_holes(const Outlook& outlook, Review& review);
  void note_progress(const Outlook& outlook, const Reckoning& reckoning);
  /// Why it is to be given up, if it is.
  std::optional<std::string> overdue(const Outlook& outlook, const Reckoning& reckoning) const;
  void follow(const Outlook& outlook, const Reckoning& reckoning, Review& review);
  bool has_successor(const Outlook& outlook, const std::vector<Outlook>& outlooks) const;
  void make_room(const std::vector<Outlook>& outlooks);
  void lose_events(const ProducerState& producer, TimeRange times);
  void lose(const Outlook& outlook, TimeRange times);
  Incident incident(const ProducerKey& key, std::string kind, const std::string& what,
                    int64_t time_ns) const;

  const Instrument& instrument_;
  const Config& config_;
  const std::vector<Place>& places_;
  Progress& progress_;
  Producers& producers_ = progress_.producers;
  Namesakes namesakes_{config_.disorder.count()};
};

}  // namespace halvard::kafka
