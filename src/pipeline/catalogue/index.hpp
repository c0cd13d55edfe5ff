#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "pipeline/catalogue/entry.hpp"
#include "storage/log/client.hpp"

namespace halvard::catalogue {

/// The entry to read next when looking for another run than the entry's own, if it has a record.
std::optional<Offset> next_toward(const Entry& entry, RunId run);

/// What a process knows of a catalogue: its last entry, and those that it has read lately.
class Index {
 public:
  static constexpr size_t kMaxCachedBytes = size_t{32} << 20;

  Index(log::Client& log, std::string stream) : log_(log), stream_(std::move(stream)) {}

  /// Returns the entry, or null if this release cannot read it.
  std::shared_ptr<const Entry> add(Offset offset, const Bytes& head);
  /// One past the last entry that it has been given.
  Offset end() const { return end_; }
  /// An entry about no run, if there is none.
  const Entry& last() const { return *last_; }
  bool complete() const { return last_->imported_before == kAllImported; }

 private:
  friend class Search;
  struct Cached {
    std::shared_ptr<const Entry> entry;
    size_t bytes = 0;
  };

  log::Client& log_;
  std::string stream_;
  Offset end_;
  std::shared_ptr<const Entry> last_ = std::make_shared<Entry>();
  std::map<Offset, Cached> cache_;
  /// In order of arrival, which is the order of leaving.
  std::deque<Offset> arrivals_;
  size_t cached_bytes_ = 0;
};

/// Finds one run's record, as of the index's last entry when the search began. It reads at most one
/// entry for each hexadecimal digit of the run's id.
class Search {
 public:
  struct Found {
    /// Empty if there is none.
    Record record;
    /// The way to it leads through an entry of which no copy is left.
    bool lost = false;
    /// For a new entry about the run.
    std::map<Branch, Offset> branches;
  };

  /// Each read also brings `earlier` entries into the index, for searches of the runs just before.
  /// `on_progress` says that it is worth polling again, and may destroy the search.
  Search(Index& index, RunId run, size_t earlier, std::function<void()> on_progress);

  /// Null while it waits for the log.
  const Found* poll();
  RunId run() const { return run_; }
  /// Whether it is over, and the index has got newer entries since it began.
  bool outdated() const { return over_ && index_.end() != began_at_; }

 private:
  void visit(const Entry& entry);
  void read(size_t earlier);
  void note_loss();

  Index& index_;
  RunId run_;
  size_t earlier_;
  std::function<void()> on_progress_;
  Offset began_at_;
  RunId newest_;
  /// The entry to visit next, and that entry once it is at hand.
  Offset at_;
  std::shared_ptr<const Entry> entry_;
  /// The branches at this place and above have been found.
  uint32_t settled_from_;
  Found found_;
  bool over_ = false;
  std::unique_ptr<log::Reader> reader_;
};

}  // namespace halvard::catalogue
