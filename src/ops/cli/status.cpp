#include <fmt/format.h>

#include <boost/asio/thread_pool.hpp>
#include <nlohmann/json.hpp>

#include <algorithm>

#include "base/error.hpp"
#include "cluster/state/fill_forecast.hpp"
#include "cluster/state/survey.hpp"
#include "ops/cli/cluster_option.hpp"
#include "ops/cli/command.hpp"
#include "platform/loop.hpp"

namespace halvard::cli {
namespace {

using cluster::Finding;
using Json = nlohmann::ordered_json;

/// Beyond these, the text gives only counts. `--json` has everything.
constexpr size_t kMaxProblemsShown = 40;
constexpr size_t kMaxNamesShown = 3;
constexpr size_t kMaxTracesShown = 5;
constexpr size_t kHostsPerThread = 16;
constexpr size_t kMaxDialThreads = 8;

Json to_json(const Finding& finding, const cluster::Facility& facility, bool metrics) {
  const cluster::Process& process = finding.process;
  Json entry{{"role", process.role},
             {"name", process.role == "up" ? finding.report.name : process.name()},
             {"instrument", process.instrument.empty() ? Json() : Json(process.instrument)},
             {"pid", finding.pid ? Json(*finding.pid) : Json()},
             {"state", finding.report.state},
             {"host", process.host},
             {"problems", finding.report.problems}};
  if (process.role == "worker") entry["node"] = cluster::node_of(facility, process).name();
  if (process.role == "up") {
    entry["drained"] = std::ranges::count(facility.drained, process.host) > 0;
    entry["replaced"] = facility.is_replaced(process.host);
  }
  if (metrics) entry["metrics"] = finding.report.metrics;
  return entry;
}

Json to_json(const cluster::Trace& trace) {
  const SlowFrame& frame = trace.frame;
  Json entry{{"instrument", trace.instrument}, {"seq", frame.number},
             {"frames", frame.frames},         {"age_seconds", frame.age_seconds},
             {"seconds", frame.seconds()},     {"step", frame.longest_step().first},
             {"awaited", Json::array()}};
  for (size_t index = 0; index < trace.hosts.size(); ++index) {
    const std::string& host = trace.hosts[index];
    entry["awaited"].push_back(
        {{"name", frame.awaited[index]}, {"host", host.empty() ? Json() : Json(host)}});
  }
  for (const auto& [step, seconds] : frame.steps) entry["steps"][step] = seconds;
  return entry;
}

void print_traces(std::vector<cluster::Trace> traces) {
  if (traces.empty()) return;
  std::ranges::sort(traces, std::greater(),
                    [](const cluster::Trace& trace) { return trace.frame.seconds(); });
  traces.resize(std::min(traces.size(), kMaxTracesShown));
  fmt::print("\nThe slowest recent frames:\n");
  for (const cluster::Trace& trace : traces) fmt::print("  {}\n", trace.sentence());
}

void print_json(const cluster::Survey& survey, const cluster::Facility& facility, bool metrics) {
  Json all{{"processes", Json::array()}, {"hosts", Json::array()}};
  for (const Finding& one : survey.processes)
    all["processes"].push_back(to_json(one, facility, metrics));
  for (const Finding& one : survey.supervisors)
    all["hosts"].push_back(to_json(one, facility, metrics));
  all["slow_frames"] = Json::array();
  for (const cluster::Trace& trace : survey.traces) all["slow_frames"].push_back(to_json(trace));
  fmt::print("{}\n", all.dump(-1, ' ', false, Json::error_handler_t::replace));
}

/// One line for each role of each instrument, such as `powder  worker  199 running, 1 paused`.
void print_counts(const std::vector<Finding>& findings) {
  size_t width = 0;
  for (const Finding& one : findings) width = std::max(width, one.process.instrument.size());
  for (auto next = findings.begin(); next != findings.end();) {
    const cluster::Process& first = next->process;
    std::map<std::string, size_t> counts;
    for (; next != findings.end() && next->process.role == first.role &&
           next->process.instrument == first.instrument;
         ++next) {
      ++counts[next->report.state];
    }
    std::vector<std::string> words;
    words.reserve(counts.size());
    for (const auto& [state, count] : counts) words.push_back(fmt::format("{} {}", count, state));
    fmt::print("{:{}}  {:9} {}\n", first.instrument, width, first.role, fmt::join(words, ", "));
  }
}

void print_idle_hosts(const cluster::Facility& facility) {
  std::vector<std::string> drained = facility.drained;
  std::erase_if(drained, [&](const std::string& host) { return facility.is_replaced(host); });
  if (!drained.empty()) fmt::print("\nDrained: {}\n", fmt::join(drained, ", "));
  if (!facility.replaced.empty())
    fmt::print("\nReplaced, until they answer again: {}\n", fmt::join(facility.replaced, ", "));
}

/// Each sentence once, after the names of those that it is about.
void print_problems(const cluster::Survey& survey) {
  std::vector<std::pair<std::string, std::vector<std::string>>> problems;
  const auto add = [&](const std::string& name, const Report& report) {
    for (const std::string& problem : report.problems) {
      auto same = std::ranges::find(problems, problem, &decltype(problems)::value_type::first);
      if (same == problems.end()) same = problems.insert(same, {problem, {}});
      same->second.push_back(name);
    }
  };
  for (const auto* findings : {&survey.supervisors, &survey.processes}) {
    for (const Finding& one : *findings) {
      add(one.report.name, one.report);
      if (one.process.role == "node") continue;
      for (Report part : one.report.parts) {
        std::erase_if(part.problems, [&](const std::string& problem) {
          return std::ranges::count(one.report.problems, part.name + ": " + problem) > 0;
        });
        add(one.report.name + " " + part.name, part);
      }
    }
  }
  fmt::print("\n{}", problems.empty() ? "Nothing is wrong.\n" : "");
  for (size_t i = 0; i < std::min(problems.size(), kMaxProblemsShown); ++i) {
    const auto& [problem, names] = problems[i];
    const size_t shown = std::min(names.size(), kMaxNamesShown);
    fmt::print("{}{}: {}\n", fmt::join(std::span(names).first(shown), ", "),
               shown < names.size() ? fmt::format(" and {} more", names.size() - shown) : "",
               problem);
  }
  if (problems.size() > kMaxProblemsShown) {
    fmt::print("There are {} more problems; --json lists them all.\n",
               problems.size() - kMaxProblemsShown);
  }
}

struct StatusArguments {
  std::string instrument;
  bool json = false;
  bool metrics = false;
};

/// It has no links to keep, so its time goes on a handshake with each host.
cluster::Survey survey_once(const cluster::Cluster& cluster,
                            std::vector<cluster::Process> processes) {
  shell::RealEnv env("status", cluster.network());
  boost::asio::thread_pool threads(
      std::min(1 + cluster.facility.host_names().size() / kHostsPerThread, kMaxDialThreads));
  env.loop().dial_threads = &threads;
  const Duration limit = 1s + processes.size() * 500us;
  return cluster::survey(env, cluster, std::move(processes), limit);
}

int show_status(const cluster::Cluster& cluster, const StatusArguments& options) {
  if (!cluster.credentials.member()) {
    throw Error(
        "a token cannot ask the processes themselves; see the page's health view, or use "
        "the client.toml of a data directory");
  }
  std::vector<cluster::Process> processes = cluster.facility.processes();
  if (!options.instrument.empty()) {
    const std::string& name = cluster.facility.instrument(options.instrument).name;
    std::erase_if(processes, [&](const cluster::Process& process) {
      return !process.instrument.empty() && process.instrument != name;
    });
  }
  cluster::Survey survey = survey_once(cluster, std::move(processes));
  std::erase_if(survey.processes,
                [](const Finding& one) { return one.report.state == cluster::kReplacedState; });
  if (std::ranges::none_of(survey.processes,
                           [](const Finding& one) { return one.pid.has_value(); }) &&
      std::ranges::none_of(survey.supervisors, &Finding::answered)) {
    throw Error(
        "no process of the cluster of {} is running or can be reached; `halvard up` starts it",
        cluster.file.string());
  }
  if (options.json) {
    print_json(survey, cluster.facility, options.metrics);
  } else {
    print_counts(survey.processes);
    print_idle_hosts(cluster.facility);
    if (const auto forecast = cluster::forecast_filling(survey))
      fmt::print("\n{}\n", forecast->sentence());
    print_traces(survey.traces);
    print_problems(survey);
  }
  return 0;
}

Action define_status(CLI::App& command) {
  auto options = std::make_shared<StatusArguments>();
  command.add_option("instrument", options->instrument,
                     "Only this instrument and the shared roles");
  CLI::Option* json = command.add_flag("--json", options->json, "List every process, as JSON");
  command.add_flag("--metrics", options->metrics, "Add each process's metrics")->needs(json);
  return [options, load = cluster_option(command)] { return show_status(load(), *options); };
}

const Subcommand kStatus("status", "Say what is running, and what is wrong", define_status);

}  // namespace
}  // namespace halvard::cli
