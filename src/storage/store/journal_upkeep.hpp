#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <system_error>
#include <thread>

#include "base/time.hpp"
#include "storage/store/journal_file.hpp"

namespace halvard::store {

/// Does a journal's slow chores on its own thread: tables, notes, and the files that trimming has
/// emptied. Those are kept a while as spares, because overwriting a file needs no change to the
/// file system's own records, and deleting one can hold up every sync on the disk.
/// A chore that fails is logged and dropped, unless somebody waits for it or it frees a file.
/// Any thread may call it.
class JournalUpkeep {
 public:
  /// Runs on its thread, and gets the error if there is one.
  using Synced = std::function<void(const std::system_error*)>;

  JournalUpkeep(std::shared_ptr<FileSystem> files, Path directory, uint64_t file_bytes);
  /// Finishes the tables and notes that are waiting.
  ~JournalUpkeep();

  /// Only once the file is synced and will not be written again.
  void save_table(const JournalFile& file, Contents contents);
  void save_note(const std::string& key, Bytes value);
  /// Makes the notes durable, by one write for all who wait.
  void sync_notes(Synced done);
  /// The file stays until the notes that were saved before this call are durable.
  void retire(const JournalFile& file);
  /// New files' numbers follow this one.
  void number_after(uint32_t last) { last_number_ = last; }
  JournalFile next_name(bool of_one_stripe);
  /// Blocks, and makes a durable file with that name. A stripe's is empty. Any other has the usual
  /// size, and is a spare if there is one.
  std::unique_ptr<File> create(const JournalFile& file);

  /// The disk's free space, with the spares, as of a moment ago.
  uint64_t available_bytes() const { return available_bytes_; }

 private:
  struct Spare {
    Path path;
    Instant since;
  };

  std::optional<Path> take_spare();
  void queue(std::function<void()> chore);
  void work();
  void make_spares();
  void write_notes();
  void write_notes_durably();
  void shed_spare();
  void measure();

  std::shared_ptr<FileSystem> files_;
  Path directory_;
  uint64_t file_bytes_;
  std::atomic<uint64_t> available_bytes_ = 0;
  std::atomic<uint32_t> last_number_ = 0;
  /// Whether a power cut could bring back older notes. Only `thread_` uses it.
  bool notes_unsynced_ = true;
  /// Retired files that are not spares yet. Each round tries again. Only `thread_` uses it.
  std::vector<JournalFile> emptied_;

  std::mutex mutex_;
  std::condition_variable changed_;
  /// At most two for each journal file, and one for the notes.
  std::deque<std::function<void()>> chores_;
  std::deque<Spare> spares_;
  /// Files that are about to become spares.
  size_t retiring_ = 0;
  std::condition_variable retired_;
  Notes notes_;
  std::vector<Synced> awaiting_notes_;
  bool notes_changed_ = false;
  bool stopping_ = false;
  std::jthread thread_;
};

}  // namespace halvard::store
