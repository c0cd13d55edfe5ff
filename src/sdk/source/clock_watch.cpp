#include "sdk/source/clock_watch.hpp"

#include <utility>

#include "runtime/durations.hpp"

namespace halvard::source {

ClockWatch::ClockWatch(Env& env, const std::vector<Address>& ingests) : env_(env) {
  for (const Address& address : ingests) peers_.push_back({address});
  asking_ = env_.after({}, [this] { ask_all(); });
}

void ClockWatch::take(const ToldTime& answer) {
  const AskTime now = question();
  // The machine has slept meanwhile.
  if (answer.question.clock != now.clock) return;
  const ClockMeeting meeting{now.clock, answer.clock, answer.question.steady_ns, now.steady_ns,
                             answer.steady_ns};
  add_meeting(meetings_, meeting);
}

ClockMeetings ClockWatch::take_news(const Known& then) {
  // Later ones may be closer bounds, or with further ingests, which outweighs a little drift.
  const bool were_nearer = !then.meetings.empty() &&
                           meetings_.back().asked_ns - then.at_ns >
                               then.at_ns - then.meetings.back().asked_ns + kLongestWait.count();
  const ClockMeetings& nearest = were_nearer ? then.meetings : meetings_;
  return std::exchange(told_, nearest) == nearest ? ClockMeetings() : nearest;
}

void ClockWatch::ask_all() {
  asking_ = env_.after(kNudgeInterval, [this] { ask_all(); });
  for (Peer& peer : peers_) {
    // The link may be dead, and only a new one would show that.
    if (peer.asked_at && env_.now() - *peer.asked_at > kLongestWait) peer.link.reset();
    if (!peer.link || !peer.asked_at) ask(peer);
  }
}

void ClockWatch::ask(Peer& peer) {
  if (!peer.link) {
    peer.link = env_.dial(peer.address);
    peer.link->on_close = [&peer](const std::string& /*reason*/) { peer.link.reset(); };
    peer.link_is_new = true;
    peer.link->on_message = [this, &peer](const Message& message) {
      peer.asked_at.reset();
      std::ignore = dispatch(message, [this](const ToldTime& answer) { take(answer); });
      // The first round trip includes making the link.
      if (std::exchange(peer.link_is_new, false)) ask(peer);
    };
  }
  peer.asked_at = env_.now();
  peer.link->send(question());
}

}  // namespace halvard::source
