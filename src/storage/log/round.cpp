#include "storage/log/round.hpp"

#include <algorithm>

#include "storage/log/peers.hpp"

namespace halvard::log {
namespace {

/// How long an entry waits for other streams' entries: one that a frame may need, and any other.
/// Both are far less than what sources and hedges allow for.
constexpr Duration kUrgentGathering = 1ms;
constexpr Duration kGathering = 3ms;

}  // namespace

Round::Seat::Seat(Round& round, std::function<void()> on_end)
    : round_(round), on_end_(std::move(on_end)) {
  round_.seats_.push_back(this);
}

void Round::Seat::join(bool urgent) {
  const Instant now = round_.env_.now();
  joined_at_ = now;
  if (!std::exchange(joined_, true) && !round_.expects_more(now)) return round_.end_within({}, now);
  round_.end_within(urgent ? kUrgentGathering : kGathering, now);
}

// A stream is expected if it has had entries lately, but not in this same pulse.
bool Round::expects_more(Instant now) const {
  return std::ranges::any_of(seats_, [now](const Seat* seat) {
    return !seat->joined_ && seat->joined_at_ > now - kRetryPause &&
           seat->joined_at_ < now - 2 * kGathering;
  });
}

void Round::end_within(Duration limit, Instant now) {
  if (ending_.waiting() && ends_at_ <= now + limit) return;
  ends_at_ = now + limit;
  ending_ = env_.after(limit, [this] { end(); });
}

void Round::end() {
  outgoing_.emplace();
  for (Seat* seat : seats_) {
    if (std::exchange(seat->joined_, false)) seat->on_end_();
  }
  for (const Outgoing& one : *outgoing_) one.peer->send(one.message);
  outgoing_.reset();
}

void Round::send(Peer& peer, Run run, size_t bytes) {
  if (!outgoing_) return peer.send(Append{{std::move(run)}});
  auto own = std::ranges::find(*outgoing_, &peer, &Outgoing::peer);
  if (own == outgoing_->end()) {
    own = outgoing_->insert(own, {&peer});
  } else if (own->bytes + bytes > kMessageBytes) {
    peer.send(std::exchange(*own, {&peer}).message);
  }
  own->message.runs.push_back(std::move(run));
  own->bytes += bytes;
}

}  // namespace halvard::log
