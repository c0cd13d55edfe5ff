#include "cluster/placement/held_archives.hpp"

#include <algorithm>

#include "cluster/placement/placement.hpp"
#include "model/instrument/names.hpp"

namespace halvard::cluster {
namespace {

/// The directories of hosts that have left, such as `archiver-2 rack07`.
constexpr const char* kLeftArchives = "left_archives";
constexpr const char* kIdleArchivers = "idle_archivers";

const std::vector<std::string>& listed_under(const Places& places, const char* key) {
  static const std::vector<std::string> kNone;
  const auto found = places.find(key);
  return found == places.end() ? kNone : found->second;
}

std::string archiver_named(size_t number) {
  return process_name("archiver", static_cast<uint32_t>(number));
}

class ArchiveFollower {
 public:
  ArchiveFollower(const Places& before, Places& next) : next_(next), hosts_(next["archiver"]) {
    for (const std::string& note : listed_under(before, kLeftArchives)) {
      const size_t space = note.find(' ');
      unopened_.emplace(note.substr(space + 1), note.substr(0, space));
    }
    const std::vector<std::string>& were = listed_under(before, "archiver");
    for (size_t index = 0; index < hosts_.size(); ++index) {
      directories_.push_back(directory_of(before, archiver_named(index)));
      if (index < were.size() && were[index] == hosts_[index]) {
        open(index, directories_[index]);
        if (is_idle_archiver(before, index)) empty_.insert(index);
        continue;
      }
      arrived_.insert(index);
      if (index < were.size() && !is_idle_archiver(before, index))
        unopened_.emplace(were[index], directories_[index]);
    }
  }

  void follow(const std::set<std::string>& listed) && {
    for (const size_t index : std::set(arrived_)) {
      if (unopened_.contains({hosts_[index], directories_[index]}))
        open(index, directories_[index]);
    }
    for (const auto& [host, directory] : std::set(unopened_)) {
      if (listed.contains(host)) open(free_archiver_on(host), directory);
    }
    for (const size_t index : std::set(arrived_)) {
      open(index, unused_directory(index));
      empty_.insert(index);
    }
    write_notes();
  }

 private:
  void open(size_t index, const std::string& directory) {
    unopened_.erase({hosts_[index], directory});
    opened_.emplace(hosts_[index], directory);
    arrived_.erase(index);
    directories_[index] = directory;
  }

  size_t free_archiver_on(const std::string& host) {
    const auto found =
        std::ranges::find(arrived_, host, [this](size_t one) { return hosts_[one]; });
    if (found != arrived_.end()) return *found;
    hosts_.push_back(host);
    directories_.emplace_back();
    return hosts_.size() - 1;
  }

  /// The name that it had comes first, since its disk may have moved with it.
  std::string unused_directory(size_t index) const {
    std::string name = directories_[index];
    for (size_t number = index; opened_.contains({hosts_[index], name}); ++number) {
      name = archiver_named(number);
    }
    return name;
  }

  /// One that is beside a log node outside the ring is given no stream.
  bool is_out_of_work(size_t index) const {
    const std::vector<std::string>& ring = listed_under(next_, kRing);
    const std::vector<std::string>& logs = listed_under(next_, "log");
    return !ring.empty() && index < logs.size() && logs[index] == hosts_[index] &&
           std::ranges::count(ring, process_name("log", static_cast<uint32_t>(index))) == 0;
  }

  void write_notes() {
    for (const auto& [host, directory] : unopened_) {
      next_[kLeftArchives].push_back(fmt::format("{} {}", directory, host));
    }
    for (size_t index = 0; index < hosts_.size(); ++index) {
      const std::string name = archiver_named(index);
      if (directories_[index] != name)
        next_[kDirectories].push_back(fmt::format("{} {}", name, directories_[index]));
      if (empty_.contains(index) && is_out_of_work(index)) next_[kIdleArchivers].push_back(name);
    }
  }

  Places& next_;
  /// Both by archiver.
  std::vector<std::string>& hosts_;
  std::vector<std::string> directories_;
  /// The archivers that are new on their hosts, and have no directory there yet.
  std::set<size_t> arrived_;
  std::set<size_t> empty_;
  /// Each a host and a directory.
  std::set<std::pair<std::string, std::string>> opened_;
  std::set<std::pair<std::string, std::string>> unopened_;
};

}  // namespace

Places archive_notes_in(const Places& places) {
  Places notes;
  for (const char* key : {kLeftArchives, kIdleArchivers, kDirectories}) {
    if (places.contains(key)) notes[key] = places.at(key);
  }
  return notes;
}

bool has_left_archives(const Places& places) {
  return places.contains(kLeftArchives);
}

bool is_idle_archiver(const Places& places, size_t archiver) {
  return std::ranges::count(listed_under(places, kIdleArchivers), archiver_named(archiver)) > 0;
}

void follow_archives(const Places& before, const std::set<std::string>& listed, Places& next) {
  ArchiveFollower(before, next).follow(listed);
}

}  // namespace halvard::cluster
