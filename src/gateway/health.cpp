#include "gateway/health.hpp"

#include <algorithm>

#include "instrument/names.hpp"

namespace halvard::gateway {
namespace {

constexpr Duration kFresh = 900ms;
constexpr Duration kPatience = 700ms;
constexpr Duration kKeepLink = 90s;
constexpr size_t kMaxCauses = 12;

}  // namespace

Pending Health::gather(std::vector<cluster::Process> processes, Done done) {
  for (const cluster::Process& process : processes) ask(process.address());
  auto [handle, guarded] = Pending::guard(std::move(done));
  callers_.push_back({std::move(processes), std::move(guarded)});
  if (!answering_.waiting()) answering_ = env_.after(0ms, [this] { answer_callers(); });
  return std::move(handle);
}

void Health::ask(const Address& address) {
  Peer& peer = peers_[address];
  if (peer.asked && env_.now() - *peer.asked < kFresh) return;
  peer.asked = env_.now();
  peer.idle = env_.after(kKeepLink, [&peer] { peer.link.reset(); });
  peer.overdue = env_.after(kPatience, [this, &peer] { settle(peer, std::nullopt); });
  if (!peer.link) {
    peer.link = env_.dial(address);
    peer.link->on_close = [this, &peer](const std::string& /*reason*/) {
      settle(peer, std::nullopt);
    };
    peer.link->on_message = [this, &peer](const Message& message) {
      if (message.type == Report::kType) settle(peer, decode<Report>(message.body));
    };
  }
  peer.link->send(ReportRequest());
}

void Health::settle(Peer& peer, std::optional<Report> report) {
  peer.overdue.cancel();
  peer.report = std::move(report);
  if (!answering_.waiting()) answering_ = env_.after(0ms, [this] { answer_callers(); });
  if (!peer.report) peer.link.reset();
}

void Health::answer_callers() {
  for (auto caller = callers_.begin(); caller != callers_.end();) {
    const std::vector<cluster::Process>& processes = caller->processes;
    size_t& next = caller->next;
    while (next < processes.size() && !peers_[processes[next].address()].overdue.waiting()) ++next;
    if (next < processes.size()) {
      ++caller;
      continue;
    }
    std::vector<ProcessReport> reports;
    reports.reserve(processes.size());
    for (const cluster::Process& process : processes) {
      reports.push_back({process, report_of(process)});
    }
    caller->done(std::move(reports));
    caller = callers_.erase(caller);
  }
}

Report Health::report_of(const cluster::Process& process) {
  Report report = peers_[process.address()].report.value_or(
      Report{.state = kUnreachable, .problems = {process.name() + " does not answer."}});
  report.name = process.name();
  if (report.state != kUnreachable || process.role != "node") return report;
  const ProcessCounts& counts = facility_.instrument(process.instrument).processes;
  for (uint32_t worker = 0; worker < counts.workers; ++worker) {
    if (node_of_worker(worker, counts.workers, counts.nodes) != process.index) continue;
    report.parts.push_back({.name = worker_name(worker), .state = kUnreachable});
  }
  return report;
}

std::vector<std::string> explain_stall(const std::vector<ProcessReport>& reports) {
  std::vector<std::string> causes;
  const auto add = [&causes](const Report& report) {
    for (const std::string& problem : report.problems) {
      const bool known = std::ranges::find(causes, problem) != causes.end();
      if (!known && causes.size() < kMaxCauses) causes.push_back(problem);
    }
  };
  for (const ProcessReport& item : reports) add(item.report);
  for (const ProcessReport& item : reports) {
    if (item.process.role == "ingest") std::ranges::for_each(item.report.parts, add);
  }
  return causes;
}

}  // namespace halvard::gateway
