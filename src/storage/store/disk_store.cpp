#include "storage/store/disk_store.hpp"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <system_error>

#include "base/error.hpp"
#include "base/thread_pool.hpp"
#include "formats/log_slicing.hpp"
#include "model/shares/stripe_names.hpp"
#include "storage/store/catalog.hpp"
#include "storage/store/compactor.hpp"
#include "storage/store/damage_notes.hpp"
#include "storage/store/faults.hpp"
#include "storage/store/journal_reader.hpp"
#include "storage/store/journal_writer.hpp"
#include "storage/store/left_to_others.hpp"
#include "storage/store/stripe_writers.hpp"

namespace halvard::store {
namespace {

constexpr uint64_t kMiB = uint64_t{1} << 20;
constexpr uint64_t kMinLimitBytes = 2 * kMiB;
constexpr uint64_t kMaxFileBytes = 64 * kMiB;
constexpr uint64_t kMaxCacheBytes = 320 * kMiB;
constexpr uint64_t kMaxReserveBytes = 1024 * kMiB;
constexpr size_t kSurveyThreads = 8;
/// Longer than an archiver leaves entries in the log at the usual barrier interval.
constexpr Duration kUntrimmedAlarm = 30s;
constexpr Duration kStalledAlarm = 5s;

/// Everything here runs on the process's thread, but for `later` and the surveys of `recover`.
class DiskStore : public Store {
 public:
  DiskStore(DiskOptions options, Post post)
      : options_(std::move(options)),
        post_(std::move(post)),
        files_(*options_.file_system),
        lock_(files_.lock(options_.directory)),
        file_bytes_(round_up(std::min(options_.limit_bytes / 32, kMaxFileBytes), kBlockBytes)),
        notes_(load_value<Notes>(files_, options_.directory / kNotesFile).value_or(Notes())),
        catalog_(file_bytes_,
                 [this](const JournalFile& file) {
                   journal_upkeep_.retire(file);
                   freed_at_ = std::chrono::steady_clock::now();
                 }),
        journal_upkeep_(options_.file_system, options_.directory, file_bytes_),
        stripes_(journal_upkeep_, options_.limit_bytes / 8,
                 std::bind_front(&DiskStore::finish_later, this)),
        reader_(options_, catalog_, std::bind_front(&DiskStore::later, this)),
        compactor_(catalog_, reader_, std::min(kRecentBytes / 2, options_.limit_bytes / 8),
                   [this](StoredEntry stored, Slot from) {
                     submit({std::move(stored)}, {{}, from});
                   }) {
    journal_upkeep_.number_after(recover());
    writer_.emplace(journal_upkeep_, false, std::bind_front(&DiskStore::finish_later, this));
  }

  void append(const SegmentId& segment, log::Entry entry,
              std::function<void(WriteStatus)> done) override {
    const bool fits = free_bytes() > unsynced_bytes_ + log::weight(entry) &&
                      catalog_.entries() < options_.max_entries;
    submit({{segment, std::move(entry)}, fits ? WriteStatus::kSynced : WriteStatus::kFull},
           {std::move(done)});
  }

  Pending read(const SegmentId& segment, Offset from, size_t max_bytes,
               std::function<void(std::vector<log::Entry>)> done) override {
    return reader_.read(segment, from, max_bytes, std::move(done));
  }

  Pending read_to_archive(const SegmentId& segment, Offset from, size_t max_bytes,
                          std::function<void(std::vector<log::Entry>)> done) override {
    return reader_.read_to_archive(segment, from, max_bytes, std::move(done));
  }

  std::optional<Whereabouts> share(const SegmentId& segment, Offset offset) override {
    stripes_.note_wanted(segment.stream, last_write_, std::chrono::steady_clock::now());
    const Slot* const slot = catalog_.find(segment, offset);
    if (slot == nullptr || !catalog_.file_of(*slot).of_one_stripe) return std::nullopt;
    return Whereabouts{slot->file, catalog_.file_of(*slot).salt, slot->position, slot->length};
  }

  std::vector<SegmentId> segments() const override {
    std::vector<SegmentId> ids;
    for (const auto& [id, index] : catalog_.segments()) ids.push_back(id);
    return ids;
  }

  std::vector<OffsetRange> held(const SegmentId& segment) const override {
    const auto index = catalog_.segments().find(segment);
    return index == catalog_.segments().end() ? std::vector<OffsetRange>() : index->second.held();
  }

  std::optional<Offset> seek(const SegmentId& segment, Pulse pulse) const override {
    const auto index = catalog_.segments().find(segment);
    return index == catalog_.segments().end() ? std::nullopt : index->second.seek(pulse);
  }

  void trim(const SegmentId& segment, Offset end) override {
    catalog_.trim(segment, end);
    if (stripes_.is_resting(segment.stream) &&
        catalog_.finish_if_within(segment.stream, bytes_kept_for_good(segment, end))) {
      stripes_.close(segment.stream);
    }
    compact();
  }

  void set_note(const std::string& key, Bytes value) override {
    // A copy, so that a note does not keep a whole receive buffer alive.
    journal_upkeep_.save_note(key, notes_[key] = Bytes::copy_of(value.span()));
  }
  void sync_notes(const std::function<void(WriteStatus)>& done) override {
    journal_upkeep_.sync_notes([this, done](const std::system_error* error) {
      if (error == nullptr) return later([done] { done(WriteStatus::kSynced); });
      if (means_full(*error)) return later([done] { done(WriteStatus::kFull); });
      later([this, done, failure = std::string(error->what())] {
        fail(failure);
        done(WriteStatus::kFailed);
      });
    });
  }
  const Notes& notes() const override { return notes_; }

  size_t unsynced_bytes() const override { return unsynced_bytes_; }
  uint64_t used_bytes() const override { return catalog_.used_bytes(); }

  uint64_t free_bytes() const override {
    // Two more files take space: the one being written, and the next.
    const uint64_t taken = std::min(catalog_.used_bytes() + 2 * file_bytes_, options_.limit_bytes);
    const uint64_t disk = std::max(journal_upkeep_.available_bytes(), kLeftToOthersBytes);
    return std::min(options_.limit_bytes - taken, disk - kLeftToOthersBytes);
  }

  Space space() const override {
    const uint64_t free = free_bytes();
    if (free < kBlockBytes || catalog_.entries() >= options_.max_entries) return Space::kFull;
    const bool low =
        free < reserve_bytes() + unsynced_bytes_ || catalog_.entries() >= entries_for_events();
    return low ? Space::kReserve : Space::kPlenty;
  }

  void add_to(Report& report) const override {
    if (!failure_.empty()) report.problems.push_back("The disk failed: " + failure_ + ".");
    if (const Duration waited = std::chrono::steady_clock::now() - progress_at_;
        !turns_.empty() && waited > kStalledAlarm) {
      report.problems.push_back(fmt::format(
          "Its disk has stalled: a write has not finished for {:.0f} s.", to_seconds(waited)));
    }
    if (used_bytes() > free_bytes() && space() == Space::kPlenty &&
        std::chrono::steady_clock::now() - freed_at_ > kUntrimmedAlarm) {
      report.problems.emplace_back("It is over half full, and no archiver lets it trim.");
    }
    for (const auto& [name, value] : counters_) report.metrics[name] = value;
    reader_.add_to(report);
    report.metrics["disk_entries"] = static_cast<double>(catalog_.entries());
    report.metrics["log_room_ratio"] = room_for_events();
  }

 private:
  uint64_t reserve_bytes() const { return std::min(options_.limit_bytes / 4, kMaxReserveBytes); }
  uint64_t entries_for_events() const { return options_.max_entries / 4 * 3; }

  /// A stream's last entry is never trimmed, and must not keep a file open, which nothing frees.
  uint64_t bytes_kept_for_good(const SegmentId& segment, Offset first) const {
    const Slot* const slot = catalog_.find(segment, first);
    const bool is_last = slot != nullptr && catalog_.find(segment, first + 1) == nullptr;
    return is_last && !pieces::is_stripe(segment.stream) ? slot->length : 0;
  }

  /// The share of the disk or the index that is left. At 0, events are held back.
  double room_for_events() const {
    const auto number = [](uint64_t count) { return static_cast<double>(count); };
    const double left = number(std::max(free_bytes(), reserve_bytes()) - reserve_bytes());
    // So that it also falls in good time when others fill the disk of a nearly empty log.
    const double taken = number(std::max(used_bytes(), reserve_bytes()));
    const double index_left = 1 - number(catalog_.entries()) / number(entries_for_events());
    return std::max(0.0, std::min(left / (left + taken), index_left));
  }

  /// What to do when a write is over: tell its caller, or finish moving the entry from a slot.
  struct Turn {
    std::function<void(WriteStatus)> done;
    std::optional<Slot> moved_from;
  };

  void submit(Write write, Turn turn) {
    const Instant now = std::chrono::steady_clock::now();
    if (turns_.empty()) progress_at_ = now;
    if (!failure_.empty()) write.status = WriteStatus::kFailed;
    const bool moves = turn.moved_from.has_value();
    unsynced_bytes_ += log::weight(write.stored.entry);
    write.id = ++last_write_;
    turns_.emplace(write.id, std::move(turn));
    if (!moves && stripes_.take(write, turns_.begin()->first, now)) return;
    // The writer would begin a sync for the first of those that come together.
    if (gathered_.empty()) {
      later([this] {
        writer_->submit(gathered_);
        gathered_.clear();
      });
    }
    gathered_.emplace_back(std::move(write)).file_bytes = file_bytes_;
  }

  /// Any thread may call it.
  void finish_later(std::vector<Write> writes, Duration took, const std::string& failure) {
    later([this, writes = std::move(writes), took, failure]() mutable {
      finish(writes, took, failure);
    });
  }

  /// Any thread may call it.
  void later(std::function<void()> action) {
    post_([alive = std::weak_ptr(alive_), action = std::move(action)] {
      if (!alive.expired()) action();
    });
  }

  /// Loads the index, and returns the highest file number.
  uint32_t recover() {
    const std::vector<JournalFile> journal = list_journal(files_, options_.directory);
    std::vector<std::future<JournalScan>> surveys;
    surveys.reserve(journal.size());
    ThreadPool threads(kSurveyThreads);
    for (const JournalFile& file : journal) {
      surveys.push_back(threads.submit([this, file] {
        JournalScan survey = survey_file(files_, options_.directory, file);
        // A killed process may have written what it never synced.
        if (survey.scan && !survey.contents.empty()) {
          files_.open(options_.directory / file.name(), FileSystem::Mode::kWrite)->sync();
        }
        return survey;
      }));
    }
    for (size_t file = 0; file < journal.size(); ++file) adopt(journal[file], surveys[file]);
    return journal.empty() ? 0 : journal.back().number;
  }

  void adopt(const JournalFile& file, std::future<JournalScan>& future) {
    JournalScan survey;
    uint64_t bytes = 0;
    try {
      survey = future.get();
      bytes = files_.open(options_.directory / file.name(), FileSystem::Mode::kRead)->size();
    } catch (const std::system_error& error) {
      spdlog::error("{}; the file is left alone, and other log nodes hold its entries",
                    error.what());
      ++counters_["disk_corrupt_total"];
      return note_damage(files_, options_.directory, file);
    }
    // Damage to the last record looks like an incomplete write.
    if (survey.scan && (survey.scan->corrupt > 0 || survey.scan->torn))
      note_damage(files_, options_.directory, file);
    if (survey.scan && survey.scan->corrupt > 0) {
      spdlog::error("{} is corrupt in {} places", file.name(), survey.scan->corrupt);
      counters_["disk_corrupt_total"] += static_cast<double>(survey.scan->corrupt);
    }
    if (survey.scan && survey.scan->torn) {
      spdlog::info("the last write to {} is incomplete", file.name());
      ++counters_["disk_torn_tails_total"];
    }
    if (survey.contents.empty()) return journal_upkeep_.retire(file);
    if (survey.scan) journal_upkeep_.save_table(file, survey.contents);
    catalog_.hold_all(file, survey.contents, bytes);
  }

  void finish(std::vector<Write>& writes, Duration took, const std::string& failure) {
    const std::weak_ptr<bool> alive = alive_;
    const Instant now = std::chrono::steady_clock::now();
    ++counters_["disk_syncs_total"];
    counters_["disk_sync_seconds_total"] += to_seconds(took);
    for (Write& write : writes) {
      auto& [segment, entry] = write.stored;
      const Offset offset = entry.offset;
      if (write.id == turns_.begin()->first) progress_at_ = now;
      const Turn turn = std::move(turns_.extract(write.id).mapped());
      unsynced_bytes_ -= log::weight(entry);
      if (write.file.of_one_stripe) stripes_.note_finished(write);
      const bool synced = write.status == WriteStatus::kSynced;
      if (turn.moved_from) {
        if (synced && catalog_.lies_at(segment, offset, *turn.moved_from)) {
          catalog_.hold(segment, write.file, write.place);
        }
        compactor_.finish();
        continue;
      }
      if (synced) {
        catalog_.hold(segment, write.file, write.place);
        reader_.remember(*catalog_.find(segment, offset), std::move(entry), now);
      }
      turn.done(write.status);
      if (alive.expired()) return;
    }
    if (failure.empty() && writes.back().status == WriteStatus::kSynced) compact();
    if (!failure.empty()) fail(failure);
  }

  void fail(const std::string& failure) {
    if (!std::exchange(failure_, failure).empty()) return;
    spdlog::error("{}; this process writes nothing more", failure);
    if (options_.on_failure) options_.on_failure(failure);
  }

  void compact() {
    if (failure_.empty()) compactor_.advance(space() != Space::kPlenty);
  }

  DiskOptions options_;
  Post post_;
  FileSystem& files_;
  std::shared_ptr<void> lock_;
  uint64_t file_bytes_;
  const std::shared_ptr<bool> alive_ = std::make_shared<bool>();

  Notes notes_;
  size_t unsynced_bytes_ = 0;
  /// By the id of their write.
  std::map<uint64_t, Turn> turns_;
  std::vector<Write> gathered_;
  uint64_t last_write_ = 0;
  /// Since when the oldest write has been the oldest. Other writers may go on while its own hangs.
  Instant progress_at_;
  Catalog catalog_;
  Instant freed_at_ = std::chrono::steady_clock::now();
  std::string failure_;
  std::map<std::string, double> counters_{{"disk_corrupt_total", 0}, {"disk_torn_tails_total", 0}};

  // These own threads that use what is above, so they go first.
  JournalUpkeep journal_upkeep_;
  std::optional<JournalWriter> writer_;
  StripeWriters stripes_;
  JournalReader reader_;
  Compactor compactor_;
};

}  // namespace

size_t default_cache_bytes() {
  const auto memory = static_cast<uint64_t>(::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE));
  return std::min(memory / 8, kMaxCacheBytes);
}

std::unique_ptr<Store> open_disk_store(DiskOptions options, Post post) {
  if (options.limit_bytes < kMinLimitBytes) {
    throw Error("a log node's size limit must be at least {} MiB", kMinLimitBytes / kMiB);
  }
  options.cache_bytes = std::min(options.cache_bytes, options.limit_bytes);
  try {
    if (!options.file_system) options.file_system = file_system_for(options.directory);
    options.file_system->make_directory(options.directory);
    return std::make_unique<DiskStore>(std::move(options), std::move(post));
  } catch (const std::system_error& error) {
    throw Error("{}", error.what());
  }
}

}  // namespace halvard::store
