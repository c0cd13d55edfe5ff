#include "ops/supervisor/reloading.hpp"

#include <fmt/format.h>

#include "base/error.hpp"
#include "cluster/access/host_record.hpp"
#include "cluster/healing/turns.hpp"
#include "cluster/placement/places.hpp"
#include "ops/supervisor/ask_each.hpp"
#include "ops/supervisor/host_drain.hpp"
#include "ops/supervisor/host_level.hpp"
#include "ops/supervisor/rollout.hpp"
#include "ops/supervisor/spreading.hpp"
#include "ops/supervisor/supervisor_order.hpp"
#include "storage/log/chain.hpp"

namespace halvard::cluster {
namespace {

/// A host that has just answered may then wait long for its disk. To give up on it would leave the
/// cluster half reloaded. The links of one that has died close by themselves.
constexpr Duration kBusyHostLimit = 900s;
constexpr uint32_t kBusyHostDials = 3;

class Reloader {
 public:
  Reloader(shell::RealEnv& env, const Reload& reload) : env_(env), reload_(reload) {}

  void take(const Turn& turn) {
    if (turn.empty()) return;
    // They may have been silent so far.
    require_level(env_, turn, kBusyHostLimit);
    order_hosts(env_, turn, {.kind = SupervisorOrder::Kind::kReload, .at = reload_.at}, insistence);
    for (const std::string& host : turn) {
      reload_.say(await_replacements(env_, host, insistence, [&](size_t left) {
        reload_.say(fmt::format("{}: {} processes left to replace\n", host, left));
      }));
    }
  }

  void take_those_that_answer(const Cluster& now, const Turn& turn) {
    Turn asked = turn;
    std::erase_if(asked, [&](const std::string& host) {
      if (!now.facility.is_replaced(host) || !ask_hosts(now, {host}).empty()) return false;
      reload_.say(host + " is away and replaced. It reads its file when it starts\n");
      return true;
    });
    HostRecords records;
    Turn unheard = asked;
    const Instant end = env_.now() + kHostPatience;
    for (uint32_t dial = 0; dial < kBusyHostDials && !unheard.empty() && env_.now() < end; ++dial) {
      records.merge(ask_hosts(now, unheard, end - env_.now()));
      std::erase_if(unheard, [&](const std::string& host) { return records.contains(host); });
    }
    Turn answering;
    for (const std::string& host : asked)
      (records.contains(host) ? answering : silent).push_back(host);
    take(answering);
    reloaded.insert(reloaded.end(), answering.begin(), answering.end());
  }

  const Insistence insistence{kBusyHostLimit, kBusyHostDials,
                              [this](const std::string& line) { reload_.say(line + "\n"); }};
  std::vector<std::string> reloaded;
  std::vector<std::string> silent;

 private:
  shell::RealEnv& env_;
  const Reload& reload_;
};

/// Whether a host has every process where the facility has it, if it has it at all. Nodes and what
/// follows them do not count, since any can stand in for another.
bool has_same_stand_ins(const Places& had, const Places& wanted) {
  return std::ranges::all_of(had, [&](const auto& item) {
    const auto& [key, hosts] = item;
    const bool counts =
        key.find('/') == std::string::npos || key.ends_with("/root") || key.ends_with("/ingest");
    if (!counts || !wanted.contains(key)) return true;
    // A new instrument may bring further gateways.
    if (key == "gateway") return std::ranges::mismatch(hosts, wanted.at(key)).in1 == hosts.end();
    return hosts == wanted.at(key);
  });
}

/// Nothing if processes move as each host takes its turn, as when hosts come or go, since then no
/// plan says who stands in for whom. The hosts of a table by role record only their disks' places.
std::optional<HostGroups> lasting_groups(const Cluster& cluster) {
  const Facility& facility = cluster.facility;
  if (facility.pool.size() <= log::kCopies) return std::nullopt;
  const Places wanted = places_of(facility);
  for (const auto& [host, record] : ask_hosts(cluster, facility.pool)) {
    if (!has_same_stand_ins(record.places, wanted)) return std::nullopt;
  }
  HostGroups groups = planned_groups(facility);
  shell::RealEnv env("survey", cluster.network());
  groups.merge(
      committing_groups(survey(env, cluster, facility.processes("log"), kHostAnswerLimit)));
  return groups;
}

}  // namespace

void reload_hosts(shell::RealEnv& env, const std::function<Cluster()>& load, const Reload& reload) {
  const Cluster cluster = load();
  require_level(env, cluster.facility.host_names());
  Reloader reloader(env, reload);
  // Its own host goes first, whose file then says which others there are now.
  if (!cluster.host.empty()) {
    if (!require_level(env, {cluster.host}, kHostPatience))
      throw Error("{}: it does not answer", supervisor_address(cluster.host));
    reloader.take({cluster.host});
    if (!reload.all) return;
    reloader.reloaded.push_back(cluster.host);
  }
  const Cluster now = load();
  std::vector<std::string> hosts = now.facility.host_names();
  std::erase(hosts, cluster.host);
  const std::optional<HostGroups> groups = lasting_groups(now);
  if (!groups) {
    for (const std::string& host : hosts) reloader.take_those_that_answer(now, {host});
  }
  for (std::set left(hosts.begin(), hosts.end()); groups && !left.empty();) {
    const Turn turn = next_turn(now.facility, *groups, left);
    for (const std::string& host : turn) left.erase(host);
    reloader.take_those_that_answer(now, turn);
  }
  // A new host may have had its turn before any host that could admit it.
  for (const auto& [host, record] : ask_hosts(now, reloader.reloaded, kHostPatience)) {
    if (record.guessed) reloader.take({host});
  }
  const auto [moved, differing] = spread_places(load(), reloader.reloaded);
  for (const std::string& host : moved)
    await_replacements(env, host, reloader.insistence, [](size_t) {});
  if (!reloader.silent.empty()) {
    throw Error(
        "these hosts do not answer, and were not reloaded: {}. Each reads its file when it starts",
        fmt::join(reloader.silent, ", "));
  }
  if (!differing.empty()) {
    throw Error(
        "these hosts do not take the others' places of the processes: {}. Give every host the "
        "same facility file, or see what their `halvard up` prints",
        fmt::join(differing, ", "));
  }
  part_etcd(env, cluster);
}

}  // namespace halvard::cluster
