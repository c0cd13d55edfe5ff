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
  if (add_meeting(meetings_, meeting)) has_news_ = true;
}

ClockMeetings ClockWatch::take_news() {
  return std::exchange(has_news_, false) ? meetings_ : ClockMeetings();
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
