#include "storage/store/journal_upkeep.hpp"

#include <spdlog/spdlog.h>

#include <random>
#include <system_error>

namespace halvard::store {
namespace {

/// Each round saves the notes, measures the disk and deletes at most one spare.
constexpr Duration kRound = 100ms;
/// A spare that no write has needed for this long is deleted.
constexpr Duration kSpareLife = 30s;
/// So is what a backlog leaves beyond this, since an archive on the same disk needs that room.
constexpr uint64_t kMostSpareBytes = uint64_t{1} << 30;

Instant now() {
  return std::chrono::steady_clock::now();
}

void attempt(const std::function<void()>& chore) {
  try {
    chore();
  } catch (const std::system_error& error) {
    spdlog::warn("{}", error.what());
  }
}

}  // namespace

JournalUpkeep::JournalUpkeep(std::shared_ptr<FileSystem> files, Path directory, uint64_t file_bytes)
    : files_(std::move(files)),
      directory_(std::move(directory)),
      file_bytes_(file_bytes),
      notes_(load_value<Notes>(*files_, directory_ / kNotesFile).value_or(Notes())) {
  for (const std::string& name : files_->list(directory_)) {
    if (name.ends_with(".spare")) spares_.push_back({directory_ / name, now()});
    if (name.ends_with(".table.new")) files_->remove(directory_ / name);
  }
  measure();
  thread_ = std::jthread([this] { work(); });
}

JournalUpkeep::~JournalUpkeep() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  changed_.notify_one();
}

void JournalUpkeep::save_table(const JournalFile& file, Contents contents) {
  queue([this, file, contents = std::move(contents)] {
    save_record(*files_, directory_ / file.table_name(), encode_rope(contents));
  });
}

void JournalUpkeep::save_note(const std::string& key, Bytes value) {
  const std::lock_guard lock(mutex_);
  notes_[key] = std::move(value);
  notes_changed_ = true;
}

void JournalUpkeep::sync_notes(Synced done) {
  {
    const std::lock_guard lock(mutex_);
    awaiting_notes_.push_back(std::move(done));
    if (awaiting_notes_.size() > 1) return;
  }
  queue([this] {
    std::unique_lock lock(mutex_);
    const std::vector<Synced> waiting = std::exchange(awaiting_notes_, {});
    lock.unlock();
    std::optional<std::system_error> failure;
    try {
      write_notes_durably();
    } catch (const std::system_error& error) {
      failure = error;
    }
    for (const Synced& one : waiting) one(failure ? &*failure : nullptr);
  });
}

void JournalUpkeep::retire(const JournalFile& file) {
  {
    const std::lock_guard lock(mutex_);
    ++retiring_;
  }
  queue([this, file] {
    emptied_.push_back(file);
    make_spares();
    const std::lock_guard lock(mutex_);
    --retiring_;
    retired_.notify_all();
  });
}

void JournalUpkeep::make_spares() {
  for (const JournalFile& file : std::exchange(emptied_, {})) {
    try {
      const Path spare = (directory_ / file.name()).replace_extension(".spare");
      files_->remove(directory_ / file.table_name());
      // The notes say why its entries are no longer here.
      write_notes_durably();
      if (file.of_one_stripe) {
        files_->remove(directory_ / file.name());
        continue;
      }
      files_->rename(directory_ / file.name(), spare);
      const std::lock_guard lock(mutex_);
      spares_.push_back({spare, now()});
    } catch (const std::system_error& error) {
      spdlog::warn("{}", error.what());
      if (error.code() != std::errc::no_such_file_or_directory) emptied_.push_back(file);
    }
  }
}

std::optional<Path> JournalUpkeep::take_spare() {
  std::unique_lock lock(mutex_);
  // A file counts as free from when it is retired, so making another meanwhile could pass the
  // limit.
  retired_.wait(lock, [this] { return !spares_.empty() || retiring_ == 0; });
  if (spares_.empty()) return std::nullopt;
  Path path = std::move(spares_.back().path);
  spares_.pop_back();
  return path;
}

JournalFile JournalUpkeep::next_name(bool of_one_stripe) {
  std::random_device device;
  return {++last_number_, uint64_t{device()} << 32 | device(), of_one_stripe};
}

std::unique_ptr<File> JournalUpkeep::create(const JournalFile& file) {
  const Path path = directory_ / file.name();
  const std::optional<Path> spare = file.of_one_stripe ? std::nullopt : take_spare();
  try {
    if (spare) files_->rename(*spare, path);
    std::unique_ptr<File> opened = files_->open(path, FileSystem::Mode::kWrite);
    if (opened->size() > file_bytes_) opened->truncate(file_bytes_);
    if (!file.of_one_stripe && opened->size() < file_bytes_) opened->reserve(file_bytes_);
    files_->sync_directory(directory_);
    return opened;
  } catch (const std::system_error&) {
    attempt([&] { files_->remove(path); });
    throw;
  }
}

void JournalUpkeep::queue(std::function<void()> chore) {
  {
    const std::lock_guard lock(mutex_);
    chores_.push_back(std::move(chore));
  }
  changed_.notify_one();
}

void JournalUpkeep::work() {
  Instant next_round = now() + kRound;
  for (bool last = false; !last;) {
    std::deque<std::function<void()>> chores;
    {
      std::unique_lock lock(mutex_);
      changed_.wait_until(lock, next_round, [this] { return stopping_ || !chores_.empty(); });
      chores.swap(chores_);
      last = stopping_;
    }
    for (const auto& chore : chores) attempt(chore);
    if (!last && now() < next_round) continue;
    attempt([this] { write_notes(); });
    make_spares();
    attempt([this] { shed_spare(); });
    attempt([this] { measure(); });
    next_round = now() + kRound;
  }
}

void JournalUpkeep::write_notes() {
  std::unique_lock lock(mutex_);
  if (!std::exchange(notes_changed_, false)) return;
  const Rope encoded = encode_rope(notes_);
  lock.unlock();
  try {
    save_record(*files_, directory_ / kNotesFile, encoded);
    notes_unsynced_ = true;
  } catch (const std::system_error&) {
    lock.lock();
    notes_changed_ = true;
    throw;
  }
}

void JournalUpkeep::write_notes_durably() {
  write_notes();
  if (notes_unsynced_) files_->sync_directory(directory_);
  notes_unsynced_ = false;
}

void JournalUpkeep::shed_spare() {
  std::unique_lock lock(mutex_);
  const bool too_many = spares_.size() * file_bytes_ > kMostSpareBytes;
  if (spares_.empty() || (!too_many && now() - spares_.front().since < kSpareLife)) return;
  const Path path = spares_.front().path;
  spares_.pop_front();
  lock.unlock();
  files_->remove(path);
}

void JournalUpkeep::measure() {
  const uint64_t free = files_->free_bytes(directory_);
  const std::lock_guard lock(mutex_);
  available_bytes_ = free + spares_.size() * file_bytes_;
}

}  // namespace halvard::store
