#pragma once

// The processes that use the log in a simulated run. They report all they are told to a `History`.

#include <deque>
#include <memory>
#include <optional>
#include <string>

#include "log/history.hpp"
#include "log/memory_store.hpp"
#include "storage/log/archive_port.hpp"

namespace halvard::log {

struct Subject {
  std::string stream;
  History history;
  uint64_t takeovers = 0;
  uint64_t surveys = 0;
  /// While set, writers append nothing, and readers do not start afresh.
  bool quiet = false;
};

/// Writes in bursts, from when it is told to take over until it is fenced.
class WritingActor {
 public:
  WritingActor(Env& env, const Roster& roster, Subject& subject);

  void take_over();
  bool writing() const { return writer_ != nullptr; }
  /// Whether the stream is open and all that it appended has committed.
  bool settled() const { return next_ && uncommitted_.empty(); }
  std::string trouble() const { return writer_ ? writer_->trouble() : "it is not writing"; }

 private:
  void on_open(Offset next, const std::optional<Entry>& last, Offset known_end);
  void write();

  Env& env_;
  Subject& subject_;
  std::unique_ptr<Client> client_;
  std::unique_ptr<Writer> writer_;
  std::optional<Offset> next_;
  uint64_t previous_ = 0;
  Pulse reach_;
  std::deque<uint64_t> uncommitted_;
  Pending timer_;
};

/// Reads a random slice from a random place, with pauses.
class ReadingActor {
 public:
  ReadingActor(Env& env, const Roster& roster, Subject& subject);

  /// Drops its reader for a new one.
  void start(bool from_the_beginning = false);
  bool caught_up() const { return next_.value_or(Offset{}) >= subject_.history.end(); }

 private:
  void on_entry(const Delivery& delivery);

  Env& env_;
  Subject& subject_;
  std::unique_ptr<Client> client_;
  ReadOptions options_;
  std::unique_ptr<Reader> reader_;
  std::optional<Offset> next_;
  Pending resume_;
};

/// Asks again and again where the stream ends.
class SurveyingActor {
 public:
  SurveyingActor(Env& env, const Roster& roster, Subject& subject);

  /// Whether a survey since the last commit has found just where the stream ends.
  bool exact() const { return bound_ == subject_.history.end(); }

 private:
  void start();

  Env& env_;
  Subject& subject_;
  std::unique_ptr<Client> client_;
  std::optional<Offset> bound_;
  std::shared_ptr<void> survey_;
  Pending timer_;
};

/// The least that an archiver does: it follows a stream to its own disk and releases what is
/// synced. With no place to start `from`, it only serves what it has.
class ArchivingActor {
 public:
  ArchivingActor(Env& env, const Roster& roster, const std::string& stream, sim::Disk& disk,
                 std::optional<Offset> from = Offset{});

  Offset synced_end() const;

 private:
  void release();

  Env& env_;
  std::string stream_;
  sim::MemoryStore store_;
  std::unique_ptr<ArchivePort> port_;
  Offset from_;
  Offset read_end_;
  std::unique_ptr<Reader> reader_;
  Pending timer_;
};

}  // namespace halvard::log
