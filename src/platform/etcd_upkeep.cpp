#include "platform/etcd_upkeep.hpp"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "platform/etcd_client.hpp"

namespace halvard::shell {
namespace {

using nlohmann::json;

/// Defragmenting pauses a member, so it waits until this much, and half of the file, is unused.
constexpr double kLeastUnusedBytes = 32 << 20;
constexpr Duration kUpkeepCallLimit = 30s;
/// etcd calls this an error, but gives it only once the earlier compaction has done its work.
constexpr std::string_view kAlreadyCompacted = "required revision has been compacted";

/// The gateway writes 64-bit numbers as strings, and leaves zeros out.
double size_at(const json& status, const char* key) {
  return std::stod(status.value(key, "0"));
}

bool has_alarm(const json& status, std::string_view alarm) {
  return status.value("errors", json::array()).dump().find(alarm) != std::string::npos;
}

}  // namespace

Report etcd_report(const json& status) {
  Report report;
  const std::string leader = status.value("leader", "0");
  if (leader == "0") {
    report.state = "electing";
    report.problems.emplace_back(
        "It has no leader. Frames go on, but no ingest or root can take over until two of the "
        "three etcd members reach each other.");
  }
  const bool full = has_alarm(status, "NOSPACE");
  const bool corrupt = has_alarm(status, "CORRUPT");
  if (full) {
    report.problems.emplace_back(
        "etcd has raised its NOSPACE alarm and takes no change, so no ingest or root can take "
        "over. `halvard up` is compacting it, and then lifts the alarm.");
  }
  if (corrupt) {
    report.problems.emplace_back(
        "etcd has raised its CORRUPT alarm, so no ingest or root can take over. Stop the members "
        "and empty all three directories; all that etcd holds is rebuilt.");
  }
  report.metrics = {
      {"etcd_leader", leader == status.value("/header/member_id"_json_pointer, "") ? 1 : 0},
      {"etcd_alarms", (full ? 1 : 0) + (corrupt ? 1 : 0)},
      {"etcd_size_bytes", size_at(status, "dbSize")},
      {"etcd_used_bytes", size_at(status, "dbSizeInUse")}};
  return report;
}

EtcdUpkeep::EtcdUpkeep(RealEnv& env, std::function<std::vector<size_t>()> members, Duration pause)
    : env_(env), members_(std::move(members)), pause_(pause) {
  check_next();
}

void EtcdUpkeep::call(std::string_view path, const json& request, Then then) {
  auto guarded = Pending::guard(EtcdClient::Done(
      [this, then = std::move(then)](const json* reply, const std::string& failure, bool /*sent*/) {
        if (reply != nullptr) return then(*reply);
        if (failure.find(kAlreadyCompacted) != std::string::npos) return then(json::object());
        check_next();
      }));
  step_ = std::move(guarded.first);
  env_.etcd().call(member_, path, request, kUpkeepCallLimit, guarded.second);
}

void EtcdUpkeep::check_next() {
  if (due_.empty()) {
    step_ = env_.after(pause_, [this] {
      due_ = members_();
      check_next();
    });
    return;
  }
  member_ = due_.back();
  due_.pop_back();
  call("maintenance/status", json::object(), [this](const json& status) { shrink(status); });
}

void EtcdUpkeep::shrink(const json& status) {
  const double used = size_at(status, "dbSizeInUse");
  const double unused = size_at(status, "dbSize") - used;
  if (!has_alarm(status, "NOSPACE") && unused < std::max(used, kLeastUnusedBytes))
    return check_next();
  spdlog::info("compacting and defragmenting etcd-{}, of {:.0f} MB", member_,
               (used + unused) / 1e6);
  const json revision = status.value("/header/revision"_json_pointer, "0");
  call("kv/compaction", {{"revision", revision}, {"physical", true}}, [this](const json&) {
    call("maintenance/defragment", json::object(), [this](const json&) { lift_alarms(); });
  });
}

// An alarm may name a member that has since left. One that is still full raises its own again.
void EtcdUpkeep::lift_alarms() {
  call("maintenance/alarm", {{"action", "GET"}}, [this](const json& reply) {
    for (json alarm : reply.value("alarms", json::array())) {
      if (alarm.value("alarm", "") != "NOSPACE") continue;
      alarm["action"] = "DEACTIVATE";
      return call("maintenance/alarm", alarm, [this](const json& lifted) {
        lifted.contains("alarms") ? lift_alarms() : check_next();
      });
    }
    check_next();
  });
}

}  // namespace halvard::shell
