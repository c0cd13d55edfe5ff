#include "cluster/state/hearing.hpp"

#include <nlohmann/json.hpp>

#include <algorithm>
#include <deque>
#include <set>

#include "cluster/access/presence.hpp"
#include "cluster/state/survey.hpp"
#include "platform/etcd_client.hpp"
#include "platform/etcd_upkeep.hpp"

namespace halvard::cluster {
namespace {

/// Peers' time is counted in ticks of this thread. A late tick counts for no more than the second.
constexpr Duration kHearingTick = 20ms;
constexpr Duration kLongestTick = 100ms;
/// A host has a third of the limit to report for its processes, but no more than this.
constexpr Duration kLongestHeadStart = 300ms;
/// So many handshakes take one core about this long. A silent peer then makes way for the next.
constexpr size_t kDialsAtOnce = 32;
constexpr Duration kDialTurn = 150ms;
/// No process that is merely busy is silent for this long.
constexpr Duration kLongSilence = 5s;

class Hearing : public std::enable_shared_from_this<Hearing> {
 public:
  Hearing(shell::RealEnv& env, const Cluster& cluster, Duration limit, SurveyLinks& links,
          std::function<void(Evidence)> done)
      : env_(env),
        own_host_(cluster.host),
        request_{.cluster = cluster.identity, .descriptions = cluster.descriptions},
        limit_(limit),
        links_(links),
        done_(std::move(done)) {}

  void start(const Cluster& cluster, const std::map<Address, Process>& processes) {
    for (const auto& [address, process] : processes) {
      hosts_[process.host].push_back(address);
      const bool own = process.host == own_host_;
      if (own) found_.observed[address] = observe(cluster, address);
      if (process.role == "worker" || found_.is_absent(address)) continue;
      subjects_[address].host = process.host;
      awaited_.insert(address);
      if (process.role == "etcd") {
        ask_etcd(process);
      } else if (own) {
        ask_soon(address);
      }
    }
    for (const auto& [host, addresses] : hosts_) {
      const Address address = supervisor_address(host);
      if (host == own_host_) found_.observed[address] = observe(cluster, kUpPresence);
      if (found_.is_absent(address)) continue;
      subjects_[address].host = host;
      awaited_.insert(address);
      ask_soon(address);
    }
    timer_ = env_.after(kHearingTick, [this] { tick(); });
    go_on();
  }

 private:
  struct Subject {
    std::string host;
    /// Whether it has been asked itself, or is in the queue for that.
    bool is_asked = false;
    /// By `clock_`.
    Duration due = Duration::max();
    std::shared_ptr<void> question;
  };

  Duration head_start() const { return std::min(limit_ / 3, kLongestHeadStart); }

  void ask_soon(const Address& address) {
    if (!awaited_.contains(address)) return;
    Subject& subject = subjects_.at(address);
    if (std::exchange(subject.is_asked, true)) return;
    if (subject.host == own_host_ || links_.is_kept(address)) return ask(address);
    queue_.push_back(address);
  }

  void ask(const Address& address) {
    Subject& subject = subjects_.at(address);
    const std::string& host = subject.host;
    SurveyLinks::Question question{.on_answer = std::bind_front(&Hearing::hear, this, address),
                                   .on_failure = std::bind_front(&Hearing::fail, this, address)};
    subject.due = clock_ + limit_;
    if (host != own_host_ && address == supervisor_address(host)) {
      question.observation.emplace(request_).addresses = hosts_.at(host);
      head_starts_.emplace_back(clock_ + head_start(), host);
    } else if (host != own_host_) {
      subject.due -= head_start();
    }
    subject.question = links_.ask(address, std::move(question));
  }

  void ask_etcd(const Process& member) {
    Subject& subject = subjects_.at(member.address());
    subject.is_asked = true;
    subject.due = limit_;
    // The call outlasts the survey, so that it fails only for a cause.
    env_.etcd().call(member.index, "maintenance/status", nlohmann::json::object(),
                     limit_ + kLongSilence,
                     [weak = weak_from_this(), address = member.address()](
                         const nlohmann::json* reply, const std::string& failure, bool /*sent*/) {
                       const auto self = weak.lock();
                       if (!self || !self->done_) return;
                       if (reply == nullptr) return self->fail(address, failure);
                       self->take(address, shell::etcd_report(*reply));
                       self->go_on();
                     });
  }

  void ask_each_on(const std::string& host, const std::vector<Address>& but = {}) {
    for (const Address& address : hosts_.at(host)) {
      if (std::ranges::count(but, address) == 0) ask_soon(address);
    }
  }

  void hear(const Address& from, const Message& message) {
    (void)dispatch(
        message, [&](Report report) { take(from, std::move(report)); },
        [&](Observations seen) {
          for (Report& report : seen.reports) {
            const Address name = report.name;
            found_.observed.try_emplace(name, std::move(report));
            if (found_.is_absent(name)) settle(name);
          }
          ask_each_on(subjects_.at(from).host, seen.relayed);
        },
        [&](RelayedReport relayed) {
          if (!relayed.report) return ask_soon(relayed.address);
          take(relayed.address, std::move(*relayed.report));
        });
    go_on();
  }

  void take(const Address& address, Report report) {
    found_.reports[address] = std::move(report);
    settle(address);
  }

  void fail(const Address& address, const std::string& reason) {
    found_.failures[address] = reason;
    settle(address);
    const std::string& host = subjects_.at(address).host;
    if (address == supervisor_address(host)) ask_each_on(host);
    go_on();
  }

  void settle(const Address& address) {
    awaited_.erase(address);
    dialling_.erase(address);
  }

  void tick() {
    const Instant now = env_.now();
    clock_ += std::min(now - std::exchange(ticked_, now), kLongestTick);
    timer_ = env_.after(kHearingTick, [this] { tick(); });
    for (; !head_starts_.empty() && head_starts_.front().first <= clock_; head_starts_.pop_front())
      ask_each_on(head_starts_.front().second);
    std::erase_if(dialling_, [this](const auto& dial) { return dial.second <= clock_; });
    std::erase_if(awaited_, [this](const Address& one) { return subjects_.at(one).due <= clock_; });
    go_on();
  }

  void go_on() {
    for (; !queue_.empty() && dialling_.size() < kDialsAtOnce; queue_.pop_front()) {
      if (!awaited_.contains(queue_.front())) continue;
      dialling_[queue_.front()] = clock_ + kDialTurn;
      ask(queue_.front());
    }
    if (awaited_.empty() && !std::exchange(is_ending_, true))
      timer_ = env_.after({}, [this] { finish(); });
  }

  /// Those that have said nothing, and whose kernels take no connection. Load does not cause that.
  std::set<std::string> silent_machines() const {
    std::set<std::string> hosts;
    for (const auto& [address, subject] : subjects_) {
      if (links_.awaits_machine(address)) hosts.insert(subject.host);
    }
    for (const auto& [address, subject] : subjects_) {
      if (found_.reports.contains(address)) hosts.erase(subject.host);
    }
    return hosts;
  }

  void finish() {
    const std::set<std::string> away = silent_machines();
    for (const auto& [address, subject] : subjects_) {
      if (found_.reports.contains(address) || found_.is_absent(address)) {
        links_.end_silence(address);
      } else if (found_.failures.contains(address)) {
        continue;
      } else if (away.contains(subject.host)) {
        found_.silences[address] = "its machine does not answer";
      } else if (links_.note_silence(address, limit_) >= kLongSilence) {
        found_.silences[address] = "it does not answer";
      }
    }
    subjects_.clear();
    std::exchange(done_, nullptr)(std::move(found_));
  }

  shell::RealEnv& env_;
  std::string own_host_;
  ObservationRequest request_;
  Duration limit_;
  SurveyLinks& links_;
  std::function<void(Evidence)> done_;
  /// The processes on each.
  std::map<std::string, std::vector<Address>> hosts_;
  /// Those whose reports are wanted. A late one counts while others are still awaited.
  std::map<Address, Subject> subjects_;
  std::set<Address> awaited_;
  /// Those that are to be dialled, and those that are, each with the end of its turn.
  std::deque<Address> queue_;
  std::map<Address, Duration> dialling_;
  /// When each host's ends.
  std::deque<std::pair<Duration, std::string>> head_starts_;
  Duration clock_{};
  Instant ticked_ = env_.now();
  bool is_ending_ = false;
  Evidence found_;
  Pending timer_;
};

}  // namespace

std::shared_ptr<void> start_hearing(shell::RealEnv& env, const Cluster& cluster,
                                    const std::map<Address, Process>& processes, Duration limit,
                                    SurveyLinks& links, std::function<void(Evidence)> done) {
  auto hearing = std::make_shared<Hearing>(env, cluster, limit, links, std::move(done));
  hearing->start(cluster, processes);
  return hearing;
}

}  // namespace halvard::cluster
