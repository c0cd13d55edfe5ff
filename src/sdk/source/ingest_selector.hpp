#pragma once

#include <array>
#include <functional>
#include <list>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "runtime/durations.hpp"
#include "runtime/patience.hpp"
#include "runtime/time_limit.hpp"
#include "sdk/source/ingest_link.hpp"

namespace halvard::source {

/// A source's connection to whichever ingest serves it, with links to standbys kept warm.
///
/// A move costs a takeover, so what is duplicated when an answer is late is a ping: each of those
/// ingests is asked to reach the log. The source moves to the first standby that does so much
/// better. In an overload, or while the log is slow or away, none does. There is no timer while no
/// answer is due.
class IngestSelector {
 public:
  struct Events {
    /// What was sent before is void: start again with an `Open`.
    std::function<void()> on_turn;
    std::function<void(const Message&)> on_message;
    /// Whether to keep trying although every ingest refuses the link.
    std::function<bool()> outlasts_refusal;
  };

  /// It starts with `ingests[first % size]`.
  IngestSelector(Env& env, std::string source, std::vector<Address> ingests, size_t first,
                 Events events);

  template <class T>
  void send(const T& message) {
    if (active_.link) active_.link->send(message);
  }

  /// An answer is due, with `bytes` on their way. Does nothing if one is due already.
  void expect(size_t bytes);
  /// The ingest did what was expected. If that was to save a parcel, `took` is how long it took.
  void satisfied(std::optional<Duration> took = {});
  /// The ingest lost the stream. Starts again on the same link, after a pause if this recurs.
  void retry();

  /// It stands until the ingest next does what was expected.
  void note_trouble(std::string trouble) { trouble_ = std::move(trouble); }

  /// It stays with a silent ingest for longer than this.
  Duration least_stay() const { return usual_.value() + kLeastWait; }
  std::string trouble() const { return trouble_; }
  uint64_t switches() const { return switches_; }

 private:
  /// With two, one is still quick if the active ingest fails while another's host is slow.
  static constexpr size_t kStandbys = 2;
  /// A standby must be better so many times, since once may be chance.
  static constexpr size_t kProofs = 3;

  struct Standby : IngestLink {
    /// What it has shown in the present wait.
    struct Showing {
      Instant answered_at;
      /// Of its round trips.
      Duration quickest{};
      /// How many pings it has answered since the active ingest last did.
      size_t lead = 0;
    };

    std::optional<Showing> showing;
    /// Its round trips at the last comparisons.
    std::array<Duration, kProofs> compared{};
    /// By how many the comparisons that it won outnumber the others.
    size_t wins = 0;
  };
  /// One stretch of waiting for the active ingest.
  struct Wait {
    Instant since;
    /// What the bytes on their way add to each limit.
    Duration allowance{};
    /// When the ingest last said anything.
    Instant heard_at;
    /// Until then, no other ingest would have done better. What it says of its own tries is no
    /// excuse, since it may try for ever.
    Instant excused_at;
    /// Whether it has answered a ping.
    bool reached_log = false;
    /// The ingest has held a parcel back on purpose.
    bool held = false;
  };
  /// Counts events that each come within `kLongestWait` of the one before.
  struct Run {
    size_t count = 0;
    Instant last_at;

    size_t at(Instant now) const { return now - last_at < kLongestWait ? count : 0; }
    void add(Instant now) { *this = {at(now) + 1, now}; }
  };

  const Address& active_address() const { return ingests_[active_.index]; }
  void connect();
  void keep_standbys();
  void add_standby();
  void receive(const Message& message);
  void on_close(const std::string& reason);
  void ping_all();
  void watch();
  void compare();
  void on_answer(Standby& standby);
  void leave_for(const Standby& standby, std::string why);
  void leave(std::string why);
  void pause_then(size_t repeats, std::function<void()> action);

  Env& env_;
  std::string source_;
  std::vector<Address> ingests_;
  Events events_;
  IngestLink active_;
  /// The first is the next to be tried.
  std::list<Standby> standbys_;
  /// The ingests become standbys in turn, from this one on.
  size_t next_;
  Patience usual_{kLeastWait, kLongestWait};
  /// For an ingest that reaches the log to do what is expected.
  TimeLimit saving_limit_{kLongestWait};
  std::optional<Wait> wait_;
  Instant compared_at_;
  Run moves_;
  Run drops_;
  /// Ingests in a row that were left without an answer, and that turned the credentials away.
  size_t failures_ = 0;
  size_t refusals_ = 0;

  std::string trouble_;
  uint64_t switches_ = 0;
  /// For the next ping while it waits, or for the end of a pause.
  Pending timer_;
};

}  // namespace halvard::source
