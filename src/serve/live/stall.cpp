#include "serve/live/stall.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <span>

namespace halvard::gateway {
namespace {

constexpr size_t kNamesShown = 4;
constexpr std::string_view kSourcesWait =
    "Sources keep new events for as long as their buffers last. What was saved is safe";
/// Events may be lost for good before any process has found that out.
constexpr std::string_view kUnlessLost =
    "unless every copy of some events is lost; `halvard status` names such a loss once it is "
    "found.";
constexpr std::string_view kCountsWait =
    "What was saved is safe, and will be counted when frames resume";

std::string listed(std::span<const std::string> names) {
  if (names.size() == 1) return names.front();
  const size_t shown = std::min(names.size() - 1, kNamesShown);
  const size_t rest = names.size() - shown;
  return fmt::format("{} and {}", fmt::join(names.first(shown), ", "),
                     rest == 1 ? names.back() : fmt::format("{} more", rest));
}

/// The processes of one role.
struct Group {
  Group(const cluster::Survey& survey, std::string_view role) {
    for (const cluster::Finding& finding : survey.processes) {
      if (finding.process.role != role) continue;
      if (!finding.answered || finding.report.state == "failed") {
        down.push_back(finding.process.name());
        continue;
      }
      ++working;
      leads = leads || finding.report.state == "leader";
      // A root lists first the problems that hold frames up, and says how many those are.
      const auto stopping = finding.report.metrics.find("frame_problems");
      if (stopping != finding.report.metrics.end() && stopping->second == 0) continue;
      if (trouble.empty() && !finding.report.problems.empty()) {
        trouble = finding.report.problems.front();
        if (trouble.ends_with('.')) trouble.pop_back();
      }
    }
  }

  std::vector<std::string> down;
  size_t working = 0;
  bool leads = false;
  /// The first problem that a working one reports, other than a warning.
  std::string trouble;
};

}  // namespace

std::string explain_overdue_pulses() {
  return fmt::format(
      "No pulses arrive from the timing source, which has not signed off. Frames resume when it is "
      "back. What was saved is safe, {}",
      kUnlessLost);
}

std::vector<std::string> silent_mergers(const cluster::Survey& survey) {
  return Group(survey, "merger").down;
}

std::string explain_missing(const std::vector<std::string>& missing,
                            const std::vector<std::string>& silent_mergers) {
  const std::string cause = silent_mergers.empty()
                                ? ""
                                : fmt::format("No answer comes from {}. ", listed(silent_mergers));
  return fmt::format(
      "{}Counts from {} are missing, so windows stay partial and a run cannot finish. What was "
      "saved "
      "is safe, and they are corrected when the rest arrives, {}",
      cause, listed(missing), kUnlessLost);
}

std::optional<std::string> explain_stall(const cluster::Survey& survey, const Symptoms& symptoms) {
  const Group logs(survey, "log");
  const Group ingests(survey, "ingest");
  const Group roots(survey, "root");
  // Among many log nodes, two that are down need not hold any stream of this instrument.
  if (logs.down.size() >= 2 && (logs.working < 2 || !ingests.trouble.empty() ||
                                (!roots.trouble.empty() && !symptoms.pulses_overdue))) {
    return fmt::format("The log nodes {} are down or out of reach, so nothing new is saved. {}, {}",
                       listed(logs.down), kSourcesWait, kUnlessLost);
  }
  if (ingests.working == 0) {
    return fmt::format("No ingest answers ({}), so nothing new is saved. {}, {}",
                       listed(ingests.down), kSourcesWait, kUnlessLost);
  }
  if (roots.working == 0) {
    return fmt::format("No root answers ({}), so no frames are made. {}, {}", listed(roots.down),
                       kCountsWait, kUnlessLost);
  }
  if (!ingests.trouble.empty()) {
    return fmt::format("A source is held up ({}). {}, {}", ingests.trouble, kSourcesWait,
                       kUnlessLost);
  }
  if (roots.leads && symptoms.pulses_overdue && !roots.trouble.empty()) {
    return explain_overdue_pulses();
  }
  if (roots.leads && !symptoms.missing.empty())
    return explain_missing(symptoms.missing, silent_mergers(survey));
  if (roots.leads && roots.trouble.empty()) return std::nullopt;
  return fmt::format("No frames are made ({}). {}, {}",
                     roots.trouble.empty() ? "no root has taken the lead yet" : roots.trouble,
                     kCountsWait, kUnlessLost);
}

}  // namespace halvard::gateway
