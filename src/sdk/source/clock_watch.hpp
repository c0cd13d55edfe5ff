#pragma once

#include <memory>
#include <vector>

#include "formats/source_messages.hpp"
#include "runtime/env.hpp"

namespace halvard::source {

/// Compares this machine's steady clock with every ingest's. Timing and sensors both do so, and
/// any ingest that both have met then relates their clocks. It has links of its own, so that no
/// batch is ahead of a question.
class ClockWatch {
 public:
  ClockWatch(Env& env, const std::vector<Address>& ingests);

  /// For asking over another link too.
  AskTime question() const { return {env_.clock(), env_.now().time_since_epoch().count()}; }
  void take(const ToldTime& answer);

  /// What is known as a batch is given.
  struct Known {
    ClockMeetings meetings;
    int64_t at_ns = 0;
  };

  Known known() const { return {meetings_, question().steady_ns}; }
  /// The meetings that are nearest in time to a batch, or none if the last call gave the same.
  ClockMeetings take_news(const Known& then);
  /// What was sent may not have been saved.
  void repeat_news() { told_.clear(); }

 private:
  struct Peer {
    Address address;
    std::unique_ptr<Link> link;
    /// When the question was asked that it has yet to answer.
    std::optional<Instant> asked_at;
    bool link_is_new = false;
  };

  void ask_all();
  void ask(Peer& peer);

  Env& env_;
  std::vector<Peer> peers_;
  ClockMeetings meetings_;
  ClockMeetings told_;
  Pending asking_;
};

}  // namespace halvard::source
