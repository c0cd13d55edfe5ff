#include "ops/supervisor/host_turns.hpp"

#include <fmt/format.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <optional>
#include <ranges>

#include "base/error.hpp"
#include "cluster/healing/turns.hpp"
#include "cluster/placement/places.hpp"
#include "cluster/state/survey_links.hpp"
#include "ops/supervisor/archive_holders.hpp"
#include "ops/supervisor/ask_each.hpp"
#include "ops/supervisor/spawn.hpp"
#include "ops/supervisor/spreading.hpp"
#include "ops/supervisor/supervisor_order.hpp"

namespace halvard::cluster {
namespace {

constexpr Duration kTurnPoll = 250ms;
constexpr Duration kHostReplyLimit = 2s;
/// A host runs the installed program before it answers.
constexpr Duration kTryingLimit = 25s;
/// The command must give notice again within ten seconds.
constexpr Duration kHoldingsLimit = 6s;
/// A wait is not worth a line before this.
constexpr Duration kQuietWait = 5s;
/// A command may fail because the reboot has cut it off, so its host is given this long to go.
constexpr Duration kFailedCommandGrace = 10s;

using Programs = std::map<std::string, ProgramReport>;
using Reason = std::optional<std::string>;

std::vector<std::string> hosts_in(const Programs& programs) {
  const auto hosts = programs | std::views::keys;
  return {hosts.begin(), hosts.end()};
}

/// Holds the right to take hosts out of work, and waits for things.
class TurnTaker {
 public:
  TurnTaker(shell::RealEnv& env, const Cluster& cluster, const TurnOptions& options)
      : env_(env), cluster_(cluster), options_(options), notice_{.command = env.random() | 1} {
    for (const int signal : {SIGINT, SIGTERM})
      env.on_signal(signal, [flag = interrupted_] { *flag = true; });
    give_notice();
  }
  ~TurnTaker() {
    notice_.last = true;
    send_notice();
  }
  TurnTaker(const TurnTaker&) = delete;
  TurnTaker& operator=(const TurnTaker&) = delete;

  /// As of the last look at the status, since hosts may be replaced meanwhile.
  const Facility& facility() const { return cluster_.facility; }

  /// Healing leaves these alone until the next call, or for the limit at most.
  void give_leave(Turn hosts) {
    notice_.hosts = std::move(hosts);
    leave_end_ = env_.now() + options_.limit;
    give_notice();
  }

  void await(const std::function<Reason()>& why_not) {
    Instant quiet_until = env_.now() + kQuietWait;
    const Instant end = env_.now() + options_.limit;
    for (std::string said;; env_.run_for(kTurnPoll)) {
      const Reason reason = why_not();
      if (*interrupted_) throw Error("interrupted; the other hosts are left as they are");
      give_notice();
      if (!reason) return;
      if (env_.now() > end) {
        throw Error("gave up after {:.0f} s, and left the other hosts as they are. {}",
                    to_seconds(options_.limit), *reason);
      }
      if (env_.now() < quiet_until || std::exchange(said, *reason) == *reason) continue;
      options_.say("waiting: " + said);
      quiet_until = env_.now() + kQuietWait;
    }
  }

  /// Once the status is clean, takes the next turn's hosts out of those that are `left`.
  Turn await_turn(Programs& left, const std::string& last) {
    const Survey found = await_clean_status();
    if (left.empty()) return {};
    HostGroups groups = planned_groups(facility());
    groups.merge(committing_groups(found));
    groups.merge(ask_holding_groups(lookout_->env, facility(), kHoldingsLimit));
    give_notice();
    const auto hosts = left | std::views::keys;
    Turn turn = next_turn(facility(), groups, {hosts.begin(), hosts.end()}, last);
    for (const std::string& host : turn) left.erase(host);
    return turn;
  }

  /// Of all hosts but the drained or replaced ones that are off, if none objects.
  Programs try_programs() {
    Programs programs =
        ask_each<ProgramReport>(env_, hosts_in(ask_programs(env_, facility().host_names())),
                                ProgramRequest{.trying = true}, kTryingLimit);
    for (const std::string& host : facility().host_names()) {
      if (!programs.contains(host)) {
        if (std::ranges::count(facility().drained, host) == 0) throw_silent(host);
        options_.say(host +
                     " is off and has no work. It runs its installed program when it starts");
      } else if (const std::string& objection = programs.at(host).objection; !objection.empty()) {
        throw Error("no host was changed. {}: {}", host, objection);
      }
    }
    return programs;
  }

  [[noreturn]] static void throw_silent(const std::string& host) {
    throw Error(
        "`halvard up` on {} does not answer, or is of a release that needs every host to stop. See "
        "`halvard status`",
        host);
  }

 private:
  /// What surveys go by, for as long as no process moves.
  struct Lookout {
    explicit Lookout(const Cluster& cluster) : env("survey", cluster.network()) {}

    shell::RealEnv env;
    SurveyLinks links{env};
  };

  Survey await_clean_status() {
    Survey found;
    await([&] {
      const Cluster before = std::exchange(cluster_, load_cluster(cluster_.file));
      // Healing does not rewrite a facility file, so routes that go by one do not follow it.
      if (!lookout_ || places_of(before.facility) != places_of(facility()))
        lookout_.emplace(cluster_);
      const std::vector<Process> all = facility().processes();
      const Duration limit = 1s + all.size() * 500us;
      const Instant began = env_.now();
      found = survey(lookout_->env, cluster_, all, limit, &lookout_->links);
      Reason reason = why_unclean(facility(), found, options_.despite);
      if (!reason) return reason;
      // A survey costs every process a report.
      env_.run_for(std::min(4 * (env_.now() - began), 1 * kHostReplyLimit));
      return Reason(*reason + " (--despite passes a problem over)");
    });
    return found;
  }

  std::map<std::string, TurnReply> send_notice() {
    notice_.leave_ns = std::max(leave_end_ - env_.now(), Duration()).count();
    std::vector<std::string> hosts;
    for (const Process& member : facility().processes("etcd")) hosts.push_back(member.host);
    return ask_each<TurnReply>(env_, hosts, notice_, kHostReplyLimit);
  }

  void give_notice() {
    for (const auto& [host, reply] : send_notice()) {
      if (reply.taken)
        throw Error("another command is taking the hosts in turn, or was killed in the last 10 s");
    }
  }

  shell::RealEnv& env_;
  Cluster cluster_;
  const TurnOptions& options_;
  std::optional<Lookout> lookout_;
  TurnNotice notice_;
  Instant leave_end_ = env_.now();
  std::shared_ptr<bool> interrupted_ = std::make_shared<bool>(false);
};

/// Why not all of these have another `halvard up` than `before`.
Reason why_not_restarted(const Turn& turn, const Programs& before, const Programs& now) {
  for (const std::string& host : turn) {
    if (!now.contains(host)) return fmt::format("`halvard up` on {} does not answer.", host);
    if (now.at(host).start == before.at(host).start)
      return fmt::format("`halvard up` on {} has not started anew.", host);
  }
  return std::nullopt;
}

/// The shell's command for one host, which runs beside this one.
class RebootCommand {
 public:
  RebootCommand(std::string text, const std::string& host) {
    constexpr std::string_view kMark = "{host}";
    for (size_t at = text.find(kMark); at != std::string::npos; at = text.find(kMark, at + 1))
      text.replace(at, kMark.size(), host);
    pid_ = spawn("/bin/sh", {"-c", text}, {});
  }

  bool has_failed_long_ago(Instant now) {
    int status = 0;
    if (pid_ != 0 && ::waitpid(pid_, &status, WNOHANG) == pid_) {
      pid_ = 0;
      if (status != 0) failed_ = now;
    }
    return failed_ && now - *failed_ > kFailedCommandGrace;
  }

 private:
  int pid_ = 0;
  std::optional<Instant> failed_;
};

Insistence insistence_of(const TurnOptions& options) {
  return {.limit = std::max(options.limit, kHostPatience), .remind = options.say};
}

void reboot_turn(shell::RealEnv& env, TurnTaker& taker, const TurnOptions& options,
                 const Turn& turn, const std::string& command) {
  const Programs before = ask_programs(env, turn);
  for (const std::string& host : turn) {
    if (!before.contains(host)) TurnTaker::throw_silent(host);
  }
  taker.give_leave(turn);
  order_hosts(env, turn,
              {.kind = SupervisorOrder::Kind::kStandDown,
               .leaving = turn,
               .limit_ns = options.limit.count()},
              insistence_of(options));
  taker.await([&]() -> Reason {
    const Programs now = ask_programs(env, turn);
    const auto busy = std::ranges::find_if(now, [&](const auto& one) {
      return !one.second.stood_down && one.second.start == before.at(one.first).start;
    });
    return busy == now.end() ? Reason() : busy->first + " is handing its work over.";
  });
  options.say(fmt::format("{} {}", command.empty() ? "ready to be rebooted:" : "rebooting",
                          fmt::join(turn, ", ")));
  std::map<std::string, RebootCommand> commands;
  for (const std::string& host : turn) {
    if (!command.empty()) commands.try_emplace(host, command, host);
  }
  taker.await([&] {
    const Programs now = ask_programs(env, turn);
    for (auto& [host, running] : commands) {
      const bool stays = now.contains(host) && now.at(host).start == before.at(host).start;
      if (running.has_failed_long_ago(env.now()) && stays)
        throw Error("the command failed for {}, which goes back to work as it was", host);
    }
    return why_not_restarted(turn, before, now);
  });
  taker.give_leave({});
}

}  // namespace

Programs ask_programs(shell::RealEnv& env, const std::vector<std::string>& hosts) {
  return ask_each<ProgramReport>(env, hosts, ProgramRequest{},
                                 kHostReplyLimit + std::ssize(hosts) * 10ms);
}

void upgrade_hosts(shell::RealEnv& env, const Cluster& cluster, const TurnOptions& options) {
  TurnTaker taker(env, cluster, options);
  Programs left = taker.try_programs();
  std::erase_if(left, [](const auto& one) { return !one.second.outdated; });
  if (left.empty()) return options.say("Every host already runs its installed program.");
  for (const Programs before = left;;) {
    const Turn turn = taker.await_turn(left, {});
    if (turn.empty()) return;
    options.say(fmt::format("upgrading {}", fmt::join(turn, ", ")));
    order_hosts(env, turn, {SupervisorOrder::Kind::kUpgrade}, insistence_of(options));
    taker.await([&]() -> Reason {
      const Programs now = ask_programs(env, turn);
      if (Reason reason = why_not_restarted(turn, before, now)) return reason;
      const auto busy =
          std::ranges::find_if(now, [](const auto& one) { return one.second.outdated; });
      return busy == now.end() ? Reason() : busy->first + " is replacing its processes.";
    });
  }
}

void reboot_hosts(shell::RealEnv& env, const Cluster& cluster, const TurnOptions& options,
                  const std::string& command, const std::vector<std::string>& only) {
  for (const std::string& host : only) {
    if (std::ranges::count(cluster.facility.host_names(), host) == 0)
      throw Error("there is no host '{}'", host);
  }
  TurnTaker taker(env, cluster, options);
  Programs left = taker.try_programs();
  std::erase_if(left, [&](const auto& one) {
    return !only.empty() && std::ranges::count(only, one.first) == 0;
  });
  const auto require_dispensable = [&](const Turn& turn) {
    if (const Reason cause = why_indispensable(taker.facility(), turn))
      throw Error("{} cannot be rebooted with the beam on, since {}", turn.front(), *cause);
  };
  for (const std::string& host : hosts_in(left)) require_dispensable({host});
  for (;;) {
    // This command may well end with its own host.
    const Turn turn = taker.await_turn(left, cluster.host);
    if (turn.empty()) return;
    require_dispensable(turn);
    try {
      reboot_turn(env, taker, options, turn, command);
    } catch (const Error&) {
      ask_each<SupervisorReply>(env, turn, SupervisorOrder{SupervisorOrder::Kind::kResume},
                                kHostReplyLimit);
      throw;
    }
  }
}

Level common_level(const Facility& facility, const Programs& programs) {
  std::optional<Level> common;
  for (const std::string& host : facility.host_names()) {
    const auto found = programs.find(host);
    if (found == programs.end()) {
      if (std::ranges::count(facility.drained, host) == 0) TurnTaker::throw_silent(host);
      continue;
    }
    if (found->second.outdated) {
      throw Error("not every process on {} runs its installed program; run `halvard upgrade`",
                  host);
    }
    common = std::min(common.value_or(found->second.newest), found->second.newest);
  }
  return common.value_or(0);
}

void order_level(shell::RealEnv& env, const Cluster& cluster, const LevelRecord& order) {
  const TurnOptions options;
  const TurnTaker taker(env, cluster, options);
  const Programs programs = ask_programs(env, cluster.facility.host_names());
  if (common_level(cluster.facility, programs) < order.level)
    throw Error("a host's program has just changed, and has no level {}", order.level);
  const auto replies = ask_each<SupervisorReply>(
      env, hosts_in(programs),
      SupervisorOrder{.kind = SupervisorOrder::Kind::kRaiseLevel, .level = order}, kTryingLimit);
  // The others take it from any that has it.
  const auto saved = [](const auto& one) { return one.second.error.empty(); };
  if (std::ranges::any_of(replies, saved)) return;
  if (replies.empty()) throw Error("no host confirms the order; `halvard level` says if it holds");
  throw Error("{}: {}", replies.begin()->first, replies.begin()->second.error);
}

}  // namespace halvard::cluster
