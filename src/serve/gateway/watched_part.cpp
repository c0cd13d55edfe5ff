#include "serve/gateway/watched_part.hpp"

#include <algorithm>

namespace halvard::gateway {
namespace {

using Names = std::vector<std::string>;

/// A stream's name has its instrument's between slashes, and a file's may have it before a plus.
bool has_any_of(std::string word, const Names& names) {
  std::ranges::replace(word, '+', '/');
  word = '/' + word + '/';
  return std::ranges::any_of(names, [&](const std::string& name) {
    return word.find('/' + name + '/') != std::string::npos;
  });
}

/// A name may be a common word too, so it counts only in a path, after "of" or before a colon.
std::string without_names(const std::string& text, const Names& names) {
  std::string kept;
  for (size_t at = 0; at < text.size();) {
    size_t end = std::min(text.find_first_of(" \n,:;'\"()[]", at), text.size());
    while (end > at && text[end - 1] == '.') --end;
    const std::string word = text.substr(at, std::max<size_t>(end - at, 1));
    at += word.size();
    const bool may_be_name =
        word.find('/') != std::string::npos || kept.ends_with(" of ") || text[at] == ':';
    kept += may_be_name && has_any_of(word, names) ? "another instrument" : word;
  }
  return kept;
}

void hide_names(Report& report, const Names& names) {
  report.state = without_names(report.state, names);
  for (std::string& problem : report.problems) problem = without_names(problem, names);
  for (Report& part : report.parts) hide_names(part, names);
}

}  // namespace

cluster::Survey watched_part(cluster::Survey survey, Names instruments, const MayWatch& may_watch) {
  std::erase_if(instruments, may_watch);
  std::erase_if(survey.processes, [&](const cluster::Finding& one) {
    return !one.process.instrument.empty() && !may_watch(one.process.instrument);
  });
  for (cluster::Finding& finding : survey.processes) {
    if (!finding.process.instrument.empty()) continue;
    const std::string& role = finding.process.role;
    std::erase_if(finding.report.parts, [&](const Report& part) {
      return (role == "log" || role == "gateway") &&
             !may_watch(part.name.substr(0, part.name.find('/')));
    });
    std::erase_if(finding.report.metrics, [&](const auto& metric) {
      const size_t slash = metric.first.find('/');
      return role == "archiver" && slash != std::string::npos &&
             !may_watch(metric.first.substr(slash + 1));
    });
    hide_names(finding.report, instruments);
  }
  for (cluster::Finding& finding : survey.supervisors) hide_names(finding.report, instruments);
  return survey;
}

}  // namespace halvard::gateway
