#pragma once

#include <functional>
#include <memory>

#include "formats/source_record.hpp"
#include "storage/log/tail.hpp"

namespace halvard::ingest {

/// Finds the makeup that the log has now. An ingest that is cut off may have missed a change.
class MakeupCheck {
 public:
  /// `done` may destroy it. It is not called while the log is out of reach.
  MakeupCheck(Env& env, log::Client& log, const Instrument& instrument,
              std::function<void(uint32_t makeup)> done)
      : tail_(log, instrument.stream_of(kTimingSource), [this](const log::Delivery& entry) {
          const std::optional<Record> record = decode<Record>(entry.head);
          if (record && record->ordered) makeup_ = record->ordered->makeup;
        }) {
    waiting_ = tail_.catch_up([this, &env, done = std::move(done)] {
      telling_ = env.after({}, [done, makeup = makeup_] { done(makeup); });
    });
  }
  MakeupCheck(const MakeupCheck&) = delete;
  MakeupCheck& operator=(const MakeupCheck&) = delete;

 private:
  uint32_t makeup_ = 0;
  log::Tail tail_;
  std::shared_ptr<void> waiting_;
  Pending telling_;
};

}  // namespace halvard::ingest
