#include "ops/supervisor/etcd_starts.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <fstream>

#include "base/error.hpp"
#include "cluster/state/own_disk.hpp"
#include "platform/files.hpp"

namespace halvard::cluster {
namespace {

namespace fs = std::filesystem;

/// Of each member.
constexpr size_t kStartsListed = 256;

/// There is one for each member that tells, so that no two processes write the same.
fs::path starts_file(const Cluster& cluster, const Process& member, uint32_t teller) {
  return cluster.data_of(member.address()) / fmt::format("starts-{}", teller);
}

void add_to(EtcdPast& past, const EtcdPast& more) {
  for (const auto& [member, starts] : more) past[member].insert(starts.begin(), starts.end());
}

EtcdPast read_past(const fs::path& file) {
  try {
    return decode<EtcdPast>(Bytes::copy_of(shell::read_file(file))).value_or(EtcdPast());
  } catch (const Error&) {
    return {};
  }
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

EtcdPast saved_past(const Cluster& cluster, const Process& member) {
  EtcdPast past;
  for (uint32_t teller = 0; teller < cluster.facility.etcds; ++teller) {
    add_to(past, read_past(starts_file(cluster, member, teller)));
  }
  return past;
}

void forget_past(const Cluster& cluster, const Process& member) {
  for (uint32_t teller = 0; teller < cluster.facility.etcds; ++teller) {
    fs::remove(starts_file(cluster, member, teller));
  }
}

bool are_one_history(const EtcdPast& one, const EtcdPast& other) {
  return std::ranges::all_of(one, [&](const auto& item) {
    const auto theirs = other.find(item.first);
    return theirs == other.end() || std::ranges::all_of(item.second, [&](const auto& start) {
             const auto same_place = theirs->second.find(start.first);
             return same_place == theirs->second.end() || same_place->second == start.second;
           });
  });
}

EtcdPast with_start(EtcdPast own, const std::vector<EtcdPast>& others, uint32_t member,
                    const std::string& number) {
  for (const EtcdPast& other : others) {
    if (are_one_history(own, other)) add_to(own, other);
  }
  auto& starts = own[member];
  starts.emplace(starts.empty() ? 0 : starts.rbegin()->first + 1, number);
  for (auto& [index, listed] : own) {
    while (listed.size() > kStartsListed) listed.erase(listed.begin());
  }
  return own;
}

void save_start(const Cluster& cluster, const EtcdStart& start) {
  if (start.cluster != cluster.identity || start.member >= cluster.facility.etcds) return;
  for (const Process& member : cluster.facility.processes("etcd")) {
    try {
      if (member.host == cluster.host && holds_own_data(cluster, member.address()) &&
          are_one_history(saved_past(cluster, member), start.past)) {
        shell::write_private_file(starts_file(cluster, member, start.member),
                                  encode(start.past).text());
      }
    } catch (const std::runtime_error& error) {
      spdlog::warn("{}", error.what());
    }
  }
}

}  // namespace halvard::cluster
