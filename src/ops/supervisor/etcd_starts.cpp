#include "ops/supervisor/etcd_starts.hpp"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include <algorithm>
#include <fstream>
#include <ranges>

#include "base/error.hpp"
#include "platform/etcd_client.hpp"
#include "platform/files.hpp"

namespace halvard::cluster {
namespace {

namespace fs = std::filesystem;

constexpr const char* kStartsKey = "starts";
constexpr size_t kStartsListed = 256;
constexpr Duration kStartsPause = 2s;
constexpr Duration kStartsPauseWhileBehind = 200ms;

fs::path starts_file(const Cluster& cluster, const Process& member) {
  return cluster.data_of(member.address()) / "starts";
}

bool lists(const EtcdStarts& starts, const std::string& start) {
  return std::ranges::count(starts | std::views::values, start) > 0;
}

}  // namespace

fs::path last_start_file(const Cluster& cluster, const Process& member) {
  return cluster.data_of(member.address()) / "last-start";
}

std::string last_start_of(const Cluster& cluster, const Process& member) {
  std::string line;
  std::getline(std::ifstream(last_start_file(cluster, member)), line);
  return line;
}

EtcdStarts saved_starts(const Cluster& cluster, const Process& member) {
  try {
    const Bytes stored = Bytes::copy_of(shell::read_file(starts_file(cluster, member)));
    return decode<EtcdStarts>(stored).value_or(EtcdStarts());
  } catch (const Error&) {
    return {};
  }
}

void forget_starts(const Cluster& cluster, const Process& member) {
  fs::remove(starts_file(cluster, member));
}

bool are_one_history(const EtcdStarts& one, const EtcdStarts& other) {
  if (one.empty() || other.empty()) return true;
  const uint64_t last = std::min(one.rbegin()->first, other.rbegin()->first);
  return one.contains(last) && other.contains(last) && one.at(last) == other.at(last);
}

EtcdStartKeeper::EtcdStartKeeper(shell::RealEnv& env, const Cluster& cluster)
    : env_(env), cluster_(cluster) {
  next();
}

void EtcdStartKeeper::next() {
  if (due_.empty()) {
    const Duration pause = std::exchange(behind_, false) ? kStartsPauseWhileBehind : kStartsPause;
    step_ = env_.after(pause, [this] {
      due_ = cluster_.facility.processes("etcd");
      std::erase_if(due_, [this](const Process& member) { return member.host != cluster_.host; });
      next();
    });
    return;
  }
  const Process member = due_.back();
  due_.pop_back();
  const std::string start = last_start_of(cluster_, member);
  behind_ = behind_ || !lists(saved_starts(cluster_, member), start);
  std::function<void(bool)> read_list = [this, member, start](bool works) {
    if (!works || start.empty()) return next();
    step_ = env_.meta().get(kStartsKey, [=, this](const std::optional<MetaValue>& stored) {
      stored ? on_listed(member, start, *stored) : next();
    });
  };
  auto guarded = Pending::guard(std::move(read_list));
  step_ = std::move(guarded.first);
  // Only a member that is part of the majority has its history.
  env_.etcd().call(member.index, "kv/range", {{"key", "AQ=="}}, kStartsPause,
                   [then = guarded.second](const nlohmann::json* reply,
                                           const auto&... /*failure*/) { then(reply != nullptr); });
}

void EtcdStartKeeper::on_listed(const Process& member, const std::string& start,
                                const MetaValue& stored) {
  EtcdStarts starts = decode<EtcdStarts>(stored.value).value_or(EtcdStarts());
  if (!lists(starts, start)) {
    starts.emplace(starts.empty() ? 0 : starts.rbegin()->first + 1, start);
    if (starts.size() > kStartsListed) starts.erase(starts.begin());
    step_ = env_.meta().swap(kStartsKey, stored.revision, encode(starts),
                             [this](const SwapResult& /*result*/) { next(); });
    return;
  }
  // The disk may have been exchanged meanwhile.
  if (start != last_start_of(cluster_, member) || starts == saved_starts(cluster_, member))
    return next();
  const auto save = [file = starts_file(cluster_, member), list = encode(starts)] {
    try {
      shell::write_private_file(file, list.text());
    } catch (const Error& error) {
      spdlog::debug("{}", error.what());
    }
  };
  step_ = env_.offload(save, [this] { next(); });
}

}  // namespace halvard::cluster
