#include "pipeline/root/bins_sender.hpp"

namespace halvard::root {

void BinsSender::add_gateway(std::unique_ptr<Link> link) {
  if (gateways_.size() >= kMaxGateways) gateways_.erase(gateways_.begin());
  const uint64_t id = next_gateway_++;
  link->on_message = [this, id](const Message& /*unexpected*/) { gateways_.erase(id); };
  link->on_close = [this, id](const std::string& /*reason*/) { gateways_.erase(id); };
  link->gather_sends();
  gateways_[id] = std::move(link);
}

void BinsSender::send(EarlyBins bins) {
  if (gateways_.empty()) return;
  unsent_.push_back(std::move(bins));
  if (!flushing_.waiting()) flushing_ = env_.after({}, [this] { flush(); });
}

void BinsSender::flush() {
  for (const EarlyBins& bins : std::exchange(unsent_, {})) {
    const Packet packet = Packet::of(bins);
    for (const auto& [id, link] : gateways_) {
      if (link->backlog_bytes() < kMaxUntakenBytes) link->send_packet(packet);
    }
  }
}

}  // namespace halvard::root
