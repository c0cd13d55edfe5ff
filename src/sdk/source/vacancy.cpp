#include "sdk/source/vacancy.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/access/cluster.hpp"
#include "model/instrument/joining.hpp"
#include "pipeline/ingest/orders/command_client.hpp"
#include "pipeline/ingest/timeline/timing_view.hpp"
#include "platform/real_env.hpp"

namespace halvard::source {
namespace {

/// A player that was killed leaves nothing to wait for, but one that has only just lost its ingest
/// is on its way to another. Any other source may have a backlog, however long it is away.
Duration time_until_gone(const std::optional<SourceHolder>& holder) {
  if (!holder) return {};
  if (!holder->plays || !holder->away_ns) return Duration::max();
  return std::max(ingest::kTimingSilence - Duration(*holder->away_ns), Duration{});
}

std::map<SourceIndex, CommandReply> ask_for_holders(const cluster::Cluster& cluster,
                                                    const Instrument& instrument,
                                                    const Vacancy::Wish& wish) {
  shell::RealEnv env("source", cluster.network());
  const auto client = make_command_client(env, ingest_addresses(instrument));
  const Instant give_up_at = env.now() + Source::Options().connect_limit;
  while (true) {
    std::map<SourceIndex, CommandReply> replies;
    std::vector<Pending> asking;
    for (const SourceIndex source : wish.sources) {
      asking.push_back(client->send(
          {.kind = Command::Kind::kAskForHolder,
           .at = wish.first_pulse,
           .name = instrument.sources[source].name,
           .wants_ticket = true},
          [&replies, source](CommandReply reply) { replies[source] = std::move(reply); }));
    }
    env.run_until([&] { return replies.size() == asking.size(); });
    const bool may_ask_again = env.now() < give_up_at;
    std::optional<Duration> wait;
    for (const auto& [source, reply] : replies) {
      if (!reply.error.empty() && !(reply.in_doubt && may_ask_again)) {
        throw Error("{} could not join: {}", instrument.stream_of(source), reply.error);
      }
      const Duration left = wish.displaces ? Duration{} : time_until_gone(reply.holder);
      if (reply.in_doubt || left > Duration{}) wait = std::max(wait.value_or(left), left);
    }
    if (!wait || wait == Duration::max() || !may_ask_again) return replies;
    env.run_for(*wait);
  }
}

}  // namespace

Vacancy::Vacancy(const cluster::Cluster& cluster, const Instrument& instrument, const Wish& wish) {
  std::vector<std::string> in_the_way;
  std::string no_start;
  std::pair<Era, Pulse> newest;
  for (const auto& [source, reply] : ask_for_holders(cluster, instrument, wish)) {
    // A stream that has yet to follow a restart of timing has told nothing of the new era.
    newest = std::max(newest, {reply.era, reply.at});
    untouched_ = newest.second;
    no_start += reply.no_start;
    if (wish.displaces) continue;
    replaced_[source] = reply.holder ? reply.holder->session : 0;
    if (time_until_gone(reply.holder) == Duration{}) continue;
    in_the_way.push_back(instrument.sources[source].name +
                         (reply.holder->away_ns ? " (away, but not signed off)" : ""));
  }
  if (!in_the_way.empty()) {
    throw Error(
        "{} has live sources, so nothing was played: {}. Let them sign off, use `halvard source "
        "close` on any that is dead, or add --displace to take their places",
        instrument.name, fmt::join(in_the_way, ", "));
  }
  if (wish.starts_run && !no_start.empty()) throw Error("cannot start a run: {}", no_start);
}

Source::Options Vacancy::for_joining(SourceIndex source, Source::Options options) const {
  options.resumes = false;
  options.plays = true;
  if (const auto found = replaced_.find(source); found != replaced_.end())
    options.only_replaces = found->second;
  return options;
}

}  // namespace halvard::source
