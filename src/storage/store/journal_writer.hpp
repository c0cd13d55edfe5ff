#pragma once

#include <future>

#include "storage/store/journal_upkeep.hpp"
#include "storage/store/write_queue.hpp"

namespace halvard::store {

/// Such an error passes, unlike all others.
bool means_full(const std::system_error& error);

/// Writes and syncs appends on its own thread. All that arrive during one sync share the next, if
/// they fit.
class JournalWriter {
 public:
  /// Called on that thread, in order. `failure` is empty until a write or sync has failed.
  using Finished =
      std::function<void(std::vector<Write> writes, Duration took, const std::string& failure)>;

  /// It never adds to an old file, whose tail may be torn.
  JournalWriter(JournalUpkeep& journal_upkeep, bool of_one_stripe, Finished finished);
  ~JournalWriter();

  /// Moves from them. The caller bounds the queue.
  void submit(std::span<Write> writes);

 private:
  void work();
  void place(Write write);
  bool write_batch();
  void flush();
  void rotate();
  std::unique_ptr<File> take_next();
  void prepare();

  JournalUpkeep& journal_upkeep_;
  bool of_one_stripe_;
  Finished finished_;

  // Only the thread touches these.
  JournalFile name_;
  std::unique_ptr<File> file_;
  JournalFile next_name_;
  std::future<std::unique_ptr<File>> next_file_;
  Contents contents_;
  Batch batch_;
  std::vector<Write> batched_;
  std::string failure_;

  std::mutex mutex_;
  std::condition_variable changed_;
  WriteQueue queue_;
  bool stopping_ = false;
  std::jthread thread_;
};

}  // namespace halvard::store
