#pragma once

#include "formats/late_part.hpp"
#include "storage/log/record_reader.hpp"

namespace halvard::reduction {

/// Reads the records of late events that a `LateSource` locates, and passes over deleted ones.
class LateReader final : public log::Reader {
 public:
  using OnRecord = std::function<void(Offset, Record, std::vector<Bytes>)>;

  /// Only `on_end` may destroy it.
  LateReader(Env& env, log::Client& log, log::ReadOptions options, LateSource late,
             OnRecord on_record, std::function<void()> on_end);

  void set_paused(bool paused) override;
  void set_lazy(bool /*lazy*/) override {}

 private:
  /// Goes on from that entry, or else from the next of the watermarks.
  void go_on(std::optional<Offset> from);
  void take(Offset offset, Record record, std::vector<Bytes> body);

  Env& env_;
  log::Client& log_;
  log::ReadOptions options_;
  /// What is left to read.
  LateSource late_;
  OnRecord on_record_;
  std::function<void()> on_end_;
  bool paused_ = false;
  std::unique_ptr<log::Reader> reader_;
  Pending going_on_;
};

}  // namespace halvard::reduction
