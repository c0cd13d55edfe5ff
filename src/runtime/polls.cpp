#include "runtime/polls.hpp"

namespace halvard {
namespace {

constexpr uint32_t kMostRoundsOwed = 4;

}  // namespace

void Polls::ask(const Address& address, const Packet& question) {
  Poll& poll = polls_[address];
  poll.asked = true;
  if (!poll.link) {
    poll.link = env_.dial(address);
    poll.link->on_close = [this, address](const std::string& /*reason*/) {
      polls_.extract(address);
    };
    poll.link->on_message = [this, address, &poll](const Message& answer) {
      poll.rounds_owed = 0;
      on_answer_(address, answer);
    };
  }
  if (poll.rounds_owed++ == 0) poll.link->send_packet(question);
}

void Polls::end_round() {
  std::erase_if(polls_, [](const auto& one) {
    return !one.second.asked || one.second.rounds_owed > kMostRoundsOwed;
  });
  for (auto& [address, poll] : polls_) poll.asked = false;
}

}  // namespace halvard
