#pragma once

#include <set>

#include "formats/batch.hpp"
#include "log/log_nodes.hpp"
#include "model/instrument/instrument.hpp"
#include "storage/archive/stream_files.hpp"
#include "store/memory_file_system.hpp"

namespace halvard::pieces {

/// Hosts that each have a log node and an archiver, with ingests, a timing system, one detector and
/// a reader, in a simulated world. Every block of events differs from all others, so the judge goes
/// only by what the source was told, what the reader got, and what the disks hold.
class Site {
 public:
  static constexpr Duration kPeriod = 50ms;
  static constexpr const char* kReader = "reader";

  /// What one host's two disks hold.
  struct Disks {
    sim::Disk::Contents log;
    std::shared_ptr<sim::MemoryFileSystem> archive = std::make_shared<sim::MemoryFileSystem>();
  };

  /// The detector sends a batch each period. Ingest refuses one in 16.
  /// With `racks`, the hosts are dealt over so many.
  Site(uint64_t seed, size_t hosts, size_t batches, uint64_t least_piece_bytes = 1,
       uint32_t copies = kQuorum, size_t racks = 0);

  sim::World& world() { return world_; }
  sim::LogNodes& logs() { return logs_; }
  const std::string& stream() const { return stream_; }
  const Layout& layout() const { return logs_.roster().layouts.at(stream_); }
  std::vector<Address> processes_on(size_t host) const;
  std::vector<Address> ingests() const;
  /// The detector's newest process.
  const Address& source() const { return source_; }
  /// Starts another process as the detector, whatever the last one is doing.
  void replace_source();

  Disks copy_disks(size_t host);
  /// Its processes stay dead until they are restarted.
  void replace_disks(size_t host, Disks disks);
  /// Its archiver returns with an empty disk, and its log node is left alone.
  void lose_archive(size_t host);

  /// The last batch that the detector was told is saved, counted from 1.
  size_t acknowledged() const { return saved_.empty() ? 0 : *saved_.rbegin() + 1; }
  /// The least number of hosts that have a block of an acknowledged batch intact on a disk.
  /// It leaves out the batches of `deleted`. Where there are racks, it counts those.
  size_t fewest_copies(PulseRange deleted = {});
  /// Whether every log node and archiver is alive, and complains of nothing.
  bool is_clean();
  /// Whether the reader's present life has had every block that is not refused.
  bool is_counted() const { return counted_.size() == batch_of_.size(); }
  bool journals_are_empty();
  std::vector<std::string>& violations() { return violations_; }
  /// How often each thing of note has happened.
  std::map<std::string, uint64_t>& seen() { return seen_; }

  /// For archivers that start from now on.
  uint64_t archive_limit_bytes = 0;
  archive::StreamFiles::Limits chunk_limits;

 private:
  class Player;
  struct Reader;

  void write_script(size_t batches);
  void add_archivers();
  void observe_source(const Message& message);
  std::set<uint64_t> blocks_on(size_t host);

  Instrument instrument_;
  std::string stream_;
  std::vector<Batch> timing_;
  std::vector<Batch> events_;
  /// By checksum, the blocks that are to be saved.
  std::map<uint64_t, size_t> batch_of_;
  std::set<size_t> saved_;
  std::set<uint64_t> counted_;
  /// When each piece was first sent.
  std::map<std::pair<Mark, uint32_t>, Instant> sent_;
  std::vector<std::string> violations_;
  std::map<std::string, uint64_t> seen_;
  std::vector<std::shared_ptr<sim::MemoryFileSystem>> archives_;
  Address source_;
  sim::World world_;
  sim::LogNodes logs_;
  Instant start_;
};

}  // namespace halvard::pieces
