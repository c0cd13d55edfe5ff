#pragma once

#include <cstdint>

namespace halvard::archive {

/// Decides in which ticks an archiver secures its streams. Securing takes at least a block of each,
/// which is ten times what a second of watermarks needs. So while hardly any events come and nobody
/// asks what the archive holds, entries wait in the log for longer.
class Idleness {
 public:
  void note_events(uint64_t bytes) {
    event_bytes_ += bytes;
    if (event_bytes_ > kMaxEventBytes) end();
  }
  void end() { idle_ticks_ = 0; }
  void tick() {
    event_bytes_ = 0;
    ++idle_ticks_;
  }

  bool idle() const { return idle_ticks_ >= kLeastTicks; }
  bool secures() const { return !idle() || idle_ticks_ % kTicksApart == 0; }

 private:
  /// In one tick. It leaves room for detectors' noise.
  static constexpr uint64_t kMaxEventBytes = 64 << 10;
  /// A pause between two runs changes nothing.
  static constexpr uint64_t kLeastTicks = 60;
  static constexpr uint64_t kTicksApart = 30;

  uint64_t event_bytes_ = 0;
  uint64_t idle_ticks_ = 0;
};

}  // namespace halvard::archive
