#pragma once

#include <deque>

#include "pipeline/windows/context.hpp"
#include "runtime/shelf.hpp"
#include "storage/log/record_reader.hpp"

namespace halvard {

/// Reads a source's records with the blocks of some shares, whether those are in the record's entry
/// or in the pieces that it lists. Records come in order, each once.
class EventReader final : public log::Reader {
 public:
  /// It fetches this far ahead of the record that is due: one further with each that it delivers.
  /// What it has asked for cannot be taken back, and many readers are dropped soon after they
  /// start.
  static constexpr size_t kFirstRecords = 16;
  static constexpr size_t kMaxRecords = 256;
  static constexpr uint64_t kMaxEvents = uint64_t{1} << 19;
  /// After a piece that is not on this machine, even a lazy reader takes so many records at once.
  /// It then fetches each piece as it is listed, and not all of a window's after that has closed.
  static constexpr size_t kEagerRecords = 60;

  /// For each share, its blocks in one or more runs. Empty if the record's events were deleted.
  using Parts = std::vector<std::vector<Shelved>>;

  /// How it gets pieces. Those that are on no shelf of this machine are fetched in any case.
  enum class Pieces { kFetched, kFetchedInBackground, kNamed };

  /// Events of pulses before `from` are left out. `on_record` may destroy the reader.
  EventReader(Context& context, log::ReadOptions options, Pulse from,
              std::function<void(Offset, Record, Parts)> on_record,
              Pieces pieces = Pieces::kFetched);

  void set_paused(bool paused) override;
  void set_lazy(bool lazy) override;
  /// Whether the record that is due, or some of its events, are gone. `on_gone` may come earlier.
  bool is_at_loss() const { return waiting_.empty() ? next_gone_ : waiting_.front().gone; }
  bool is_fetching() const { return !waiting_.empty() && !waiting_.front().fetching.empty(); }

 private:
  struct Waiting {
    Offset offset;
    Record record;
    /// About how many of its events are for this reader.
    uint64_t events = 0;
    bool deleted = false;
    bool gone = false;
    /// By stripe, each run of blocks with its share's place.
    std::map<uint32_t, std::vector<std::pair<size_t, Shelved>>> runs;
    std::map<uint32_t, pieces::Fetcher::Ticket> fetching;
  };

  std::unique_ptr<log::Reader> read(log::ReadOptions options);
  void tell_gone(const std::string& sentence) const;
  void take(Offset offset, Record record, std::vector<Bytes> parts);
  std::optional<std::vector<ShelfPlace>> find_near(const pieces::Fetch& wanted,
                                                   const pieces::Listed& piece) const;
  void fetch(Waiting& waiting);
  void deliver();

  Context& context_;
  log::ReadOptions options_;
  Pulse from_;
  Pieces pieces_;
  std::function<void(Offset, Record, Parts)> on_record_;
  std::deque<Waiting> waiting_;
  size_t records_ahead_ = kFirstRecords;
  size_t eager_records_ = 0;
  uint64_t waiting_events_ = 0;
  std::shared_ptr<void> life_ = std::make_shared<bool>();
  bool paused_ = false;
  /// Of the record after those that wait.
  bool next_gone_ = false;
  Pending resuming_;
  std::unique_ptr<log::Reader> records_;
};

}  // namespace halvard
