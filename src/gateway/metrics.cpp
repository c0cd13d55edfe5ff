#include "gateway/metrics.hpp"

#include <algorithm>
#include <cmath>
#include <iterator>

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
  for (const auto& [name, value] : report.metrics) add_sample(families, name, labels, value);
}

}  // namespace

std::string format_metrics(const std::vector<ProcessReport>& reports) {
  Families families;
  for (const auto& [process, report] : reports) {
    const std::string labels =
        fmt::format("{},{},{}", label("instrument", process.instrument),
                    label("role", process.role), label("process", process.name()));
    add_sample(families, "up", labels, report.state == kUnreachable ? 0 : 1);
    add_report(families, report, labels);
    for (const Report& part : report.parts) {
      add_report(families, part, labels + "," + label("part", part.name));
    }
  }
  std::string text;
  for (const auto& [name, samples] : families) {
    text += fmt::format("# TYPE halvard_{} {}\n{}", name,
                        name.ends_with("_total") ? "counter" : "gauge", samples);
  }
  return text;
}

}  // namespace halvard::gateway
