#include "ops/supervisor/etcd_member.hpp"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include <algorithm>
#include <array>
#include <cstdio>
#include <fstream>
#include <set>

#include "base/error.hpp"
#include "cluster/access/credentials.hpp"
#include "cluster/access/host_record.hpp"
#include "cluster/state/hindrance.hpp"
#include "cluster/state/own_disk.hpp"
#include "cluster/state/survey.hpp"
#include "ops/supervisor/election_watch.hpp"
#include "ops/supervisor/etcd_starts.hpp"
#include "ops/supervisor/guessing.hpp"
#include "platform/etcd_client.hpp"

namespace halvard::cluster {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

/// How long a member that has a disk waits for the others to elect a leader without it.
constexpr Duration kElectionWait = 3s;
constexpr Duration kProbeLimit = 400ms;
constexpr Duration kChangeLimit = 3s;
constexpr Duration kRetryPause = 50ms;
/// Roots and ingests may move together with a member. Their successors get this long to take over
/// before its predecessor is removed, since etcd may answer nothing for seconds after that.
constexpr Duration kTakeoversFirst = 2s;

bool has_etcd_data(const fs::path& directory) {
  std::error_code unreadable;
  return fs::exists(directory / "member" / "wal", unreadable);
}

/// Each start leaves a random number on the member's disk, and the same beside it.
std::array<fs::path, 2> start_marks(const Cluster& cluster, const Process& member) {
  return {last_start_file(cluster, member), cluster.data / (member.name() + ".last-start")};
}

/// Whether the disk is another than that with which the member last ran: old, or from a fork.
bool is_swapped(const Cluster& cluster, const Process& member) {
  std::string beside;
  std::getline(std::ifstream(start_marks(cluster, member).back()), beside);
  return !beside.empty() && beside != last_start_of(cluster, member);
}

/// etcd 3.6 renamed this flag, and 3.7 knows only the new name.
std::string flag_to_skip_name_check() {
  const std::string flag = "peer-skip-client-san-verification";
  // NOLINTNEXTLINE(bugprone-command-processor): the command is a constant
  const std::unique_ptr<FILE, int (*)(FILE*)> help(::popen("etcd --help 2>&1", "re"), ::pclose);
  std::string text;
  std::array<char, 4096> line{};
  while (help && std::fgets(line.data(), line.size(), help.get()) != nullptr) text += line.data();
  return (text.find("--" + flag) != std::string::npos ? "--" : "--experimental-") + flag + "=true";
}

/// A host that has its member only by a change that is not agreed speaks for the places before it.
/// Otherwise two new hosts would be each other's witnesses, and evict a majority.
void discount_newcomer(const std::string& host, HostRecord& record) {
  if (!record.agreed || std::ranges::count(record.agreed->places["etcd"], host) > 0) return;
  record.places = record.agreed->places;
  record.changes = record.agreed->changes;
}

class Member {
 public:
  Member(shell::RealEnv& env, const Cluster& cluster, const Process& own)
      : env_(env), cluster_(cluster), own_(own), all_(cluster.facility.processes("etcd")) {}

  std::vector<std::string> prepare() {
    // etcd does not replace the sockets that a killed member leaves behind.
    for (const char* port : {":1", ":2"})
      fs::remove(cluster_.run_directory() / (own_.name() + port));
    refuse_to_be_a_copy();
    keep_out_of_another_cluster();
    const std::string state = await_start();
    note_hindrance(cluster_, own_.address(), std::nullopt);
    mark_start();
    return command(state);
  }

 private:
  void keep_out_of_another_cluster() {
    for (; others_are_strangers(); env_.run_for(kProbeLimit)) {
      note_hindrance(cluster_, own_.address(),
                     Hindrance{kExcludedState,
                               "The other members' hosts belong to another cluster than this "
                               "host's data directory."});
    }
    note_hindrance(cluster_, own_.address(), std::nullopt);
  }

  /// Returns etcd's word for the kind of start.
  std::string await_start() {
    Instant started = env_.now();
    for (uint32_t round = 1;; ++round) {
      std::vector<Process> listening;
      for (const Process& other : all_) {
        if (other == own_) continue;
        // A linearizable read shows that there is a majority without this member.
        if (call(other, "kv/range", {{"key", "AQ=="}}, kProbeLimit)) {
          if (rejoin_through(other)) return "existing";
          started = env_.now();
        }
        if (last_call_was_sent_) listening.push_back(other);
      }
      if (!has_etcd_data(directory())) {
        if (never_founded() && !others_are_strangers()) return "new";
        if (round % 100 == 0)
          spdlog::warn("this member's disk is empty; waiting for the other two");
      } else if (is_swapped(cluster_, own_) && !others_are_doubted()) {
        say_waiting(
            "Its disk is not the one that it last ran with, so it waits for the other two members, "
            "and is then filled from them.");
      } else if (!may_be_of_majority(listening)) {
        say_waiting(
            "It waits for another member whose disk has the same history as its own, or for the "
            "other two to work without it.");
      } else if (listening.size() + 1 < all_.size() || env_.now() - started > kElectionWait) {
        spdlog::info("the other members have no majority, so this one starts from its disk");
        return "existing";
      }
      env_.run_for(kRetryPause);
    }
  }

  void say_waiting(std::string problem) const {
    note_hindrance(cluster_, own_.address(), Hindrance{kWaitingState, std::move(problem)});
  }

  /// A start that cannot be marked leaves the disk in no doubt.
  void mark_start() {
    const auto marks = start_marks(cluster_, own_);
    const std::string number = std::to_string(env_.random());
    try {
      if (!has_etcd_data(directory())) forget_past(cluster_, own_);
      fs::remove(marks.back());
      for (const fs::path& mark : marks) shell::write_private_file(mark, number);
    } catch (const std::runtime_error& error) {
      spdlog::warn("starting without a mark: {}", error.what());
    }
    std::vector<EtcdPast> others;
    for (const auto& [index, past] : other_disks(ask_other_members_hosts(kHostAnswerLimit)))
      others.push_back(past);
    const EtcdStart start{cluster_.identity, own_.index,
                          with_start(saved_past(cluster_, own_), others, own_.index, number)};
    save_start(cluster_, start);
    ask_other_members_hosts(kProbeLimit, {.etcd_start = start});
  }

  /// By index, for the other members whose disks are known to have data.
  std::map<uint32_t, EtcdPast> other_disks(HostRecords records) const {
    records[own_.host] = {.cluster = cluster_.identity,
                          .etcd_disks = etcd_disks_with_data(cluster_)};
    std::map<uint32_t, EtcdPast> disks;
    for (const Process& other : all_) {
      const HostRecord& record = records[other.host];
      if (other != own_ && record.cluster == cluster_.identity &&
          record.etcd_disks.contains(other.index)) {
        disks[other.index] = record.etcd_disks.at(other.index);
      }
    }
    return disks;
  }

  fs::path directory() const { return cluster_.data_of(own_.address()); }
  bool uses_tls() const { return cluster_.facility.first_port != 0; }

  std::string url(const Process& member, bool peer, bool listening = false) const {
    if (!uses_tls()) return fmt::format("unix://{}:{}", member.name(), peer ? 2 : 1);
    const Facility& facility = cluster_.facility;
    return fmt::format("https://{}:{}",
                       listening ? shell::listening_address(member.host) : member.host,
                       peer ? facility.second_port_of(member) : facility.port_of(member));
  }

  std::optional<json> call(const Process& member, std::string_view path, const json& request,
                           Duration limit = kChangeLimit) {
    bool finished = false;
    std::optional<json> result;
    env_.etcd().call(member.index, path, request, limit,
                     [&](const json* reply, const std::string& failure, bool sent) {
                       finished = true;
                       last_call_was_sent_ = sent;
                       if (reply != nullptr) result = *reply;
                       if (reply == nullptr && sent)
                         spdlog::info("{} {}: {}", member.name(), path, failure);
                     });
    env_.run_until([&] { return finished; });
    return result;
  }

  HostRecords ask_other_members_hosts(Duration limit = kProbeLimit,
                                      const HostRecordRequest& request = {}) const {
    std::set<std::string> hosts;
    for (const Process& member : all_) hosts.insert(member.host);
    hosts.erase(own_.host);
    if (hosts.empty()) return {};
    return without_guesses(ask_hosts(cluster_, {hosts.begin(), hosts.end()}, limit, request));
  }

  /// Where this member belongs, by the newest word of the other two's hosts. Its own host's word
  /// would not do: two hosts with different files would evict each other's member for ever.
  std::optional<std::string> rightful_host() const {
    HostRecords records = ask_other_members_hosts();
    if (std::ranges::count(all_, own_.host, &Process::host) > 1) {
      records[own_.host] = record_of(cluster_);
    }
    for (auto& [host, record] : records) discount_newcomer(host, record);
    std::erase_if(records, [&](auto& item) {
      const auto members = item.second.places.find("etcd");
      return item.second.cluster != cluster_.identity || members == item.second.places.end() ||
             members->second.size() <= own_.index;
    });
    if (records.empty()) return std::nullopt;
    const auto newest =
        std::ranges::max_element(records, {}, [](const auto& item) { return item.second.changes; });
    return newest->second.places.at("etcd")[own_.index];
  }

  /// etcd itself would take in any member that has the credentials.
  bool others_are_strangers() const {
    const HostRecords records = ask_other_members_hosts();
    const auto ours = [&](const auto& entry) { return entry.second.cluster == cluster_.identity; };
    return !records.empty() && std::ranges::none_of(records, ours);
  }

  /// This process holds the member's place here, so whatever listens is on another machine. If
  /// nothing does, that is known at once, so a busy one can be waited for.
  void refuse_to_be_a_copy() {
    if (call(own_, "maintenance/status", json::object()) || last_call_was_sent_) {
      throw Error("{} already runs at {}, so this machine is a copy of it", own_.name(), own_.host);
    }
  }

  bool rejoin_through(const Process& other) {
    refuse_to_be_a_copy();
    // They may have started after this one.
    if (others_are_strangers()) keep_out_of_another_cluster();
    const std::optional<std::string> rightful = rightful_host();
    const std::optional<json> list = call(other, "cluster/member/list", json::object());
    if (!list) return false;
    // One that was added but never started has no name yet. Its port is the same on any host.
    const std::string own_url = url(own_, true);
    std::vector<json> namesakes;
    for (const json& entry : list->at("members")) {
      const std::string at = entry.at("peerURLs").at(0);
      if (entry.value("name", "") == own_.name() || at == own_url ||
          (uses_tls() && at.ends_with(own_url.substr(own_url.rfind(':'))))) {
        namesakes.push_back(entry);
      }
    }
    if (uses_tls() && rightful != own_.host) {
      say_waiting(rightful
                      ? fmt::format("The other members' hosts have it on {}. It waits for "
                                    "`halvard reload --all`, if this host's file is the newer.",
                                    *rightful)
                      : "It waits for `halvard up` on another member's host to let it join.");
      env_.run_for(kProbeLimit);
      return false;
    }
    const auto is_elsewhere = [&](const json& one) { return one.at("peerURLs").at(0) != own_url; };
    if (std::ranges::any_of(namesakes, is_elsewhere) && !std::exchange(has_given_way_, true)) {
      env_.run_for(kTakeoversFirst);
      return false;
    }
    for (const json& entry : namesakes) {
      if (!call(other, "cluster/member/remove", {{"ID", entry.at("ID")}})) return false;
    }
    // The directory itself may be a mount point or a link.
    fs::remove_all(directory() / "member");
    spdlog::info("joining as a new member through {}", other.name());
    const std::optional<json> added = call(other, "cluster/member/add", {{"peerURLs", {own_url}}});
    if (!added) return false;
    // etcd wants them just as it has them, whatever this host's file says.
    for (const json& entry : added->at("members")) {
      const std::string at = entry.at("peerURLs").at(0);
      const std::string name = at == own_url ? own_.name() : entry.value("name", "unnamed");
      joined_peers_.push_back(fmt::format("{}={}", name, at));
    }
    return true;
  }

  std::vector<Finding> survey_other_members_hosts() const {
    std::vector<Process> remote = all_;
    std::erase_if(remote, [&](const Process& member) { return member.host == own_.host; });
    return survey(env_, cluster_, remote, kProbeLimit).supervisors;
  }

  /// If so, the other two can make no majority that is better than one with this member.
  bool others_are_doubted() const {
    const auto has_one = [](const Finding& up) {
      const auto doubted = up.report.metrics.find(kDoubtedEtcdMetric);
      return doubted != up.report.metrics.end() && doubted->second > 0;
    };
    return doubted_etcd_disks(cluster_) > 1 ||
           std::ranges::any_of(survey_other_members_hosts(), has_one);
  }

  /// Whether another member has the same history, or else the other two have none in common.
  bool may_be_of_majority(const std::vector<Process>& listening) const {
    const EtcdPast own = saved_past(cluster_, own_);
    if (own.empty()) return true;
    const HostRecords records = ask_other_members_hosts(kHostAnswerLimit);
    bool heard_all = true;
    for (const Process& other : all_) {
      if (other.host == own_.host || records.contains(other.host)) continue;
      // One that runs has passed this test, though its `halvard up` is away.
      if (std::ranges::count(listening, other) > 0) return true;
      heard_all = false;
    }
    std::vector<EtcdPast> rivals;
    for (const auto& [index, past] : other_disks(records)) {
      if (are_one_history(own, past)) return true;
      rivals.push_back(past);
    }
    return heard_all && (rivals.size() < 2 || !are_one_history(rivals[0], rivals[1]));
  }

  /// Every host that has a member must say so. Each forgets the founding once all disks are empty.
  bool never_founded() const {
    const std::vector<Finding> hosts = survey_other_members_hosts();
    const auto all_say = [&](const char* metric, double value) {
      return std::ranges::all_of(hosts, [&](const Finding& up) {
        return up.report.metrics.contains(metric) && up.report.metrics.at(metric) == value;
      });
    };
    if (etcd_disks_are_empty(cluster_) && all_say(kEmptyEtcdMetric, 1) &&
        fs::remove(founded_marker(cluster_))) {
      spdlog::warn("all three members' disks are empty, so etcd is founded again");
    }
    return !fs::exists(founded_marker(cluster_)) && all_say(kFoundedMetric, 0);
  }

  std::vector<std::string> command(const std::string& state) const {
    std::vector<std::string> peers;
    peers.reserve(all_.size());
    for (const Process& member : all_) peers.push_back(member.name() + "=" + url(member, true));
    std::vector<std::string> words{
        "etcd", "--name=" + own_.name(), "--data-dir=" + directory().string(),
        "--listen-client-urls=" + url(own_, false, true),
        "--advertise-client-urls=" + url(own_, false),
        "--listen-peer-urls=" + url(own_, true, true),
        "--initial-advertise-peer-urls=" + url(own_, true),
        fmt::format("--initial-cluster={}",
                    fmt::join(joined_peers_.empty() ? peers : joined_peers_, ",")),
        "--initial-cluster-state=" + state,
        fmt::format("--initial-cluster-token={:016x}", cluster_.identity),
        "--heartbeat-interval=50",
        fmt::format("--election-timeout={}", election_timeout(cluster_, own_) / 1ms),
        "--pre-vote=true",
        // The check would refuse to add a member for five seconds after each election or restart.
        "--strict-reconfig-check=false", "--auto-compaction-mode=periodic",
        "--auto-compaction-retention=5m", "--snapshot-count=2000", "--max-wals=2", "--logger=zap",
        "--log-level=error"};
    if (!uses_tls()) return words;
    for (const std::string prefix : {"--", "--peer-"}) {
      words.push_back(prefix + "cert-file=" + cluster_.credentials.certificate.string());
      words.push_back(prefix + "key-file=" + cluster_.credentials.key.string());
      words.push_back(prefix + "trusted-ca-file=" + authority_file(cluster_.credentials).string());
      words.push_back(prefix + "client-cert-auth=true");
    }
    // The certificate proves membership. A host with several addresses may call from any of them.
    words.push_back(flag_to_skip_name_check());
    return words;
  }

  shell::RealEnv& env_;
  const Cluster& cluster_;
  const Process& own_;
  std::vector<Process> all_;
  /// As `--initial-cluster` wants them, once it has been added to a working etcd.
  std::vector<std::string> joined_peers_;
  bool last_call_was_sent_ = false;
  bool has_given_way_ = false;
};

}  // namespace

bool etcd_disks_are_empty(const Cluster& cluster) {
  return std::ranges::all_of(cluster.facility.processes("etcd"), [&](const Process& member) {
    return member.host != cluster.host || (holds_own_data(cluster, member.address()) &&
                                           !has_etcd_data(cluster.data_of(member.address())));
  });
}

std::map<uint32_t, EtcdPast> etcd_disks_with_data(const Cluster& cluster) {
  std::map<uint32_t, EtcdPast> disks;
  for (const Process& member : cluster.facility.processes("etcd")) {
    if (member.host == cluster.host && holds_own_data(cluster, member.address()) &&
        has_etcd_data(cluster.data_of(member.address()))) {
      disks[member.index] = saved_past(cluster, member);
    }
  }
  return disks;
}

size_t doubted_etcd_disks(const Cluster& cluster) {
  const auto doubted = [&](const Process& member) {
    return member.host == cluster.host && holds_own_data(cluster, member.address()) &&
           (!has_etcd_data(cluster.data_of(member.address())) || is_swapped(cluster, member));
  };
  return static_cast<size_t>(std::ranges::count_if(cluster.facility.processes("etcd"), doubted));
}

std::vector<std::string> prepare_etcd_member(shell::RealEnv& env, const Cluster& cluster,
                                             const Process& member) {
  return Member(env, cluster, member).prepare();
}

}  // namespace halvard::cluster
