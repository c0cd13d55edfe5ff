#include "ops/supervisor/protocol.hpp"

#include <fstream>
#include <set>

#include "base/error.hpp"
#include "cluster/access/host_record.hpp"
#include "cluster/state/survey.hpp"
#include "platform/files.hpp"

namespace halvard::cluster {
namespace {

constexpr const char* kProtocolFile = "protocol";

[[noreturn]] void refuse_mixed_versions(const std::string& host) {
  throw Error(
      "{} runs a version of Halvard that cannot work beside this one. To change versions, stop "
      "every host with `halvard down`, install the program on each, and then start them",
      host);
}

}  // namespace

void note_protocol(const std::filesystem::path& run_directory) {
  shell::write_private_file(run_directory / kProtocolFile, std::to_string(kProtocol));
}

uint32_t noted_protocol(const std::filesystem::path& run_directory) {
  uint32_t noted = 0;
  std::ifstream(run_directory / kProtocolFile) >> noted;
  return noted;
}

void require_own_protocol(const std::filesystem::path& run_directory) {
  if (noted_protocol(run_directory) != kProtocol) refuse_mixed_versions("this host");
}

void require_own_protocol(shell::RealEnv& env, const Cluster& cluster,
                          const std::vector<std::string>& hosts) {
  std::set<std::string> unasked(hosts.begin(), hosts.end());
  std::vector<Process> one_each;
  for (const Process& process : cluster.facility.processes()) {
    if (unasked.erase(process.host) > 0) one_each.push_back(process);
  }
  for (Finding& up : survey(env, cluster, one_each, kHostAnswerLimit).supervisors) {
    if (up.answered && up.report.metrics[kProtocolMetric] != kProtocol) {
      refuse_mixed_versions(up.process.host);
    }
  }
}

}  // namespace halvard::cluster
