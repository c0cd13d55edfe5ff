#pragma once

#include <deque>
#include <set>

#include "cluster/facility/facility.hpp"
#include "log/log_nodes.hpp"
#include "storage/log/ranges.hpp"
#include "store/memory_file_system.hpp"

namespace halvard::archive {

/// The real archivers of a facility of full-sized instruments, in a simulated world. Each stripe,
/// and each instrument's frames, is played as a plain stream with the keepers that the facility
/// plans for it, and with entries whose size is in proportion to its traffic.
class ManyHosts {
 public:
  struct Shape {
    size_t hosts = 48;
    size_t instruments = 12;
    /// With 0, none are declared.
    size_t racks = 0;
    uint64_t term_entries = 4;
    /// Otherwise the archivers are told of no terms.
    bool hands_on = true;
    size_t chunk_entries = 16384;
    /// Each instrument has this much of the traffic of the one before it.
    double falloff = 1;
  };

  explicit ManyHosts(Shape shape);

  /// Writes so many terms of every stream, each in that time.
  void play(size_t terms, Duration each);
  /// Waits until no archive has changed for a while. Returns false if that does not happen.
  [[nodiscard]] bool settle();
  /// From now on each byte counts so often at the hosts' ports.
  void weigh_bytes(size_t weight);
  void kill_with_disk(size_t host);
  /// Its disk goes too. Returns how long the copying took until all of it had two copies again,
  /// without the time for which the others wait for it.
  std::optional<Duration> lose(size_t host, Duration limit);

  /// What it plays from now on is unlike that of another with the same shape and past.
  void fork() { world_.random().discard(1); }
  /// Stops the archivers, and gives them copies of the other's disks.
  void take_archives_of(const ManyHosts& other);
  /// How many copies on the disks are not of what it has played.
  uint64_t entries_of_another_history() const;

  uint64_t bytes_on(size_t host) {
    return static_cast<uint64_t>(metric(host, "archive_used_bytes"));
  }
  /// What its entries come to at a port, if they are sent one by one.
  uint64_t weighed_bytes_on(size_t host) const;
  /// For any stream.
  bool is_planned(size_t host) const;
  size_t fullest();
  double fullest_over_mean();
  /// Of all streams.
  uint64_t entries() const { return entries_ * streams_.size(); }
  /// How many copies have been written by other ways than from the log, for each that is kept.
  double part_moved();
  /// Of all pairs of hosts, the part that hold both copies of some entry.
  double part_of_pairs_that_share();
  size_t partners_of(size_t host) const;
  /// By the disks alone. With racks, two copies in one count as one.
  uint64_t entries_with_fewer_copies_than(size_t count);
  /// Why readers of a stream, one from each pulse, were turned away. Entry N tells of pulse N.
  std::vector<std::string> refusals_by_pulse();
  std::vector<std::string> problems();
  sim::World& world() { return world_; }
  const Address& archiver(size_t host) const { return roster_.archivers.at(host); }

 private:
  struct Played {
    double entry_bytes = 0;
    std::unique_ptr<log::Writer> writer;
    bool open = false;
    std::vector<Bytes> heads;
  };

  void add_streams(const cluster::Facility& facility, const Instrument& instrument, double traffic);
  void add_archiver(size_t host);
  void wake_archivers();
  double metric(size_t host, const std::string& name);
  double sum(const std::string& name);
  /// Each both ways round.
  std::set<std::pair<size_t, size_t>> pairs_that_share() const;
  /// By stream and host.
  std::map<std::string, std::map<size_t, log::Ranges>> holdings() const;

  Shape shape_;
  std::vector<Instrument> instruments_;
  log::Roster roster_;
  std::deque<sim::Host> ports_;
  std::vector<std::shared_ptr<sim::MemoryFileSystem>> disks_;
  uint64_t entries_ = 0;
  sim::World world_{1};
  std::optional<sim::LogNodes> logs_;
  std::vector<std::unique_ptr<Link>> operators_links_;
  std::unique_ptr<log::Client> client_;
  std::map<std::string, Played> streams_;
};

}  // namespace halvard::archive
