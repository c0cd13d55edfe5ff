#include "storage/pieces/callers.hpp"

#include <spdlog/spdlog.h>

#include "storage/pieces/links.hpp"
#include "storage/pieces/messages.hpp"

namespace halvard::pieces {
namespace {

constexpr size_t kMaxReads = 4096;

}  // namespace

void Callers::adopt(std::unique_ptr<Link> link, const Message& first) {
  const Id id = ++last_id_;
  link->gather_sends();
  link->on_close = [this, id](const std::string& /*reason*/) { callers_.erase(id); };
  link->on_message = [this, id](const Message& message) { receive(id, message); };
  link->send(Alive{});
  callers_[id].link = std::move(link);
  if (!tick_.waiting()) say_alive();
  receive(id, first);
}

Link* Callers::find(Id id) {
  const auto found = callers_.find(id);
  return found == callers_.end() ? nullptr : found->second.link.get();
}

bool Callers::keep(Id id, Pending read) {
  std::vector<Pending>& reads = callers_.at(id).reads;
  std::erase_if(reads, [](const Pending& earlier) { return !earlier.waiting(); });
  reads.push_back(std::move(read));
  return reads.size() <= kMaxReads;
}

void Callers::receive(Id id, const Message& message) {
  Link& link = *callers_.at(id).link;
  if (message.type == Greet::kType || handle_(id, link, message)) return;
  spdlog::warn("closing the link from {}: message {:#06x} is malformed, or not allowed",
               link.peer_name(), message.type);
  callers_.erase(id);
}

void Callers::say_alive() {
  for (auto& [id, caller] : callers_) {
    const uint64_t received = caller.link->received_bytes();
    if (std::exchange(caller.greeted_bytes, received) != received) caller.link->send(Alive{});
  }
  if (!callers_.empty()) tick_ = env_.after(Links::kAliveInterval, [this] { say_alive(); });
}

}  // namespace halvard::pieces
