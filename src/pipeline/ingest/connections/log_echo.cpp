#include "pipeline/ingest/connections/log_echo.hpp"

#include "storage/log/placement.hpp"

namespace halvard::ingest {
namespace {

/// The oldest is forgotten when there are more.
constexpr size_t kMaxQuestions = 1024;

}  // namespace

LogEcho::LogEcho(Env& env, const log::Roster& roster, const std::string& stream)
    : stream_(stream),
      links_(env, {.on_message = [this](const Address& node, const Message& message) {
               return receive(node, message);
             }}) {
  follow(roster);
}

void LogEcho::follow(const log::Roster& roster) {
  nodes_ = log::preferred_nodes(roster, stream_);
  rule_ = log::rack_rule(roster);
  // The stream's own nodes, and a spare that could stand in for any one of them.
  const size_t spares = rule_.goes_by_racks() ? log::kCopies : 1;
  nodes_.resize(std::min(nodes_.size(), log::kCopies + spares));
  for (const Address& node : nodes_) {
    sites_[node] = log::site_of(roster, node);
    links_.dial(node);
  }
}

void LogEcho::ask(std::function<void()> done) {
  if (questions_.size() >= kMaxQuestions) questions_.erase(questions_.begin());
  questions_[++last_number_] = {std::move(done)};
  for (const Address& node : nodes_) links_.send(node, Packet::of(pieces::Echo{last_number_}));
}

bool LogEcho::receive(const Address& node, const Message& message) {
  return dispatch(message, [&](const pieces::Echo& echo) {
    const auto found = questions_.find(echo.sequence);
    if (found == questions_.end()) return;
    found->second.answers.push_back(sites_[node]);
    if (!rule_.is_enough(found->second.answers)) return;
    questions_.extract(found).mapped().done();
  });
}

}  // namespace halvard::ingest
