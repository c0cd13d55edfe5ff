#pragma once

#include <map>

#include "fold/folder.hpp"
#include "windows/share_set.hpp"
#include "windows/timing_feed.hpp"

namespace halvard {

/// Where to read both of a share's inputs from, to see every pulse from `cut` on.
struct ResumePoint {
  Pulse cut;
  Offset stream;
  Offset timing;
  MSGPACK_DEFINE(cut, stream, timing)
};

/// All that one source has in one window, for some of its shares.
struct WindowInput {
  Window window;
  std::shared_ptr<const Settings> settings;
  /// For each share, in the order asked for.
  std::vector<std::vector<PulseBlocks>> blocks;
  size_t bytes = 0;
  std::vector<Reading> readings;
  /// Present if both streams have a barrier at the window's end.
  std::optional<ResumePoint> barrier;
  int64_t ingested_ns = 0;
  Gaps gaps;
};

struct AssemblerOptions {
  std::optional<ResumePoint> resume;
  size_t buffer_bytes = size_t{8} << 20;
  /// As in `log::ReadOptions`, but for each of the streams. It must not destroy the assembler.
  std::function<void(const std::string&)> on_gone;
};

/// Aligns a source's stream with the timing stream. A window comes out once a record of the source
/// has closed it, and never on a timeout, so what comes out is a pure function of the log.
class Assembler {
 public:
  /// Reading pauses past this or `buffer_bytes`, unless it is needed to close the next window.
  static constexpr size_t kMaxBufferedPulses = 4096;

  /// Starts at the window that begins at `from`. With no shares, only heads are read.
  /// `on_change` is called when `take` may have something new.
  Assembler(Context& context, const ShareSet& shares, Pulse from, std::function<void()> on_change,
            const AssemblerOptions& options = {});

  [[nodiscard]] std::optional<WindowInput> take();

 private:
  struct PulseData {
    /// For each entry, its part for each share.
    std::vector<std::vector<Bytes>> entries;
    std::vector<Reading> readings;
    /// Only its tallies.
    Gaps gaps;
  };

  void absorb(Offset offset, Record record, std::vector<Bytes> parts);
  bool has_closed(const Window& window) const;
  PulseRanges take_not_live(const Window& window);
  void move_pulse(Pulse pulse, PulseData& data, WindowInput& input);
  void throttle();

  SourceIndex source_;
  bool has_events_;
  size_t share_total_;
  uint32_t window_pulses_;
  size_t buffer_bytes_;
  Pulse from_;
  std::function<void()> on_change_;
  std::map<Pulse, PulseData> pulses_;
  size_t buffered_bytes_ = 0;
  std::map<Pulse, Offset> barriers_;
  PulseRanges not_live_;
  Pulse closed_;
  uint64_t signed_off_ = 0;
  int64_t received_ns_ = 0;
  bool paused_ = false;
  TimingFeed timing_;
  std::unique_ptr<log::Reader> reader_;
};

}  // namespace halvard
