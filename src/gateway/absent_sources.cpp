#include "gateway/absent_sources.hpp"

namespace halvard::gateway {
namespace {

/// The answer to a command waits for this. A source soon leaves an ingest that is slower.
constexpr Duration kIngestAnswerLimit = 500ms;

}  // namespace

std::shared_ptr<void> find_absent_sources(shell::RealEnv& env, const cluster::Cluster& cluster,
                                          const Instrument& instrument,
                                          std::function<void(std::vector<std::string>)> done) {
  std::vector<cluster::Process> ingests = cluster.facility.processes();
  std::erase_if(ingests, [&](const cluster::Process& process) {
    return process.role != "ingest" || process.instrument != instrument.name;
  });
  auto conclude = [&instrument, done = std::move(done)](const cluster::Survey& survey) {
    std::vector<std::string> absent;
    for (const SourceSpec& source : instrument.sources) absent.push_back(source.name);
    for (const cluster::Finding& ingest : survey.processes) {
      for (const Report& source : ingest.report.parts) {
        if (source.state != "absent") std::erase(absent, source.name);
      }
    }
    done(std::move(absent));
  };
  return start_survey(env, cluster, std::move(ingests), kIngestAnswerLimit, std::move(conclude));
}

}  // namespace halvard::gateway
