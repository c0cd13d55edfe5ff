#include "cluster/access/token_suspension.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <fstream>

#include "base/error.hpp"
#include "cluster/access/source_routes.hpp"
#include "platform/files.hpp"
#include "platform/revocations.hpp"

namespace halvard::cluster {
namespace {

namespace fs = std::filesystem;

fs::path suspension_in(const fs::path& data) {
  return shell::suspension_file(data / "tokens");
}

/// It holds a random name, under which the machine has an empty file.
fs::path machine_mark(const fs::path& data) {
  return data / "tokens.machine";
}

fs::path machines_marks() {
  const fs::path revoked = shell::revocations_directory();
  return revoked.empty() ? revoked : revoked.parent_path() / "directories";
}

/// The machine's half comes first, so a crash between the two suspends nothing.
void mark_machine(const fs::path& data) try {
  if (machines_marks().empty()) throw Error("neither XDG_STATE_HOME nor HOME is set");
  const std::string name = shell::make_token();
  shell::make_private_directory(machines_marks());
  shell::write_private_file(machines_marks() / name, "");
  shell::write_private_file(machine_mark(data), name);
} catch (const std::runtime_error& error) {
  spdlog::warn("a restore would bring revoked tokens back: {}", error.what());
}

}  // namespace

void check_machine(const fs::path& data) {
  if (suspends_tokens(data)) return;
  std::string name;
  if (!(std::ifstream(machine_mark(data)) >> name)) return mark_machine(data);
  std::error_code absent;
  if (machines_marks().empty() || !fs::exists(machines_marks() / name, absent))
    suspend_tokens(data);
}

void suspend_tokens(const fs::path& data) {
  shell::write_private_file(suspension_in(data), "");
}

bool suspends_tokens(const fs::path& data) {
  std::error_code absent;
  return fs::exists(suspension_in(data), absent);
}

void end_suspension(const fs::path& data) {
  if (!suspends_tokens(data)) return;
  std::error_code absent;
  fs::remove(machine_mark(data), absent);
  mark_machine(data);
  fs::remove(suspension_in(data), absent);
}

bool knows_revocations(const Cluster& cluster, const std::string& host, const HostRecord& record) {
  return record.cluster == cluster.identity && !record.guessed && !record.suspends_tokens &&
         std::ranges::any_of(cluster.facility.processes(), [&](const Process& process) {
           return process.host == host && answers_routes(process);
         });
}

}  // namespace halvard::cluster
