#include "serve/gateway/absent_sources.hpp"

#include "model/instrument/joining.hpp"

namespace halvard::gateway {
namespace {

/// The answer to a command waits for this.
constexpr Duration kIngestAnswerLimit = 1s;

}  // namespace

std::shared_ptr<void> find_absent_sources(shell::RealEnv& env, const cluster::Cluster& cluster,
                                          const Instrument& instrument,
                                          const std::vector<std::string>& sources,
                                          std::function<void(AbsentSources)> done) {
  struct Search {
    AbsentSources absent;
    size_t unanswered = 0;
    std::function<void(AbsentSources)> done;
    std::vector<std::shared_ptr<void>> surveys;
  };
  const auto search = std::make_shared<Search>(Search{.done = std::move(done)});
  search->absent.names = sources.empty() ? source_names(instrument) : sources;
  // Once every source has been found, a slow ingest is not waited for.
  const auto take = [&state = *search](const cluster::Survey& survey) {
    const cluster::Finding& ingest = survey.processes.front();
    if (!ingest.answered && ingest.report.state != "dead") state.absent.certain = false;
    for (const Report& source : ingest.report.parts) {
      if (source.state != "absent") std::erase(state.absent.names, source.name);
    }
    const bool known = --state.unanswered == 0 || state.absent.names.empty();
    if (known && state.done) std::exchange(state.done, nullptr)(state.absent);
  };
  for (const cluster::Process& ingest : cluster.facility.processes("ingest", instrument.name)) {
    ++search->unanswered;
    search->surveys.push_back(start_survey(env, cluster, {ingest}, kIngestAnswerLimit, take));
  }
  return search;
}

}  // namespace halvard::gateway
