#include "ops/supervisor/sign_offs.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/error.hpp"
#include "ops/supervisor/ask_each.hpp"
#include "ops/supervisor/host_level.hpp"
#include "ops/supervisor/stored_sources.hpp"
#include "storage/log/chain.hpp"

namespace halvard::cluster {
namespace {

constexpr Duration kSignOffPause = 500ms;

/// What the logs of some hosts show together. It is both the question and the answer.
struct HostsSources {
  static constexpr MessageType kType = 0x0651;
  std::vector<std::string> hosts;
  StoredSources sources;
  MSGPACK_DEFINE(hosts, sources)
};

/// What the hosts that have been heard hold.
class SignOffs {
 public:
  explicit SignOffs(const Facility& facility) {
    for (const Process& log : facility.processes("log")) ++unheard_[log.host];
    are_copies_apart_ = unheard_.size() >= log::kCopies;
  }

  void take(const HostsSources& told) {
    for (const std::string& host : told.hosts) {
      if (unheard_.erase(host) > 0) heard_.push_back(host);
    }
    for (const auto& [name, source] : told.sources) {
      if (source.supersedes(newest_[name])) newest_[name] = source;
    }
  }

  HostsSources told() const { return {heard_, newest_}; }

  /// A saved entry is on two log nodes, which need not be its stream's first ones. So whatever one
  /// node holds, or one host if copies are on different ones, another has shown.
  bool are_known() const {
    return are_of_this_protocol() || unheard_.empty() ||
           (unheard_.size() == 1 && (are_copies_apart_ || unheard_.begin()->second == 1));
  }

  std::vector<std::string> unheard() const {
    const auto hosts = unheard_ | std::views::keys;
    return {hosts.begin(), hosts.end()};
  }

  /// The sources that have not signed off.
  std::vector<std::string> missing() const {
    std::vector<std::string> names;
    if (are_of_this_protocol()) return names;
    for (const auto& [name, source] : newest_) {
      if (!source.holds_nothing) names.push_back(name);
    }
    return names;
  }

  void require_all() const {
    const std::vector<std::string> names = missing();
    if (names.empty()) return;
    throw Error(
        "nothing was changed, since the log shows no sign-off of these sources of an earlier "
        "release: {}. This release cannot save what they may hold. Start that release again, sign "
        "them off, and then upgrade. If their programs have ended, give --sources-ended instead",
        fmt::join(names, ", "));
  }

 private:
  bool are_of_this_protocol() const {
    return std::ranges::any_of(newest_ | std::views::values, &StoredSource::is_dated);
  }

  /// By host, its number of log nodes.
  std::map<std::string, size_t> unheard_;
  std::vector<std::string> heard_;
  bool are_copies_apart_ = false;
  StoredSources newest_;
};

/// Then that host has seen the sign-offs, or was given the operator's word.
bool has_any_been_upgraded(shell::RealEnv& env, const Cluster& cluster) {
  const std::vector<std::string> hosts = few_other_hosts(cluster);
  require_level(env, hosts, kHostAnswerLimit);
  const auto records = ask_each<HostRecord>(env, hosts, HostRecordRequest{}, kHostAnswerLimit);
  return std::ranges::any_of(records | std::views::values, [&](const HostRecord& record) {
    return !record.guessed && record.level.level >= program_levels().oldest &&
           (cluster.identity == 0 || record.cluster == cluster.identity);
  });
}

}  // namespace

void await_sign_offs(const Cluster& cluster) {
  SignOffs sign_offs(cluster.facility);
  sign_offs.take({{cluster.host}, stored_sources(cluster)});
  if (cluster.facility.host_names().size() == 1) return sign_offs.require_all();

  const auto problem = [&] {
    return fmt::format(
        "It changes nothing until the logs show that the earlier release's sources have signed "
        "off. Start `halvard up` on {}, or give --sources-ended if those programs have ended.",
        fmt::join(sign_offs.unheard(), ", "));
  };
  shell::RealEnv env(supervisor_address(cluster.host), cluster.network());
  env.answer(HostsSources::kType, [&](const Message& message) {
    (void)dispatch(message, [&](const HostsSources& told) { sign_offs.take(told); });
    return Packet::of(sign_offs.told());
  });
  env.answer_reports([&] {
    return Report{.problems = {problem()},
                  .metrics = {{kWorkingLevelMetric, program_levels().oldest}}};
  });
  for (std::string said; !has_any_been_upgraded(env, cluster); env.run_for(kSignOffPause)) {
    const auto answers =
        ask_each<HostsSources>(env, sign_offs.unheard(), sign_offs.told(), kHostAnswerLimit);
    for (const HostsSources& told : answers | std::views::values) sign_offs.take(told);
    if (sign_offs.are_known()) {
      // Those that still wait could not ask this host once it has ended.
      if (!sign_offs.missing().empty())
        ask_each<HostsSources>(env, other_hosts(cluster), sign_offs.told(), kHostAnswerLimit);
      return sign_offs.require_all();
    }
    if (std::exchange(said, problem()) != problem()) spdlog::info("{}", said);
  }
}

}  // namespace halvard::cluster
