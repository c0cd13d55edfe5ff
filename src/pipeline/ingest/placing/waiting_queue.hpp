#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "pipeline/ingest/state/state.hpp"
#include "storage/log/client.hpp"

namespace halvard::ingest {

/// The batches of one stream that are saved and not placed, in order. It holds the first of them in
/// memory, and reads the rest back from the stream as there is room.
class WaitingQueue {
 public:
  struct Item {
    WaitingBatch batch;
    /// The entry that holds it. A watermark is not saved, since its source repeats it.
    std::optional<Offset> entry;
  };

  /// `on_progress` is called when more has been read, and must not change the queue from inside
  /// that call. `log` outlives it.
  WaitingQueue(log::Client& log, std::string stream, WaitingEntries entries,
               std::function<void()> on_progress);

  std::deque<Item>& held() { return held_; }
  bool has_unread() const { return !unread_.empty(); }
  /// For the stream's state.
  WaitingEntries entries() const;
  /// Whether entries that held batches have been deleted, since this was last asked.
  bool take_loss() { return std::exchange(has_loss_, false); }

  /// Returns whether it is held. A watermark that is not is dropped.
  bool push(Item item);
  WaitingBatch pop();

 private:
  void hold(Item item);
  void read_on();
  void skip_to(Offset next);

  log::Client& log_;
  std::string stream_;
  std::function<void()> on_progress_;
  std::deque<Item> held_;
  /// Each batch counts as one more.
  size_t held_readings_ = 0;
  /// They come after all that are held.
  WaitingEntries unread_;
  bool has_loss_ = false;
  std::unique_ptr<log::Reader> reader_;
};

}  // namespace halvard::ingest
