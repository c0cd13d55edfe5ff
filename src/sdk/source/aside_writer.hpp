#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "runtime/env.hpp"
#include "sdk/source/spool_disk.hpp"

namespace halvard::source {

/// What the program is told of a record, after a write that gave `error`.
Outcome outcome_of(const AsideRecord& record, const std::string& error);

/// Sets records aside in the background, in order, and many with one sync.
class AsideWriter {
 public:
  /// Gets the records of one write, and why it failed if it did. The writer is busy until it
  /// returns, and `on_idle` is called next.
  using Done = std::function<void(std::vector<AsideRecord>, const std::string& error)>;

  AsideWriter(Env& env, std::shared_ptr<SpoolDisk> disk, uint64_t limit, Done done,
              std::function<void()> on_idle)
      : env_(env),
        disk_(std::move(disk)),
        limit_(limit),
        done_(std::move(done)),
        on_idle_(std::move(on_idle)) {}

  bool is_idle() const { return !is_writing_ && waiting_.empty(); }
  bool has_room() const { return waiting_bytes_ < kFileBytes; }
  void add(AsideRecord record);
  /// Begins to write what has been added, unless a write is under way.
  void proceed();
  /// These events were left out too, and the batch that said so is not saved.
  void add_loss(uint64_t events) { unreported_loss_ += events; }
  /// Has `batch` tell the cluster of what has been set aside, or could not be, since the last call.
  void report_in(Batch& batch);
  /// `done` is not called again.
  void stop() { step_.cancel(); }

 private:
  static constexpr size_t kFileBytes = size_t{16} << 20;

  void count(const std::vector<AsideRecord>& records, const std::string& error);

  Env& env_;
  std::shared_ptr<SpoolDisk> disk_;
  uint64_t limit_;
  Done done_;
  std::function<void()> on_idle_;
  std::vector<AsideRecord> waiting_;
  size_t waiting_bytes_ = 0;
  bool is_writing_ = false;
  uint64_t kept_batches_ = 0;
  uint64_t kept_events_ = 0;
  uint64_t reported_batches_ = 0;
  uint64_t unreported_loss_ = 0;
  Pending step_;
};

}  // namespace halvard::source
