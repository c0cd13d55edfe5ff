#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "storage/log/client.hpp"

namespace halvard::ingest {

/// Follows the timing stream from its end. Entries that an ingest has missed may have left the log,
/// and no archive may answer. Its sources need only the newest, so it then skips to those.
class TimingFeed {
 public:
  /// `after_skip` is true for the first entry after some were left out.
  using OnEntry = std::function<void(const log::Delivery& entry, bool after_skip)>;

  /// Both references outlive it.
  TimingFeed(Env& env, log::Client& log, std::string stream, OnEntry on_entry);

 private:
  std::unique_ptr<log::Reader> read_from_end(std::function<void(log::Delivery)> on_entry);
  void follow();
  void check();

  Env& env_;
  log::Client& log_;
  std::string stream_;
  OnEntry on_entry_;
  std::unique_ptr<log::Reader> reader_;
  std::optional<Offset> last_;
  /// Whether an entry has come since the last check.
  bool moved_ = false;
  /// While none comes, it looks for later ones.
  std::unique_ptr<log::Reader> scout_;
  bool behind_ = false;
  Pending checking_;
};

}  // namespace halvard::ingest
