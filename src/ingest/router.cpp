#include "ingest/router.hpp"
#include "runtime/back_off.hpp"

#include <algorithm>
#include <utility>

namespace halvard::ingest {
namespace {

constexpr unsigned kMostDoublings = 4;
constexpr Duration kMostPatience = 1s;
/// An ingest that has accepted an order gets this many times as long to save it.
constexpr int kAcceptedFactor = 8;
/// A link with this much unsent is to an ingest that is not listening.
constexpr size_t kMaxForwardBacklog = size_t{16} << 20;

}  // namespace

Router::Errand::Errand(Router& router, Order order, std::function<void(CommandReply)> done)
    : router_(router), order_(std::move(order)), done_(std::move(done)) {
  attempt();
}

Router::Errand::~Errand() {
  router_.asking_.erase(ticket_);
}

Duration Router::Errand::patience() const {
  return doubled(router_.patience_.value(), std::min(attempts_, kMostDoublings), kMostPatience);
}

void Router::Errand::attempt() {
  if (router_.streams_[order_.stream]->held() || router_.peers_.empty()) return submit();
  ticket_ = ++router_.last_ticket_;
  router_.asking_[ticket_] = this;
  asked_ = {router_.peers_.begin(), router_.peers_.end()};
  asked_at_ = router_.env_.now();
  const Packet packet = Packet::of(Forward{ticket_, order_});
  for (const Address& peer : asked_) {
    Link& link = router_.link_to(peer);
    if (link.backlog_bytes() < kMaxForwardBacklog) link.send_packet(packet);
  }
  const Instant due = asked_at_ + patience();
  pending_ = router_.env_.after(patience(), [this, due] {
    // After a pause of its own, an ingest knows nothing about the others.
    return router_.env_.now() - due > patience() ? again() : submit();
  });
}

void Router::Errand::submit() {
  router_.asking_.erase(std::exchange(ticket_, 0));
  Stream& stream = *router_.streams_[order_.stream];
  if (stream.congested()) return again();
  pending_ = stream.submit(order_, [this](std::optional<CommandReply> reply) {
    return reply ? finish(std::move(*reply)) : again();
  });
}

void Router::Errand::again() {
  router_.asking_.erase(std::exchange(ticket_, 0));
  // At random, so that two ingests which took the stream from each other do not do so again.
  const auto most = static_cast<uint64_t>(patience().count() / 4);
  const Duration pause(attempts_ == 0 ? 0 : router_.env_.random() % most);
  ++attempts_;
  pending_ = router_.env_.after(pause, [this] { attempt(); });
}

void Router::Errand::accepted() {
  router_.patience_.observe(router_.env_.now() - asked_at_);
  pending_ = router_.env_.after(patience() * kAcceptedFactor, [this] { again(); });
}

void Router::Errand::answered(const Address& peer, std::optional<CommandReply> reply) {
  if (reply) return finish(std::move(*reply));
  if (asked_.erase(peer) > 0 && asked_.empty()) submit();
}

void Router::Errand::finish(CommandReply reply) {
  router_.asking_.erase(std::exchange(ticket_, 0));
  pending_.cancel();
  std::exchange(done_, {})(std::move(reply));
}

Router::Errand* Router::find(uint64_t ticket) const {
  const auto found = asking_.find(ticket);
  return found == asking_.end() ? nullptr : found->second;
}

Link& Router::link_to(const Address& peer) {
  std::unique_ptr<Link>& link = links_[peer];
  if (link) return *link;
  link = env_.dial(peer);
  link->on_message = [this, peer](const Message& message) {
    (void)dispatch(
        message,
        [&](const Accepted& accepted) {
          if (Errand* errand = find(accepted.ticket)) errand->accepted();
        },
        [&](const Forwarded& answer) {
          if (Errand* errand = find(answer.ticket)) errand->answered(peer, answer.reply);
        });
  };
  link->on_close = [this, peer](const std::string&) {
    const std::unique_ptr<Link> closed = std::move(links_[peer]);
    for (const auto& asking : std::map(asking_)) {
      if (Errand* errand = find(asking.first)) errand->answered(peer, std::nullopt);
    }
  };
  return *link;
}

}  // namespace halvard::ingest
