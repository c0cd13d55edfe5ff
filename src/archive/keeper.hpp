#pragma once

#include <deque>

#include "archive/vault.hpp"
#include "log/archive_port.hpp"

namespace halvard::archive {

/// Copies one stream into the vault, and lets the log trim what is durable there.
class Keeper {
 public:
  /// What the archiver shares with its keepers.
  struct Context {
    Env& env;
    log::ArchivePort& port;
    std::shared_ptr<Vault> vault;
    /// How much more the vault may take.
    uint64_t room_bytes = 0;
    uint64_t written_bytes = 0;
    /// The log has no space for what was archived by this time. It is one moment for all streams,
    /// because they share the log's files.
    Instant horizon = Instant::min();
  };

  Keeper(Context& context, const Instrument& instrument, std::string stream);

  /// Call each about once a second. `secure` has all that has come synced and read back, and
  /// `release` lets the log trim what is old enough of that.
  void secure();
  void release(Instant now);
  /// The log has trimmed the entries before `offset`.
  void on_trimmed(Offset offset);
  /// Other archivers have the entries before `elsewhere`.
  void add_problems(Offset elsewhere, std::vector<std::string>& problems) const;
  bool starved() const { return waiting_bytes_ > context_.room_bytes; }

 private:
  /// The stream was durable up to `end` at that time.
  struct Mark {
    Instant time;
    Offset end;
  };

  void follow(Offset from);
  void take(log::Entry entry);
  void write();
  void on_written(const std::string& failure);

  Context& context_;
  const Instrument& instrument_;
  std::string stream_;
  StreamFiles& files_;

  std::unique_ptr<log::Reader> reader_;
  /// The next entry to come, and the first that the log still has, once etcd has said.
  Offset next_;
  std::optional<Offset> trimmed_;
  /// Where the writes that were ordered so far end, and whether the next is to secure them.
  Offset written_;
  bool securing_ = false;
  std::vector<log::Entry> waiting_;
  size_t waiting_bytes_ = 0;
  Pending writing_;
  Instant writing_since_;
  std::string failure_;
  std::optional<OffsetRange> lost_;

  /// One for each tick that the log still keeps.
  std::deque<Mark> marks_;
  Offset released_;
  Instant released_at_;
};

}  // namespace halvard::archive
