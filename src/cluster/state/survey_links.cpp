#include "cluster/state/survey_links.hpp"

#include <utility>

#include "platform/connection.hpp"

namespace halvard::cluster {
namespace {

/// A link that has owed an answer for this long may be to a machine that has lost power.
constexpr Duration kLongestDebt = 5s;
/// Longer than the pause between a monitor's scrapes.
constexpr Duration kLongestIdleness = 300s;

}  // namespace

std::shared_ptr<SurveyLinks::Question> SurveyLinks::ask(const Address& address, Question question) {
  Peer& peer = peers_[address];
  std::erase_if(peer.questions, [](const auto& one) { return one.second.expired(); });
  if (!peer.link || (!peer.owed.empty() && env_.now() - peer.active > kLongestDebt)) dial(address);
  auto held = std::make_shared<Question>(std::move(question));
  peer.questions[++last_id_] = held;
  send(peer, last_id_);
  if (!sweep_.waiting()) sweep_ = env_.after(kLongestIdleness, [this] { close_idle(); });
  return held;
}

void SurveyLinks::dial(const Address& address) {
  Peer& peer = peers_.at(address);
  peer.link = env_.dial(address);
  peer.link->on_message = std::bind_front(&SurveyLinks::hear, this, address);
  peer.link->on_close = std::bind_front(&SurveyLinks::lose, this, address);
  peer.link->gather_sends();
  peer.has_answered = false;
  for (const uint64_t id : std::exchange(peer.owed, {})) send(peer, id);
}

void SurveyLinks::send(Peer& peer, uint64_t id) {
  const std::shared_ptr<Question> question = peer.questions[id].lock();
  if (!question) return;
  if (question->observation) {
    question->observation->id = id;
    peer.link->send(*question->observation);
  }
  peer.link->send(ReportRequest{});
  if (peer.owed.empty()) peer.active = env_.now();
  peer.owed.push_back(id);
}

void SurveyLinks::hear(const Address& address, const Message& message) {
  Peer& peer = peers_.at(address);
  peer.has_answered = true;
  peer.active = env_.now();
  end_silence(address);
  uint64_t id = peer.owed.empty() ? 0 : peer.owed.front();
  if (message.type == RelayedReport::kType) {
    id = decode<RelayedId>(message.body).value_or(RelayedId()).id;
  } else if (message.type == Report::kType && id != 0) {
    peer.owed.pop_front();
  }
  if (const auto question = peer.questions[id].lock()) question->on_answer(message);
}

void SurveyLinks::lose(const Address& address, const std::string& reason) {
  if (const Peer& peer = peers_.at(address); peer.has_answered && !peer.owed.empty())
    return dial(address);
  auto lost = peers_.extract(address);
  for (const uint64_t id : lost.mapped().owed) {
    if (const auto question = lost.mapped().questions[id].lock()) question->on_failure(reason);
  }
}

void SurveyLinks::close_idle() {
  std::erase_if(peers_, [this](const auto& one) {
    return env_.now() - one.second.active > kLongestIdleness;
  });
  if (!peers_.empty()) sweep_ = env_.after(kLongestIdleness, [this] { close_idle(); });
}

bool SurveyLinks::is_kept(const Address& address) const {
  const auto peer = peers_.find(address);
  return peer != peers_.end() && peer->second.has_answered;
}

bool SurveyLinks::awaits_machine(const Address& address) const {
  const auto peer = peers_.find(address);
  return peer != peers_.end() && shell::Connection::awaits_machine(*peer->second.link);
}

Duration SurveyLinks::note_silence(const Address& address, Duration waited) {
  return env_.now() - silent_since_.try_emplace(address, env_.now() - waited).first->second;
}

}  // namespace halvard::cluster
