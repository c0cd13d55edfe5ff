#include "serve/gateway/absent_sources.hpp"

namespace halvard::gateway {
namespace {

/// The answer to a command waits for this. A source soon leaves an ingest that is slower.
constexpr Duration kIngestAnswerLimit = 500ms;

}  // namespace

std::shared_ptr<void> find_absent_sources(shell::RealEnv& env, const cluster::Cluster& cluster,
                                          const Instrument& instrument,
                                          std::function<void(std::vector<std::string>)> done) {
  struct Search {
    std::vector<std::string> absent;
    size_t unanswered = 0;
    std::function<void(std::vector<std::string>)> done;
    std::vector<std::shared_ptr<void>> surveys;
  };
  const auto search = std::make_shared<Search>(Search{.done = std::move(done)});
  for (const SourceSpec& source : instrument.sources) search->absent.push_back(source.name);
  // Once every source has been found, a slow ingest is not waited for.
  const auto take = [&state = *search](const cluster::Survey& survey) {
    for (const Report& source : survey.processes.front().report.parts) {
      if (source.state != "absent") std::erase(state.absent, source.name);
    }
    const bool known = --state.unanswered == 0 || state.absent.empty();
    if (known && state.done) std::exchange(state.done, nullptr)(state.absent);
  };
  for (const cluster::Process& ingest : cluster.facility.processes("ingest", instrument.name)) {
    ++search->unanswered;
    search->surveys.push_back(start_survey(env, cluster, {ingest}, kIngestAnswerLimit, take));
  }
  return search;
}

}  // namespace halvard::gateway
