#include "serve/gateway/metrics.hpp"

#include <algorithm>
#include <cmath>
#include <iterator>

#include "serve/gateway/metric_help.hpp"

namespace halvard::gateway {
namespace {

/// By metric, its samples' lines. Prometheus wants those of one metric together.
using Families = std::map<std::string, std::string>;

std::string label(std::string_view name, std::string_view value) {
  std::string text = fmt::format("{}=\"", name);
  for (const char character : value) {
    if (character == '\\' || character == '"' || character == '\n') text += '\\';
    text += character == '\n' ? 'n' : character;
  }
  return text + '"';
}

void add_sample(Families& families, std::string name, const std::string& labels, double value) {
  std::ranges::replace_if(
      name, [](unsigned char letter) { return std::isalnum(letter) == 0; }, '_');
  fmt::format_to(std::back_inserter(families[name]), "halvard_{}{{{}}} {}\n", name, labels,
                 std::isnan(value) ? std::nan("") : value);
}

void add_report(Families& families, const Report& report, const std::string& labels) {
  add_sample(families, "problems", labels, static_cast<double>(report.problems.size()));
  add_sample(families, "state", labels + "," + label("state", report.state), 1);
  for (const auto& [name, value] : report.metrics) {
    // A name of the form `NAME/PART` is about a part that has no report of its own here.
    const size_t slash = name.find('/');
    const std::string part =
        slash == std::string::npos ? "" : "," + label("part", name.substr(slash + 1));
    add_sample(families, name.substr(0, slash), labels + part, value);
  }
}

void add_finding(Families& families, const cluster::Finding& finding) {
  if (finding.report.state == cluster::kReplacedState) return;
  const cluster::Process& process = finding.process;
  const std::string labels =
      fmt::format("{},{},{}", label("instrument", process.instrument), label("role", process.role),
                  label("process", process.role == "up" ? process.host : process.name()));
  const bool is_unknown = finding.report.state == cluster::kUnknownState;
  add_sample(families, "up", labels, finding.answered ? 1 : is_unknown ? std::nan("") : 0);
  add_report(families, finding.report, labels);
  // A node's parts are its workers, which are processes too.
  if (process.role == "node") return;
  for (const Report& part : finding.report.parts) {
    add_report(families, part, labels + "," + label("part", part.name));
  }
}

}  // namespace

std::string format_metrics(const cluster::Survey& survey) {
  Families families;
  for (const cluster::Finding& finding : survey.processes) add_finding(families, finding);
  for (const cluster::Finding& finding : survey.supervisors) add_finding(families, finding);
  std::string text;
  for (const auto& [name, samples] : families) {
    text +=
        fmt::format("# HELP halvard_{0} {1}\n# TYPE halvard_{0} {2}\n{3}", name,
                    help_for_metric(name), name.ends_with("_total") ? "counter" : "gauge", samples);
  }
  return text;
}

}  // namespace halvard::gateway
