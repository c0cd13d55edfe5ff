#pragma once

#include <functional>
#include <list>
#include <memory>
#include <variant>

#include "model/instrument/instrument.hpp"
#include "storage/log/client.hpp"

namespace halvard::gateway {

/// Reads an instrument's frame stream from the past. A script that has fallen behind asks for one
/// window after another, each several times. A new log reader for each would be sent megabytes in
/// advance. So a reader, and what it last brought, are kept for the next read that starts nearby.
class PastFrames {
 public:
  struct Events {
    std::function<void(const log::Delivery&)> on_entry;
    std::function<void(const std::string& cause)> on_gone;
  };

  /// Without `whole`, entries have only their heads.
  PastFrames(Env& env, log::Client& log, const Instrument& instrument, bool whole);
  ~PastFrames();

  /// As `log::Client::read`, until the handle is dropped, which must go before this object does.
  /// Its users bound how many there are at once.
  std::shared_ptr<void> read(std::variant<Offset, Pulse> from, Events events);

 private:
  class Stretch;
  class Cursor;

  /// One that is near `from`, or else a new one. Also returns whether it is new.
  std::pair<Stretch*, bool> stretch_for(std::variant<Offset, Pulse> from);

  Env& env_;
  log::Client& log_;
  const Instrument& instrument_;
  bool whole_;
  /// The one that was last begun on comes first.
  std::list<Stretch> stretches_;
};

}  // namespace halvard::gateway
