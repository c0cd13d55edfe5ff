#include "storage/pieces/links.hpp"

#include <utility>

#include "runtime/back_off.hpp"
#include "storage/pieces/messages.hpp"

namespace halvard::pieces {

bool Links::up(const Address& host) const {
  const auto found = hosts_.find(host);
  return found == hosts_.end() || found->second.losses == 0;
}

size_t Links::backlog_bytes(const Address& host) const {
  const auto found = hosts_.find(host);
  return found == hosts_.end() || !found->second.link ? 0 : found->second.link->backlog_bytes();
}

void Links::send(const Address& host, Packet packet) {
  Host& found = find(host);
  if (found.losses > 0) return;
  found.link->send_packet(std::move(packet));
  if (!found.timer.waiting()) await_bytes(host, found);
}

Links::Host& Links::find(const Address& address) {
  const auto [place, is_new] = hosts_.try_emplace(address);
  if (is_new) connect(address, place->second);
  return place->second;
}

void Links::connect(const Address& address, Host& host) {
  host.link = env_.dial(address);
  host.link->gather_sends();
  host.link->on_close = [this, address, &host](const std::string&) { lose(address, host); };
  host.link->on_message = [this, address, &host](const Message& message) {
    host.timer.cancel();
    if (std::exchange(host.losses, 0) > 0) events_.on_change(address);
    if (message.type != Alive::kType && !events_.on_message(address, message)) lose(address, host);
  };
  host.link->send_packet(events_.greeting());
  await_bytes(address, host);
}

void Links::await_bytes(const Address& address, Host& host) {
  const auto judge = [this, address, &host, before = host.link->received_bytes()] {
    host.link->received_bytes() == before ? lose(address, host) : await_bytes(address, host);
  };
  // In two steps, so that a process that was paused itself first reads what has come.
  host.timer = env_.after(kSilenceLimit - kAliveInterval,
                          [this, &host, judge] { host.timer = env_.after(kAliveInterval, judge); });
}

void Links::lose(const Address& address, Host& host) {
  host.link.reset();
  host.timer = env_.after(doubled(kLeastPatience, host.losses, kAliveInterval),
                          [this, address, &host] { connect(address, host); });
  if (host.losses++ == 0) events_.on_change(address);
}

}  // namespace halvard::pieces
