#include "cluster/placement/disk_placement.hpp"

#include <algorithm>
#include <set>

#include "base/error.hpp"
#include "cluster/placement/held_archives.hpp"
#include "cluster/placement/placement.hpp"
#include "cluster/placement/ring.hpp"
#include "model/instrument/names.hpp"
#include "storage/log/placement.hpp"

namespace halvard::cluster {
namespace {

class DiskPlacer {
 public:
  DiskPlacer(const Facility& facility, Places before)
      : facility_(facility),
        listed_(facility.pool.begin(), facility.pool.end()),
        before_(before),
        logs_(std::move(before["log"])),
        archivers_(std::move(before["archiver"])) {
    for (const std::string& host : facility.pool) {
      (std::ranges::count(before[kDrained], host) > 0 ? drained_ : working_).push_back(host);
    }
    // Hosts may have left since the drain.
    while (working_.size() < log::kCopies && !drained_.empty()) {
      // One that healing has replaced is probably dead.
      const auto was_at_work = [&](const std::string& host) {
        return std::ranges::count(before[kReplacedHosts], host) == 0;
      };
      const auto last = std::ranges::find_if(drained_.rbegin(), drained_.rend(), was_at_work);
      const auto chosen = std::prev(last == drained_.rend() ? drained_.end() : last.base());
      working_.push_back(*chosen);
      drained_.erase(chosen);
    }
    // A table by role has them all in its ring.
    for (size_t log = 0; log < logs_.size() && !before.contains(kRing); ++log) ring_.push_back(log);
    for (const Address& name : before[kRing]) ring_.push_back(log::number_of(name).value_or(0));
    for (const std::string& note : before[kLeft]) {
      const size_t space = note.find(' ');
      const size_t log = log::number_of(note.substr(0, space)).value_or(UINT16_MAX);
      if (log < logs_.size()) left_[log] = note.substr(space + 1);
    }
  }

  Places place() && {
    welcome_back();
    note_leavers();
    give_each_host_a_log();
    find_successors();
    choose_ring();
    // With too few hosts, a successor gets data of its own.
    std::erase_if(left_, [this](const auto& note) {
      return is_in_ring(note.first) && is_second(note.first);
    });
    archivers_.resize(std::max(archivers_.size(), logs_.size()));
    for (size_t index = 0; index < archivers_.size(); ++index) {
      if (!listed_.contains(archivers_[index])) archivers_[index] = logs_[index % logs_.size()];
    }
    // After a table by role, a host's number may be that of an archiver elsewhere.
    for (const size_t log : ring_) {
      if (!has_working_archiver(logs_[log])) archivers_.push_back(logs_[log]);
    }
    Places places{{"log", logs_}, {"archiver", archivers_}, {kDrained, drained_}};
    for (const std::string& host : drained_) {
      if (std::ranges::count(before_[kReplacedHosts], host) > 0)
        places[kReplacedHosts].push_back(host);
    }
    for (const size_t log : ring_)
      places[kRing].push_back(process_name("log", static_cast<uint32_t>(log)));
    for (const auto& [log, host] : left_) {
      places[kLeft].push_back(process_name("log", static_cast<uint32_t>(log)) + " " + host);
    }
    follow_archives(before_, listed_, places);
    if (places["archiver"].size() > most_of("log")) {
      throw Error("a cluster has at most {} hosts, counting those that have left it",
                  most_of("log"));
    }
    return places;
  }

 private:
  bool is_in_ring(size_t log) const { return std::ranges::count(ring_, log) > 0; }

  /// Whether its host works with another log node.
  bool is_second(size_t log) const {
    return std::ranges::any_of(
        ring_, [&](size_t other) { return other != log && logs_[other] == logs_[log]; });
  }

  bool has_working_archiver(const std::string& host) const {
    for (size_t index = 0; index < archivers_.size(); ++index) {
      if (archivers_[index] != host) continue;
      if (index >= logs_.size() || logs_[index] != host || is_in_ring(index)) return true;
    }
    return false;
  }

  /// A host that returns may have the last copies, so it gets the numbers that its directories
  /// have, unless another host has come to work under them.
  void welcome_back() {
    for (const auto& [log, host] : left_) {
      const std::string holder = logs_[log];
      if (!listed_.contains(host) || (listed_.contains(holder) && !is_second(log))) continue;
      logs_[log] = host;
      if (is_idle_archiver(before_, log)) archivers_[log] = host;
    }
    std::erase_if(left_, [this](const auto& note) { return listed_.contains(note.second); });
  }

  void note_leavers() {
    for (size_t log = 0; log < logs_.size(); ++log) {
      if (logs_[log].empty() || listed_.contains(logs_[log])) continue;
      if (is_in_ring(log) || !left_.contains(log)) left_[log] = logs_[log];
    }
  }

  void give_each_host_a_log() {
    const std::set<std::string> have(logs_.begin(), logs_.end());
    for (const std::string& host : working_) {
      if (have.contains(host)) continue;
      const auto left = std::ranges::find_if(
          logs_, [&](const std::string& other) { return !listed_.contains(other); });
      (left == logs_.end() ? logs_.emplace_back() : *left) = host;
    }
    const auto working = [&](const std::string& host) {
      return std::ranges::count(drained_, host) == 0;
    };
    while (std::cmp_less(std::ranges::count_if(logs_, working), log::kCopies)) logs_.emplace_back();
  }

  void find_successors() {
    std::erase_if(ring_, [&](size_t log) { return !listed_.contains(logs_[log]); });
    for (size_t log = 0; log < logs_.size(); ++log) {
      if (listed_.contains(logs_[log])) continue;
      const auto cost = [&](const std::string& host) {
        size_t same_ports = 0;
        size_t others = 0;
        for (size_t other = 0; other < logs_.size(); ++other) {
          if (logs_[other] != host) continue;
          same_ports += other % ports_of("archiver") == log % ports_of("archiver") ? 1 : 0;
          ++others;
        }
        return std::pair(same_ports, others);
      };
      logs_[log] = std::ranges::min(working_, {}, cost);
    }
  }

  /// One log node of each working host, and more only if there are fewer hosts than copies.
  void choose_ring() {
    std::vector<size_t> candidates = ring_;
    for (size_t log = 0; log < logs_.size(); ++log) candidates.push_back(log);
    std::erase_if(candidates, [&](size_t log) { return std::ranges::count(drained_, logs_[log]); });
    std::set<std::string> hosts;
    std::set<size_t> chosen;
    for (const size_t log : candidates) {
      if (hosts.insert(logs_[log]).second) chosen.insert(log);
    }
    for (const size_t log : candidates) {
      if (chosen.size() < log::kCopies) chosen.insert(log);
    }
    std::erase_if(ring_, [&](size_t log) { return chosen.erase(log) == 0; });

    std::map<std::string, size_t> numbers;
    std::vector<size_t> racks;
    racks.reserve(logs_.size());
    for (const std::string& host : logs_) {
      racks.push_back(numbers.emplace(facility_.rack_of(host), numbers.size()).first->second);
    }
    mend_ring(ring_, std::vector(chosen.begin(), chosen.end()), racks);
  }

  const Facility& facility_;
  std::set<std::string> listed_;
  Places before_;
  std::vector<std::string> working_;
  std::vector<std::string> drained_;
  std::vector<std::string> logs_;
  std::vector<std::string> archivers_;
  std::vector<size_t> ring_;
  /// By log node, the host that had it before it left the file.
  std::map<size_t, std::string> left_;
};

}  // namespace

Places place_disks(const Facility& facility, Places before) {
  return DiskPlacer(facility, std::move(before)).place();
}

}  // namespace halvard::cluster
