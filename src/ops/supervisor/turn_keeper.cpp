#include "ops/supervisor/turn_keeper.hpp"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>

#include "base/error.hpp"
#include "cluster/access/presence.hpp"
#include "cluster/state/survey.hpp"
#include "model/instrument/kept_tables.hpp"
#include "ops/supervisor/installed_program.hpp"
#include "ops/supervisor/spawn.hpp"
#include "platform/files.hpp"

namespace halvard::cluster {
namespace {

/// A command that has given no notice for this long has died.
constexpr Duration kClaimLife = 10s;
/// The answer to the order goes out first.
constexpr Duration kAnswerHeadStart = 50ms;

uint64_t sum_of_file(const std::filesystem::path& file) {
  return checksum(Bytes::copy_of(shell::read_file(file)).span());
}

}  // namespace

TurnKeeper::TurnKeeper(shell::RealEnv& env, const UpOptions& options, const Cluster& cluster,
                       Healer& healer, std::function<void()> apply)
    : env_(env), options_(options), cluster_(cluster), healer_(healer), apply_(std::move(apply)) {
  note_facility_file();
  env_.answer(ProgramRequest::kType, [this](const Message& message) {
    const auto request = decode<ProgramRequest>(message.body).value_or(ProgramRequest());
    return Packet::of(describe_program(request.trying));
  });
  env_.answer(TurnNotice::kType, [this](const Message& message) {
    return Packet::of(take_notice(decode<TurnNotice>(message.body).value_or(TurnNotice())));
  });
}

void TurnKeeper::note_facility_file() {
  files_in_force_ = {{options_.facility_file, 0}};
  try {
    for (const Instrument& instrument : load_facility(options_.facility_file).instruments) {
      for (const std::string& table : pixel_tables_of(instrument)) {
        if (!files_in_force_.contains(table)) files_in_force_[table] = sum_of_file(table);
      }
    }
    files_in_force_[options_.facility_file] = sum_of_file(options_.facility_file);
  } catch (const Error& error) {
    // They were sound a moment ago, so they count as edited.
    spdlog::warn("{}", error.what());
  }
}

ProgramReport TurnKeeper::describe_program(bool trying) const {
  ProgramReport report{.version = options_.version,
                       .oldest = program_levels().oldest,
                       .newest = program_levels().newest,
                       .level = read_level(cluster_.data),
                       .start = start_,
                       .outdated = is_outdated(),
                       .stood_down = handover_ && handover_->done()};
  try {
    if (trying) require_fit_to_restart();
  } catch (const Error& error) {
    report.objection = error.what();
  }
  return report;
}

bool TurnKeeper::is_outdated() const {
  const std::string installed = identity_of_program(own_program());
  return std::ranges::any_of(claimed_addresses(cluster_.run_directory()), [&](const Address& one) {
    const std::optional<int> pid = cluster_.pid_of(one);
    return pid && !one.starts_with("etcd-") && identity_of_running(*pid) != installed;
  });
}

// A new `halvard up` would apply an edit on this host alone, or end because of it.
void TurnKeeper::require_fit_to_restart() const {
  for (const auto& [file, sum] : files_in_force_) {
    if (sum_of_file(file) == sum) continue;
    throw Error("{} has been edited. Put it in force first, with `halvard reload --all`",
                file.string());
  }
  require_fit_program(options_.facility_file, cluster_.data);
}

TurnReply TurnKeeper::take_notice(const TurnNotice& notice) {
  if (claim_.waiting() && notice.command != command_) return {.taken = true};
  command_ = notice.command;
  claim_ = notice.last ? Pending() : env_.after(kClaimLife, [] {});
  // A command that has only just begun knows nothing of the hosts that a dead one sent away.
  if (notice.leave_ns > 0)
    healer_.give_leave({notice.hosts.begin(), notice.hosts.end()}, Duration(notice.leave_ns));
  return {};
}

bool TurnKeeper::obey(const SupervisorOrder& order) {
  switch (order.kind) {
    case SupervisorOrder::Kind::kUpgrade:
      require_fit_to_restart();
      step_ = env_.after(kAnswerHeadStart, [this] { upgrade(); });
      return true;
    case SupervisorOrder::Kind::kStandDown:
      spdlog::info("handing this host's work over, for a reboot");
      handover_.emplace(env_, cluster_, order.leaving);
      step_ = env_.after(Duration(order.limit_ns), [this] { resume(); });
      apply_();
      return true;
    case SupervisorOrder::Kind::kResume:
      resume();
      return true;
    default:
      return false;
  }
}

void TurnKeeper::upgrade() {
  spdlog::info("becoming the program at {}", own_program().string());
  std::error_code absent;
  std::filesystem::remove_all(workers_programs(cluster_.run_directory()), absent);
  try {
    become_installed_program();
  } catch (const Error& error) {
    spdlog::error("{}", error.what());
  }
}

void TurnKeeper::resume() {
  if (!handover_) return;
  spdlog::info("going back to work without a reboot");
  handover_.reset();
  step_.cancel();
  apply_();
}

void TurnKeeper::add_to(Report& report) const {
  if (!handover_) return;
  report.parts.push_back(
      {.name = kStoodDownPart,
       .problems = {"It has handed its work over, and runs nothing until it has been rebooted or "
                    "`halvard reboot` has given up."}});
}

}  // namespace halvard::cluster
