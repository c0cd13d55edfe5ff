#include "ops/supervisor/readiness.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/error.hpp"
#include "cluster/access/presence.hpp"
#include "cluster/state/hindrance.hpp"
#include "ops/supervisor/process_logs.hpp"

namespace halvard::cluster {
namespace {

constexpr Duration kReadyPause = 50ms;
constexpr Duration kLogGrace = 5s;
constexpr Duration kProgressPause = 10s;
/// A process that has ended this many times in a row is not waited for. It fails a very first
/// start.
constexpr uint32_t kHopelessExits = 6;

}  // namespace

void Readiness::await(Start start) {
  start_ = std::move(start);
  look();
}

/// A host of a larger cluster does not wait for the others, which may be started after it.
bool Readiness::is_ready(const Finding& finding, const Survey& found) const {
  const Process& process = finding.process;
  if (!start_.fresh && finding.pid && !finding.answered && finding.report.state != "starting")
    return true;
  if (finding.report.state == kExcludedState || (!start_.first && is_hopeless(finding.report.name)))
    return true;
  if (cluster_.facility.host_names().size() > 1) {
    return finding.answered || finding.report.state == kWaitingState ||
           (process.role == "etcd" && finding.pid);
  }
  if (!finding.answered || !start_.fresh) return finding.answered;
  // A log node's first complaint, that etcd is not there yet, passes by itself. Others may not.
  if (process.role == "etcd" || (process.role == "log" && env_.now() < started_ + kLogGrace)) {
    return finding.report.problems.empty();
  }
  return process.role != "root" || std::ranges::any_of(found.processes, [&](const Finding& other) {
           return other.process.instrument == process.instrument && other.report.state == "leader";
         });
}

void Readiness::look() {
  survey_ = start_survey(env_, cluster_, own_, kOwnSurveyLimit, [this](const Survey& found) {
    founding_.note(found);
    std::vector<const Finding*> late;
    for (const Finding& finding : found.processes) {
      if (!is_ready(finding, found)) late.push_back(&finding);
    }
    const bool described = start_.changes_left() == 0 || cluster_.facility.host_names().size() > 1;
    if (late.empty() && described) return start_.on_ready();
    for (const Finding* finding : late) give_up_if_hopeless(finding->report.name);
    if (!late.empty() && env_.now() >= last_progress_ + kProgressPause) {
      last_progress_ = env_.now();
      const Report& first = late.front()->report;
      spdlog::info("waiting for {} processes, first {} ({}). {}", late.size(), first.name,
                   first.state, fmt::join(first.problems, " "));
    }
    step_ = env_.after(kReadyPause + own_.size() * 200us, [this] { look(); });
  });
}

bool Readiness::is_hopeless(const Address& address) const {
  return supervisor_.quick_exits(address) >= kHopelessExits;
}

void Readiness::give_up_if_hopeless(const Address& address) const {
  if (!start_.first || !is_hopeless(address)) return;
  const std::filesystem::path log = start_.logs / (flat_name(address) + ".log");
  throw Error("{} cannot start. The last line of {} is:\n{}", address, log.string(),
              last_line_of(log));
}

}  // namespace halvard::cluster
