#include "pipeline/retention/rule_watch.hpp"

#include <fmt/format.h>

namespace halvard::retention {
namespace {

/// So that it asks at most 50 questions a second, in a cluster of any size.
constexpr Duration kPaceForEachHost = 20ms;
constexpr int kRoundsThatARuleCounts = 5;

}  // namespace

RuleWatch::RuleWatch(Env& env, const std::string& instrument, std::string own_rule, Hosts hosts)
    : env_(env),
      question_(Packet::of(RuleRequest{instrument})),
      own_rule_(std::move(own_rule)),
      find_hosts_(std::move(hosts)),
      polls_(env, [this](const Address& from, const Message& message) {
        std::ignore = dispatch(message, [&](const RuleReply& reply) {
          heard_[from] = {reply.rule == own_rule_, env_.now()};
        });
      }) {
  take_round();
}

Duration RuleWatch::pace() const {
  return 1s + kPaceForEachHost * std::ssize(hosts_);
}

void RuleWatch::take_round() {
  hosts_ = find_hosts_();
  round_ = env_.after(pace(), [this] { take_round(); });
  for (const auto& [address, host] : hosts_) polls_.ask(address, question_);
  polls_.end_round();
}

std::vector<std::string> RuleWatch::hosts_that(bool agree) const {
  std::vector<std::string> found;
  for (const auto& [address, heard] : heard_) {
    if (heard.agrees == agree && hosts_.contains(address) &&
        env_.now() - heard.at <= kRoundsThatARuleCounts * pace()) {
      found.push_back(hosts_.at(address));
    }
  }
  return found;
}

bool RuleWatch::is_agreed() const {
  const size_t agreeing = hosts_that(/*agree=*/true).size();
  const bool all_have_had_time = env_.now() - began_ > pace();
  return agreeing == hosts_.size() ||
         (2 * agreeing > hosts_.size() && all_have_had_time && hosts_that(/*agree=*/false).empty());
}

// It is a part of its own, so that it does not hold up a change that goes from host to host.
void RuleWatch::add_to(Report& report) const {
  const std::vector<std::string> others = hosts_that(/*agree=*/false);
  if (others.empty()) return;
  const std::string problem = fmt::format(
      "Nothing expires, since its host has another `export` or rule of retention than {}. Give "
      "every host the same facility file, and run `halvard reload --all`.",
      fmt::join(others, ", "));
  report.parts.push_back({.name = "rule", .problems = {problem}});
}

}  // namespace halvard::retention
