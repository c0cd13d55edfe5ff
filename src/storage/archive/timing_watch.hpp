#pragma once

#include "model/instrument/instrument.hpp"
#include "storage/log/client.hpp"

namespace halvard::archive {

/// Tells when an instrument has gone on from a restore, for an archiver that has something which
/// the log lacks. Until then the log that was started may be the wrong one, so nothing is undone.
///
/// A copy's entries are older than all that came after it was made. So it has gone on if timing's
/// last entry is newer than that thing, or if timing gains an entry. The clocks decide only when to
/// act: what the log lacks is not of its history in any case.
class TimingWatch {
 public:
  /// `lacked_ns` is no earlier than when the thing was made, or 0 if that is not known.
  /// `on_gone_on` may destroy it.
  TimingWatch(log::Client& log, const Instrument& instrument, int64_t lacked_ns,
              std::function<void()> on_gone_on);
  TimingWatch(const TimingWatch&) = delete;
  TimingWatch& operator=(const TimingWatch&) = delete;

 private:
  void read_from_last(Offset end);

  log::Client& log_;
  std::string timing_;
  int64_t lacked_ns_;
  std::function<void()> on_gone_on_;
  std::unique_ptr<log::Reader> reader_;
  std::shared_ptr<void> survey_;
};

/// When ingest took an entry of a source, or 0 if its head does not say.
int64_t received_ns_of(const Bytes& head);

}  // namespace halvard::archive
