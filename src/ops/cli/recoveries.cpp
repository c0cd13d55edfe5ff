#include "ops/cli/recoveries.hpp"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/error.hpp"
#include "cluster/access/host_record.hpp"
#include "ops/cli/user_name.hpp"
#include "storage/log/chain_editor.hpp"
#include "storage/log/recovery_orders.hpp"

namespace halvard::cli {
namespace {

constexpr Duration kEtcdLimit = 10s;
/// A recovery that needs no order ends well within this.
constexpr Duration kStuckAfter = 5s;
constexpr Duration kHostPatience = 10s;
constexpr Duration kRecoveryLimit = 30s;
constexpr Duration kReadChainsEvery = 250ms;

std::optional<std::vector<MetaValue>> list_chains(shell::RealEnv& env, const std::string& prefix,
                                                  decltype(&MetaStore::list) list) {
  std::optional<std::vector<MetaValue>> values;
  const Pending call =
      (env.meta().*list)(log::chain_key(prefix), [&](auto found) { values = std::move(found); });
  env.run_until([&] { return !call.waiting(); }, kEtcdLimit);
  return values;
}

log::Chain chain_in(const MetaValue& value) {
  const std::optional<log::View> view = log::load_view(value.value);
  if (!view) throw Error("{} in etcd is damaged, or comes from a newer version", value.key);
  return view->chain;
}

}  // namespace

std::vector<log::Chain> read_chains(shell::RealEnv& env) {
  const std::optional<std::vector<MetaValue>> values = list_chains(env, "", &MetaStore::list);
  if (!values) throw Error("etcd does not answer");
  std::vector<log::Chain> chains;
  std::ranges::transform(*values, std::back_inserter(chains), chain_in);
  return chains;
}

bool record_order(shell::RealEnv& env, const log::Chain& chain, const log::RecoveryOrder& order) {
  if (log::Chain trial = chain; !log::give_up_node(trial, order)) return false;
  log::ChainEditor editor(env, chain.stream);
  bool changed = false;
  editor.edit(
      [&](log::Chain& now) {
        return now.open_epoch() == chain.open_epoch() && log::give_up_node(now, order);
      },
      [&](bool made) { changed = made; });
  if (!env.run_until([&] { return !editor.busy(); }, kEtcdLimit)) {
    throw Error("the order for {} may not be recorded: {}", chain.stream, editor.trouble());
  }
  return changed;
}

StuckRecoveries::StuckRecoveries(shell::RealEnv& env, const cluster::Cluster& cluster,
                                 const std::string& instrument)
    : env_(env),
      cluster_(cluster),
      known_logs_(cluster.facility.addresses("log")),
      prefix_(instrument + "/") {
  std::optional<std::vector<log::Chain>> found = current();
  for (const Instant start = env_.now(); !found && env_.now() - start < kEtcdLimit;) {
    env_.run_for(kReadChainsEvery);
    found = current();
  }
  is_known_ = found.has_value();
  chains_ = found.value_or(std::vector<log::Chain>());
  watch(kStuckAfter);
}

std::optional<std::vector<log::Chain>> StuckRecoveries::current() const {
  // A member that has just replaced a lost host's may have no chains yet.
  const auto values = list_chains(env_, prefix_, &MetaStore::list_latest);
  if (!values) return std::nullopt;
  std::vector<log::Chain> found;
  for (const MetaValue& value : *values) {
    const std::optional<log::View> view = log::load_view(value.value);
    if (view && !log::unknown_members(view->chain, known_logs_).empty()) {
      found.push_back(view->chain);
    }
  }
  return found;
}

void StuckRecoveries::watch(Duration limit) {
  for (const Instant start = env_.now(); !chains_.empty() && env_.now() - start < limit;) {
    env_.run_for(kReadChainsEvery);
    const std::optional<std::vector<log::Chain>> now = current();
    if (!now) continue;
    std::erase_if(chains_, [&](const log::Chain& chain) {
      const auto same = std::ranges::find(*now, chain.stream, &log::Chain::stream);
      return same == now->end() || same->open_epoch() != chain.open_epoch();
    });
  }
}

// The file that this command was given may be an old one.
std::string StuckRecoveries::doubt() const {
  if (chains_.empty()) return {};
  const std::vector<std::string> hosts = cluster_.facility.host_names();
  const cluster::HostRecords records = cluster::ask_hosts(cluster_, hosts, kHostPatience);
  for (const std::string& host : hosts) {
    const auto record = records.find(host);
    if (record != records.end()) {
      const auto logs = record->second.places.find("log");
      if (logs != record->second.places.end() && logs->second.size() <= known_logs_.size())
        continue;
    }
    return fmt::format("a log node that {} knows of may still have {}", host,
                       chains_.front().stream);
  }
  return {};
}

void StuckRecoveries::print() const {
  if (!is_known_)
    fmt::print("etcd does not answer, so it is not known whether a stream waits for a log node.\n");
  for (const log::Chain& chain : chains_) {
    fmt::print(
        "{} cannot be opened without {}, which is not in the facility file. Its last saved "
        "entries may be lost, if a second log disk is.\n",
        chain.stream, fmt::join(log::unknown_members(chain, known_logs_), " and "));
  }
}

void StuckRecoveries::give_up() {
  log::RecoveryOrder order{
      .given_by = user_name(), .reason = "archive write-off", .time_ns = env_.wall_ns()};
  for (const log::Chain& chain : chains_) {
    for (const Address& node : log::unknown_members(chain, known_logs_)) {
      order.node = node;
      if (record_order(env_, chain, order)) {
        fmt::print("{} is recovered without {}\n", chain.stream, node);
      }
    }
  }
  watch(kRecoveryLimit);
  if (!chains_.empty()) {
    throw Error("{} is still not open. `halvard status` says what it waits for",
                chains_.front().stream);
  }
}

}  // namespace halvard::cli
