#include "cluster/state/traces.hpp"

#include <fmt/format.h>

namespace halvard::cluster {
namespace {

std::string host_of_awaited(const Facility& facility, const std::string& name) {
  const std::optional<Process> process = facility.find(name);
  return process ? process->host : "";
}

void count_by_host(const Facility& facility, std::map<std::string, double>& metrics) {
  const std::string prefix = fmt::format("{}/", kAwaitedMetric);
  for (const auto& [name, value] : std::exchange(metrics, {})) {
    const std::string host =
        name.starts_with(prefix) ? host_of_awaited(facility, name.substr(prefix.size())) : "";
    metrics[host.empty() ? name : prefix + host] += value;
  }
}

}  // namespace

std::string Trace::sentence() const {
  std::vector<std::string> names;
  for (size_t index = 0; index < hosts.size(); ++index) {
    const std::string& name = frame.awaited[index];
    names.push_back(hosts[index].empty() ? "the source " + name : name + " on " + hosts[index]);
  }
  const auto& [step, seconds] = frame.longest_step();
  return fmt::format(
      "{:.0f} s ago, {} took {:.0f} ms. The step '{}' took {:.0f} ms, waiting for {}.",
      frame.age_seconds,
      frame.frames == 1 ? fmt::format("a frame of {}", instrument)
                        : fmt::format("the slowest of {} frames of {}", frame.frames, instrument),
      1e3 * frame.seconds(), step, 1e3 * seconds, fmt::join(names, " or "));
}

std::vector<Trace> take_traces(const Facility& facility, const Process& root, Report& report) {
  count_by_host(facility, report.metrics);
  std::vector<Trace> traces;
  for (Report& part : std::exchange(report.parts, {})) {
    std::optional<SlowFrame> frame = SlowFrame::from_part(part);
    if (!frame) {
      report.parts.push_back(std::move(part));
      continue;
    }
    Trace& trace = traces.emplace_back(Trace{root.instrument, std::move(*frame)});
    for (const std::string& name : trace.frame.awaited)
      trace.hosts.push_back(host_of_awaited(facility, name));
  }
  return traces;
}

}  // namespace halvard::cluster
