#include "cluster/state/vitals.hpp"

#include <algorithm>
#include <fstream>
#include <sstream>
#include <utility>

namespace halvard::cluster {
namespace {

constexpr Duration kVitalsRound = 1s;
constexpr size_t kRoundsKept = 7;
/// Of fewer segments than this, one that a dead peer leaves unanswered would be a large part.
constexpr double kLeastSegments = 200;

/// Both files have lines of names, each followed by a line of values.
std::map<std::string, double> network_counters() {
  std::map<std::string, double> counters;
  for (const char* path : {"/proc/net/snmp", "/proc/net/netstat"}) {
    std::ifstream file(path);
    for (std::string first, second; std::getline(file, first) && std::getline(file, second);) {
      if (!first.starts_with("Tcp")) continue;
      std::istringstream names(first.substr(first.find(' ')));
      std::istringstream values(second.substr(second.find(' ')));
      for (std::string name; names >> name;) values >> counters[name];
    }
  }
  return counters;
}

}  // namespace

Vitals::Vitals(Env& env)
    : env_(env), rounds_(kRoundsKept + 1), polls_(env, std::bind_front(&Vitals::hear, this)) {
  take_round(env.now());
}

void Vitals::watch(const std::vector<Address>& log_nodes) {
  std::erase_if(logs_,
                [&](const auto& one) { return std::ranges::count(log_nodes, one.first) == 0; });
  for (const Address& address : log_nodes) logs_.try_emplace(address);
}

void Vitals::take_round(Instant due) {
  round_ = env_.after(kVitalsRound, [this, next = env_.now() + kVitalsRound] { take_round(next); });
  rounds_.pop_front();
  rounds_.emplace_back();
  std::map<std::string, double> counters = network_counters();
  const Tally now{counters["RetransSegs"] - counters["TCPSynRetrans"] + counters["TCPOFOQueue"],
                  counters["OutSegs"] + counters["InSegs"]};
  if (const std::optional<Tally> before = std::exchange(segments_, now)) {
    note(kHostLossMetric,
         (now.part - before->part) / std::max(now.whole - before->whole, kLeastSegments));
  }
  for (auto& [address, node] : logs_) {
    if (!node.asked_at) node.asked_at = due;
    polls_.ask(address, Packet::of(ReportRequest{}));
  }
  polls_.end_round();
}

void Vitals::hear(const Address& address, const Message& message) {
  const auto found = logs_.find(address);
  std::optional<Report> report = decode<Report>(message.body);
  if (found == logs_.end() || !report) return;
  LogNode& node = found->second;
  if (const std::optional<Instant> asked_at = std::exchange(node.asked_at, {}))
    note(kHostDelayMetric, to_seconds(env_.now() - *asked_at));
  const Tally now{report->metrics["disk_sync_seconds_total"], report->metrics["disk_syncs_total"]};
  const Tally before = std::exchange(node.syncs, now).value_or(now);
  if (now.whole <= before.whole) return;
  const double seconds = (now.part - before.part) / (now.whole - before.whole);
  // A sync that took several rounds counts for each.
  const auto spanned = std::min(rounds_.size(), 1 + static_cast<size_t>(seconds));
  for (size_t back = 1; back <= spanned; ++back) {
    double& worst = rounds_[rounds_.size() - back][kHostSyncMetric];
    worst = std::max(worst, seconds);
  }
}

void Vitals::note(const char* metric, double value) {
  double& worst = rounds_.back()[metric];
  worst = std::max(worst, value);
}

void Vitals::add_to(Report& report) const {
  for (const char* metric : {kHostSyncMetric, kHostLossMetric, kHostDelayMetric}) {
    std::vector<double> values;
    for (size_t round = 0; round < kRoundsKept; ++round)
      values.push_back(rounds_[round].contains(metric) ? rounds_[round].at(metric) : 0);
    std::ranges::sort(values);
    // A host that has no log node, or has only just started, is no measure for the others.
    const auto measured = std::count_if(rounds_.begin(), rounds_.begin() + kRoundsKept,
                                        [&](const auto& round) { return round.contains(metric); });
    if (std::cmp_greater(measured, kRoundsKept / 2))
      report.metrics[metric] = values[kRoundsKept / 2];
  }
}

}  // namespace halvard::cluster
