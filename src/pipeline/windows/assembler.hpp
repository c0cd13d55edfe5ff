#pragma once

#include <map>

#include "model/shares/share_set.hpp"
#include "pipeline/windows/event_reader.hpp"
#include "pipeline/windows/share_events.hpp"
#include "pipeline/windows/timing_feed.hpp"

namespace halvard {

/// Where to read both of a share's inputs from, to see every pulse from `cut` on.
struct ResumePoint {
  Pulse cut;
  Offset stream;
  Offset timing;
  MSGPACK_DEFINE(cut, stream, timing)
};

/// All that one source has in one window, for some of its shares; or one part of it, if it is
/// large.
struct WindowInput {
  Window window;
  std::shared_ptr<const Settings> settings;
  /// For each share, in the order asked for.
  std::vector<std::vector<PulseBlocks>> blocks;
  /// Likewise. Each is empty unless the assembler goes `by_name`.
  std::vector<NamedBlocks> named;
  size_t bytes = 0;
  /// In order of pulse and then of saving, with interruptions. `read_ns` is `readings_given_ns`.
  std::vector<Reading> readings;
  /// Present if both streams have a barrier at the window's end.
  std::optional<ResumePoint> barrier;
  int64_t ingested_ns = 0;
  Gaps gaps;
  /// How many parts of the window came before. Where they are cut may differ between readers.
  uint32_t part = 0;
  /// Whether another part follows. Only the last has the readings, the barrier and the gaps.
  bool more = false;
  /// As in a `Coverage`.
  std::shared_ptr<const std::map<std::string, Sensor>> sensors;
  /// In the last part: the shares from this one on are idle, which is to say that no entry gives
  /// them a block of the window. Share 0 never is. Every reader finds the same width.
  uint32_t width = 0;
  /// In the last part.
  SensorRivals rivals;
};

struct AssemblerOptions {
  std::optional<ResumePoint> resume;
  size_t buffer_bytes = size_t{8} << 20;
  /// As in `log::ReadOptions`, but for each of the streams. It must not destroy the assembler.
  std::function<void(const std::string&)> on_gone;
  /// As in `pieces::Fetcher::Request`.
  bool background = false;
  /// Pieces that are on a shelf of this machine are left there.
  bool by_name = false;
  /// If set, windows come without their tables' values, and this is told what to expect.
  std::function<void(const std::string& part, Offset first)> on_table;
  /// Hears where each run is to end. It must not destroy the assembler.
  std::function<void(Pulse)> on_run_end;
};

/// Aligns a source's stream with the timing stream. A window comes out once a record of the source
/// has closed it, and never on a timeout, so what comes out is a pure function of the log.
class Assembler {
 public:
  /// Reading pauses past this or `buffer_bytes`, unless it is needed to close the next window.
  static constexpr size_t kMaxBufferedPulses = 4096;
  /// A pulse is handed out only in its window's turn, and once the source has closed it. Past this
  /// many parts of other pulses, the latest are dropped, and read again when they can be used.
  static constexpr size_t kMaxBufferedParts = 16;

  /// Starts at the window that begins at `from`. With no shares, only heads are read.
  /// `on_change` is called when `take` may have something new.
  Assembler(Context& context, const ShareSet& shares, Pulse from, std::function<void()> on_change,
            const AssemblerOptions& options = {});

  [[nodiscard]] std::optional<WindowInput> take();
  /// Whether `take` gives no more, since what the next window needs was deleted or is lost.
  bool is_at_loss() const;
  bool is_fetching() const { return reader_->is_fetching(); }

 private:
  struct PulseData {
    std::vector<EventReader::Parts> entries;
    std::vector<Reading> readings;
    /// Only its tallies.
    Gaps gaps;
    size_t bytes = 0;
    uint32_t width = 0;
  };

  void read(std::variant<Offset, Pulse> from);
  void tell_of_deletion();
  void absorb(Offset offset, Record record, EventReader::Parts parts);
  bool has_closed(const Window& window) const;
  /// Whether the source was live is known for the window's pulses before this.
  Pulse settled_end(const Window& window) const;
  void drop_latest(const Window& window);
  bool must_read_again(const Window& window) const;
  bool has_part(const Window& window) const;
  void fill(WindowInput& input);
  void finish(WindowInput& input);
  void describe_sensors(const Revision& revision);
  PulseRanges take_not_live(const Window& window);
  void move_pulse(Pulse pulse, PulseData& data, WindowInput& input);
  void thin_readings();
  void throttle();

  Context& context_;
  ShareSet shares_;
  bool has_events_;
  std::function<void(const std::string&)> on_gone_;
  EventReader::Pieces pieces_;
  size_t buffer_bytes_;
  Pulse from_;
  std::function<void()> on_change_;
  std::map<Pulse, PulseData> pulses_;
  size_t buffered_bytes_ = 0;
  /// Nothing from this pulse on is kept.
  Pulse dropped_from_ = Pulse::max();
  /// The first pulse whose events were deleted. Its window never comes out, which is told only when
  /// it is next, since its reader may want no more than those before it.
  Pulse deleted_from_ = Pulse::max();
  bool told_of_deletion_ = false;
  /// Of the next window's parts so far.
  uint32_t parts_ = 0;
  uint32_t width_ = 1;
  Gaps tallies_;
  std::vector<Reading> readings_;
  size_t readings_seen_ = 0;
  uint64_t text_room_ = 0;
  /// The source's sensors under this version of the description.
  std::optional<uint64_t> described_;
  std::shared_ptr<const std::map<std::string, Sensor>> sensors_;
  std::map<Pulse, Offset> barriers_;
  PulseRanges not_live_;
  PulseRanges presumed_;
  SensorRivals rivals_;
  /// The marks of the last record read, and the highest of any. They differ after reading again.
  Pulse closed_;
  uint64_t signed_off_ = 0;
  Pulse most_closed_;
  uint64_t most_signed_off_ = 0;
  /// As in the record with those highest marks.
  bool unwatched_ = false;
  /// When the last record read was ingested, and the first to give each watermark that is ahead.
  int64_t received_ns_ = 0;
  std::map<Pulse, int64_t> closed_ns_;
  bool paused_ = false;
  TimingFeed timing_;
  std::unique_ptr<EventReader> reader_;
};

}  // namespace halvard
