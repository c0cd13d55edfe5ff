#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "runtime/env.hpp"
#include "runtime/patience.hpp"
#include "runtime/relapse.hpp"
#include "source/peak_patience.hpp"
#include "source/protocol.hpp"

namespace halvard::source {

/// A source's connection to whichever ingest serves it, with a second link kept warm. It decides
/// when to turn to another ingest. It has no timer while its user is not waiting for anything.
class Line {
 public:
  struct Events {
    /// What was sent before is void: start again with an `Open`.
    std::function<void()> on_turn;
    std::function<void(const Message&)> on_message;
  };

  /// Its home is `ingests[home % size]`. It starts there, and returns once that ingest is well
  /// again, so that faults do not herd all sources onto one.
  Line(Env& env, std::vector<Address> ingests, size_t home, Events events);

  template <class T>
  void send(const T& message) {
    if (active_) active_->send(message);
  }

  /// An answer is due, to a message of `bytes`. Does nothing if one is due already.
  /// `backlog_bytes` is all that the source has yet to get saved.
  void expect(size_t bytes, size_t backlog_bytes);
  /// The ingest did what was expected.
  void satisfied();
  /// The ingest answered in `round_trip` without touching the log.
  void observe(Duration round_trip);
  /// The ingest lost the stream. Starts again on the same link, after a pause if this recurs.
  void retry();

  Duration silence_limit() const { return silence_limit_; }
  std::string trouble() const { return trouble_; }
  uint64_t switches() const { return switches_; }

 private:
  const Address& ingest(size_t ahead) const { return ingests_[(turn_ + ahead) % ingests_.size()]; }
  bool at_home() const { return (turn_ - home_) % ingests_.size() == 0; }
  void connect();
  void warm_standby();
  void receive(const Message& message);
  void learn(PeakPatience& patience, Duration wait);
  void watch();
  /// Whether the ingest, though it answers, has achieved nothing for too long.
  bool stuck() const;
  Duration ping_gap() const;
  void arm(Duration delay);
  void look_home();
  void lose_patience(std::string why);
  void leave(std::string why);
  void turn_to(size_t turn);
  void pause_then(size_t repeats, std::function<void()> action);

  Env& env_;
  std::vector<Address> ingests_;
  size_t home_;
  size_t turn_;
  Events events_;
  std::unique_ptr<Link> active_;
  std::unique_ptr<Link> standby_;
  std::unique_ptr<Link> scout_;
  Duration home_delay_;

  /// For an ingest that says nothing, and for one that answers but achieves nothing.
  PeakPatience silence_;
  PeakPatience progress_;
  Patience move_cost_;
  /// All three as they were when the present wait began.
  Duration silence_limit_{};
  Duration progress_limit_{};
  Duration move_limit_{};
  std::optional<Instant> waiting_since_;
  std::optional<Instant> pinged_at_;
  Instant heard_at_;
  Instant log_moved_at_;
  /// When the wait began, or the ingest last told of a different trouble.
  Instant stepped_at_;
  Instant watch_due_;
  int heat_ = 0;
  Instant served_since_;
  Instant satisfied_at_;
  /// How often it has had nothing to wait for, since its last long wait.
  int rests_ = 0;
  Relapse relapse_;
  bool opening_ = true;
  bool held_ = false;
  /// Tries in a row that came to nothing.
  size_t failures_ = 0;
  /// How often the stream has been lost lately, besides the last time.
  size_t drops_ = 0;
  std::optional<Instant> dropped_at_;
  /// Ingests in a row that turned the source's credentials away.
  size_t refusals_ = 0;

  std::string trouble_;
  uint64_t switches_ = 0;
  Pending watching_;
  Pending pausing_;
  Pending warming_;
  Pending homing_;
};

}  // namespace halvard::source
