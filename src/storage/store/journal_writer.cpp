#include "storage/store/journal_writer.hpp"

#include <system_error>

#include "storage/store/host_budgets.hpp"

namespace halvard::store {
namespace {

/// A batch is about this large at most, so that a backlog is acknowledged as it drains.
constexpr size_t kMaxBatchBytes = size_t{6} << 20;

}  // namespace

bool means_full(const std::system_error& error) {
  return error.code() == std::errc::no_space_on_device || error.code().value() == EDQUOT;
}

JournalWriter::JournalWriter(JournalUpkeep& journal_upkeep, bool of_one_stripe, Finished finished)
    : journal_upkeep_(journal_upkeep),
      of_one_stripe_(of_one_stripe),
      finished_(std::move(finished)) {
  prepare();
  thread_ = std::jthread([this] { work(); });
}

JournalWriter::~JournalWriter() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  changed_.notify_one();
}

void JournalWriter::submit(std::span<Write> writes) {
  {
    const std::lock_guard lock(mutex_);
    for (Write& write : writes) queue_.push(std::move(write));
  }
  changed_.notify_one();
}

void JournalWriter::work() {
  const StandingScope live(Standing::kLive);
  std::vector<Write> writes;
  for (;;) {
    {
      std::unique_lock lock(mutex_);
      changed_.wait(lock, [this] { return stopping_ || !queue_.empty(); });
      if (stopping_) return;
      writes = queue_.take(kMaxBatchBytes);
    }
    for (Write& write : writes) place(std::move(write));
    writes.clear();
    flush();
  }
}

void JournalWriter::place(Write write) {
  if (write.status == WriteStatus::kSynced && failure_.empty()) {
    const Rope payload = encode_rope(write.stored);
    const size_t length = record_bytes(payload);
    try {
      if (!file_ || (batch_.end() > 0 && batch_.end() + length > write.file_bytes)) rotate();
      if (!of_one_stripe_ && length > write.file_bytes)
        file_->reserve(round_up(length, kBlockBytes));
      write.file = name_;
      write.place = place_of(write.stored.entry, batch_.add(payload), payload);
    } catch (const std::system_error& error) {
      write.status = WriteStatus::kFull;
      if (!means_full(error)) failure_ = error.what();
    }
  }
  batched_.push_back(std::move(write));
}

// A stripe's file takes its room as it grows, so that the archive gets none that is unused.
bool JournalWriter::write_batch() {
  const uint64_t start = batch_.begin();
  try {
    batch_.write_to(*file_);
  } catch (const std::system_error& error) {
    if (!of_one_stripe_ || !means_full(error)) throw;
    file_->truncate(start);
    batch_.start(name_.salt, start);
    return false;
  }
  file_->sync();
  return true;
}

void JournalWriter::flush() {
  if (batched_.empty()) return;
  const Instant start = std::chrono::steady_clock::now();
  bool fitted = true;
  try {
    if (failure_.empty() && !batch_.empty()) fitted = write_batch();
  } catch (const std::system_error& error) {
    failure_ = error.what();
  }
  for (Write& write : batched_) {
    if (!fitted) write.status = WriteStatus::kFull;
    if (!failure_.empty()) write.status = WriteStatus::kFailed;
    if (write.status == WriteStatus::kSynced)
      contents_[write.stored.segment].push_back(write.place);
  }
  finished_(std::exchange(batched_, {}), std::chrono::steady_clock::now() - start, failure_);
}

void JournalWriter::rotate() {
  flush();
  if (!failure_.empty()) return;
  std::unique_ptr<File> next = take_next();
  if (file_) journal_upkeep_.save_table(name_, std::exchange(contents_, {}));
  file_ = std::move(next);
  name_ = next_name_;
  batch_.start(name_.salt, 0);
  prepare();
}

std::unique_ptr<File> JournalWriter::take_next() {
  try {
    if (next_file_.valid()) return next_file_.get();
  } catch (const std::system_error& error) {
    // The disk was full then, which may be long ago.
    if (!means_full(error)) throw;
  }
  return journal_upkeep_.create(next_name_);
}

void JournalWriter::prepare() {
  next_name_ = journal_upkeep_.next_name(of_one_stripe_);
  // A stripe may get no further piece.
  if (of_one_stripe_) return;
  next_file_ = std::async(std::launch::async,
                          [this, name = next_name_] { return journal_upkeep_.create(name); });
}

}  // namespace halvard::store
