#include "pipeline/ingest/stream/writer_finder.hpp"

#include <algorithm>
#include <utility>

#include "pipeline/ingest/orders/command_client.hpp"
#include "runtime/back_off.hpp"

namespace halvard::ingest {
namespace {

constexpr unsigned kMostDoublings = 4;
constexpr Duration kMostPatience = 1s;
/// An ingest that has accepted an order gets this many times as long to save it.
constexpr int kAcceptedFactor = 8;
/// A link with this much unsent is to an ingest that is not listening.
constexpr size_t kMaxForwardBacklog = size_t{16} << 20;

}  // namespace

WriterFinder::Errand::Errand(WriterFinder& writer_finder, WriterTask order,
                             std::function<void(CommandReply)> done)
    : writer_finder_(writer_finder), order_(std::move(order)), done_(std::move(done)) {
  attempt();
}

WriterFinder::Errand::~Errand() {
  writer_finder_.asking_.erase(ticket_);
}

Duration WriterFinder::Errand::patience() const {
  return doubled(writer_finder_.patience_.value(), std::min(attempts_, kMostDoublings),
                 kMostPatience);
}

void WriterFinder::Errand::attempt() {
  if (writer_finder_.streams_[order_.stream]->held() || writer_finder_.peers_.empty())
    return submit();
  ticket_ = ++writer_finder_.last_ticket_;
  writer_finder_.asking_[ticket_] = this;
  asked_ = {writer_finder_.peers_.begin(), writer_finder_.peers_.end()};
  asked_at_ = writer_finder_.env_.now();
  const Packet packet = Packet::of(Forward{ticket_, order_});
  for (const Address& peer : asked_) {
    Link& link = writer_finder_.link_to(peer);
    if (link.backlog_bytes() < kMaxForwardBacklog) link.send_packet(packet);
  }
  const Duration wait = patience() + carrying_time(order_.command);
  pending_ = writer_finder_.env_.after(wait, [this, due = asked_at_ + wait] {
    // After a pause of its own, an ingest knows nothing about the others.
    return writer_finder_.env_.now() - due > patience() ? again() : submit();
  });
}

void WriterFinder::Errand::submit() {
  writer_finder_.asking_.erase(std::exchange(ticket_, 0));
  Stream& stream = *writer_finder_.streams_[order_.stream];
  if (stream.congested()) return again();
  pending_ = stream.submit(order_, [this](std::optional<CommandReply> reply) {
    return reply ? finish(std::move(*reply)) : again();
  });
}

void WriterFinder::Errand::again() {
  writer_finder_.asking_.erase(std::exchange(ticket_, 0));
  // At random, so that two ingests which took the stream from each other do not do so again.
  const auto most = static_cast<uint64_t>(patience().count() / 4);
  const Duration pause(attempts_ == 0 ? 0 : writer_finder_.env_.random() % most);
  ++attempts_;
  pending_ = writer_finder_.env_.after(pause, [this] { attempt(); });
}

void WriterFinder::Errand::accepted() {
  writer_finder_.patience_.observe(writer_finder_.env_.now() - asked_at_);
  pending_ = writer_finder_.env_.after(patience() * kAcceptedFactor + carrying_time(order_.command),
                                       [this] { again(); });
}

void WriterFinder::Errand::answered(const Address& peer, std::optional<CommandReply> reply) {
  if (reply) return finish(std::move(*reply));
  if (asked_.erase(peer) > 0 && asked_.empty()) submit();
}

void WriterFinder::Errand::finish(CommandReply reply) {
  writer_finder_.asking_.erase(std::exchange(ticket_, 0));
  pending_.cancel();
  std::exchange(done_, {})(std::move(reply));
}

WriterFinder::Errand* WriterFinder::find(uint64_t ticket) const {
  const auto found = asking_.find(ticket);
  return found == asking_.end() ? nullptr : found->second;
}

Link& WriterFinder::link_to(const Address& peer) {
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
