#include "cluster/state/own_disk.hpp"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/error.hpp"
#include "cluster/access/label.hpp"
#include "cluster/access/level_record.hpp"
#include "cluster/state/hindrance.hpp"
#include "cluster/state/survey.hpp"
#include "platform/files.hpp"
#include "storage/log/continuity.hpp"
#include "storage/log/node.hpp"
#include "storage/store/journal_file.hpp"
#include "storage/store/no_disk.hpp"
#include "storage/store/record.hpp"

namespace halvard::cluster {
namespace {

namespace fs = std::filesystem;

constexpr Duration kDiskRecheckPause = 500ms;
constexpr const char* kForeignAdvice =
    "It is left untouched. Put the right disk or an empty directory in its place.";
/// Has a folder for each process, with a copy of the label that it last wrote.
constexpr const char* kDisksInUse = "disks";

/// Is there if the process's directory was a mount point when it was last used.
fs::path mount_marker(const Cluster& cluster, const Address& address) {
  return cluster.data / "mounts" / cluster.data_of(address).filename();
}

bool is_mount_point(const fs::path& directory) {
  struct statx facts {};
  return ::statx(AT_FDCWD, directory.c_str(), 0, 0, &facts) == 0 &&
         (facts.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
}

class DiskAdmission {
 public:
  DiskAdmission(shell::RealEnv& env, const Cluster& cluster, const Process& process)
      : cluster_(cluster), own_(process), env_(env) {}

  void run() {
    note_hindrance(cluster_, own_.address(), std::nullopt);
    while (const std::optional<std::string> objection = try_to_take()) {
      problem_ = *objection;
      note_hindrance(cluster_, own_.address(), Hindrance{kExcludedState, problem_});
      if (own_.role == "log" && !node_ && other_logs_have_disks()) answer_as_empty();
      env_.run_for(kDiskRecheckPause);
    }
    note_hindrance(cluster_, own_.address(), std::nullopt);
  }

 private:
  fs::path directory() const { return cluster_.data_of(own_.address()); }
  fs::path in_use() const { return cluster_.run_directory() / kDisksInUse / own_.address(); }

  std::optional<std::string> try_to_take() {
    try {
      if (auto objection = disk_objection(cluster_, own_.address())) return objection;
      if (const auto cause = why_too_old(program_levels(), read_level(directory())))
        return fmt::format("{} is left untouched, since {}.", directory().string(), *cause);
      const std::optional<Label> label = read_label(directory());
      const bool known = own_.role != "log" || (label && label == read_label(in_use()));
      const log::Continuity history = known ? log::Continuity() : check_history();
      // The wait for etcd may have been long.
      if (label != read_label(directory()))
        return directory().string() + " has just been replaced.";
      if (!history.contradiction.empty()) {
        return fmt::format(
            "{} is from another history, such as a clone's or one that a restore undid: {}. {} If "
            "most log nodes say so, it is etcd that is wrong: stop every host, empty its three "
            "directories, and start again.",
            directory().string(), history.contradiction, kForeignAdvice);
      }
      take(history);
      return std::nullopt;
    } catch (const std::runtime_error& error) {
      return fmt::format("Its directory cannot be used, and is being tried again: {}.",
                         error.what());
    }
  }

  log::Continuity check_history() {
    const auto notes = store::load_value<store::Notes>(*files_, directory() / store::kNotesFile);
    std::optional<log::Continuity> found;
    const log::ContinuityCheck check(
        env_, cluster_.facility.addresses("log"), notes.value_or(store::Notes()),
        [&found](log::Continuity result) { found = std::move(result); });
    bool testifying = false;
    while (!found) {
      const auto has_news = [&] { return found || check.refounding() != testifying; };
      if (!env_.run_until(has_news, kDiskRecheckPause) && (problem_.empty() || testifying)) {
        note_hindrance(cluster_, own_.address(), Hindrance{kWaitingState, check.trouble()});
      }
      if (!check.refounding() || std::exchange(testifying, true)) continue;
      env_.answer(log::Inquiry::kType, [said = Packet::of(check.testimony())](
                                           const Message& /*asked*/) { return said; });
    }
    return std::move(found).value_or(log::Continuity());
  }

  void take(const log::Continuity& history) {
    // This fails on a disk that is read-only, or another user's.
    shell::make_private_directory(directory());
    if (history.unproven) fs::remove_all(directory() / "blobs");
    try {
      if (!history.notes.empty())
        store::save_record(*files_, directory() / store::kNotesFile, encode_rope(history.notes));
      leave_marks();
    } catch (const std::runtime_error& error) {
      // Only the process can make room on a full disk, and the next start checks it again.
      if (history.unproven) throw;
      spdlog::warn("starting without a new label: {}", error.what());
    }
  }

  void leave_marks() {
    const Label label{cluster_.identity, directory().filename(), env_.random()};
    write_label(directory(), label);
    raise_level(directory(), read_level(cluster_.data));
    shell::make_private_directory(in_use());
    write_label(in_use(), label);
    const fs::path marker = mount_marker(cluster_, own_.address());
    if (!is_mount_point(directory())) {
      fs::remove(marker);
    } else if (!fs::exists(marker)) {
      shell::make_private_directory(marker.parent_path());
      shell::write_private_file(marker, "");
    }
  }

  /// The log bears one lost disk. If several are only out of reach, none may pass for lost.
  bool other_logs_have_disks() {
    std::vector<Process> others = cluster_.facility.processes("log");
    std::erase(others, own_);
    return std::ranges::all_of(survey(env_, cluster_, others).processes, [](const Finding& other) {
      return other.answered && other.report.state != kExcludedState;
    });
  }

  /// After a power loss, no stream opens until each of its nodes has said what it holds.
  void answer_as_empty() {
    env_.answer_reports([this] { return Report{.state = kExcludedState, .problems = {problem_}}; });
    node_ = log::make_node(env_, no_disk_, cluster_.roster(), {});
  }

  const Cluster& cluster_;
  const Process& own_;
  shell::RealEnv& env_;
  std::shared_ptr<store::FileSystem> files_ = store::local_file_system();
  std::string problem_;
  store::NoDisk no_disk_{env_};
  std::unique_ptr<Role> node_;
};

}  // namespace

std::optional<std::string> disk_objection(const Cluster& cluster, const Address& address) {
  const fs::path directory = cluster.data_of(address);
  const fs::path marker = mount_marker(cluster, address);
  std::error_code unreadable;
  if (fs::exists(marker) && fs::exists(directory, unreadable) && !is_mount_point(directory)) {
    return fmt::format(
        "No disk is mounted at {}, where one was. It starts when one is. If none will be, delete "
        "{}.",
        directory.string(), marker.string());
  }
  const std::optional<Label> label = read_label(directory);
  if (!label || (label->cluster == cluster.identity && label->owner == directory.filename()))
    return std::nullopt;
  const std::string whose = label->cluster == cluster.identity
                                ? "this cluster"
                                : fmt::format("another cluster, {:016x}", label->cluster);
  return fmt::format("{} belongs to {} of {}. {}", directory.string(), label->owner, whose,
                     kForeignAdvice);
}

bool holds_own_data(const Cluster& cluster, const Address& address) {
  std::error_code unreadable;
  if (cluster.data.empty() || !fs::is_directory(cluster.data_of(address), unreadable)) return false;
  const std::optional<Hindrance> hindrance = find_hindrance(cluster, address);
  return !disk_objection(cluster, address) && !(hindrance && hindrance->state == kExcludedState);
}

void await_own_disk(shell::RealEnv& env, const Cluster& cluster, const Process& process) {
  DiskAdmission(env, cluster, process).run();
}

void forget_disks_in_use(const fs::path& run_directory) {
  fs::remove_all(run_directory / kDisksInUse);
}

}  // namespace halvard::cluster
