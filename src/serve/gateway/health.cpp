#include "serve/gateway/health.hpp"

#include <algorithm>
#include <set>

#include "cluster/state/survey_links.hpp"
#include "formats/summary_stream.hpp"
#include "serve/api/describe.hpp"
#include "serve/gateway/metrics.hpp"
#include "storage/log/chain.hpp"
#include "storage/log/placement.hpp"

namespace halvard::gateway {
namespace {

using cluster::Finding;
using cluster::Process;
using cluster::Survey;

constexpr Duration kFresh = 800ms;
constexpr Duration kPatience = 700ms;

Report report_of(const Finding& finding) {
  Report report = finding.report;
  report.name = finding.process.name();
  return report;
}

/// Workers are shown as the parts of their nodes, also of those that do not answer.
Json describe_health(const cluster::Facility& facility, const Survey& survey) {
  std::map<Address, std::vector<Report>> workers;
  for (const Finding& finding : survey.processes) {
    if (finding.process.role != "worker") continue;
    workers[node_of(facility, finding.process).address()].push_back(report_of(finding));
  }
  Json list = Json::array();
  for (const Finding& finding : survey.processes) {
    const Process& process = finding.process;
    if (process.role == "worker" || finding.report.state == cluster::kReplacedState) continue;
    Report report = report_of(finding);
    if (process.role == "node") report.parts = workers[process.address()];
    list.emplace_back(describe(report))["role"] = process.role;
  }
  return {{"processes", std::move(list)}};
}

void keep_only_states(Report& report) {
  report.metrics.clear();
  if (!report.problems.empty()) report.problems = {"It has a problem, which staff can read."};
  std::ranges::for_each(report.parts, keep_only_states);
}

std::vector<std::string> instrument_names(const cluster::Facility& facility) {
  std::vector<std::string> names;
  std::ranges::transform(facility.instruments, std::back_inserter(names), &Instrument::name);
  return names;
}

}  // namespace

struct Health::Desk {
  explicit Desk(Env& env) : links(env) {}

  cluster::SurveyLinks links;
  std::map<std::string, Subject> subjects;
};

Health::Health(shell::RealEnv& home, const cluster::Cluster& cluster)
    : file_(cluster),
      thread_(home, cluster, SideThread::Priority::kBackground, [this](shell::RealEnv& env) {
        auto desk = std::make_shared<Desk>(env);
        env_ = &env;
        desk_ = desk.get();
        return desk;
      }) {}

Health::Handle Health::survey(const std::string& subject,
                              const std::function<bool(const Process&)>& chosen, Surveyed done) {
  Subject& known = desk_->subjects[subject];
  if (known.finished && env_->now() - *known.finished < kFresh) {
    done(known.survey);
    return nullptr;
  }
  if (known.waiting.empty()) {
    const auto cluster = file_.current();
    std::vector<Process> processes = cluster->facility.processes();
    std::erase_if(processes, std::not_fn(chosen));
    const auto finish = [this, &known](Survey now) {
      known.survey = std::move(now);
      known.finished = env_->now();
      for (const auto& caller : std::exchange(known.waiting, {})) {
        if (const auto waiting = caller.lock()) (*waiting)(known.survey);
      }
    };
    known.surveying =
        start_survey(*env_, *cluster, std::move(processes), kPatience, finish, &desk_->links);
  }
  auto waiting = std::make_shared<Surveyed>(std::move(done));
  known.waiting.push_back(waiting);
  return waiting;
}

Health::Handle Health::describe(const std::string& instrument, MayWatch may_watch, bool only_states,
                                std::function<void(Bytes)> done) {
  const auto chosen = [instrument](const Process& process) {
    return process.instrument.empty() || process.instrument == instrument;
  };
  const auto start = [this, instrument, chosen, only_states,
                      may_watch = std::move(may_watch)](const std::function<void(Bytes)>& finish) {
    return survey("health " + instrument, chosen,
                  [this, may_watch, only_states, finish](const Survey& found) {
                    const auto cluster = file_.current();
                    Survey seen =
                        watched_part(found, instrument_names(cluster->facility), may_watch);
                    for (Finding& finding : seen.processes) {
                      if (only_states) keep_only_states(finding.report);
                    }
                    finish(Bytes::copy_of(to_text(describe_health(cluster->facility, seen))));
                  });
  };
  return thread_.call<Bytes>(start, std::move(done));
}

Health::Handle Health::metrics(MayWatch may_watch, std::function<void(Bytes)> done) {
  const auto start = [this, may_watch = std::move(may_watch)](const auto& finish) {
    const auto all = [](const Process& /*process*/) { return true; };
    return survey("metrics", all, [this, may_watch, finish](const Survey& found) {
      const Survey seen =
          watched_part(found, instrument_names(file_.current()->facility), may_watch);
      finish(Bytes::copy_of(format_metrics(seen)));
    });
  };
  return thread_.call<Bytes>(start, std::move(done));
}

Health::Handle survey_frame_path(shell::RealEnv& env, const cluster::Cluster& cluster,
                                 const std::string& instrument, std::function<void(Survey)> done) {
  // Each log node that is asked shakes hands, so those that cannot stop frames are left alone.
  const Instrument& described = cluster.facility.instrument(instrument);
  const log::Roster roster = cluster.facility.roster();
  std::set<Address> logs;
  for (const std::string& stream :
       {described.stream_of(kTimingSource), summary_stream(described), described.frame_stream()}) {
    std::vector<Address> nodes = log::preferred_nodes(roster, stream);
    nodes.resize(std::min(nodes.size(), log::kCopies));
    logs.insert(nodes.begin(), nodes.end());
  }
  std::vector<Process> processes = cluster.facility.processes();
  std::erase_if(processes, [&](const Process& process) {
    if (process.instrument != instrument) return !logs.contains(process.address());
    return process.role != "root" && process.role != "ingest" && process.role != "merger";
  });
  return start_survey(env, cluster, std::move(processes), kPatience, std::move(done));
}

}  // namespace halvard::gateway
