#pragma once

#include <array>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "formats/frame_commit.hpp"
#include "model/instrument/instrument.hpp"
#include "serve/live/frame_mark.hpp"
#include "serve/live/frame_numbers.hpp"
#include "storage/log/tail.hpp"

namespace halvard::gateway {

/// An instrument's frames without their bins, each turned into JSON once. New ones come from the
/// summary stream, so none waits for bins to cross the network, and old ones from the frame stream.
class Feed {
 public:
  /// How many summaries stay in memory, if they fit. A cursor that is further back reads the log.
  static constexpr size_t kKept = 3000;
  static constexpr size_t kKeptBytes = size_t{64} << 20;

  struct Summary {
    uint64_t seq = 0;
    Bytes json;
    Instant arrived;
    Pulse begin;
    bool complete = false;
    /// With the skipped ones that count as time.
    uint64_t pulses = 0;
    uint64_t events = 0;
    double charge_uah = 0;
    FrameMark mark;
    /// What viewers know it by, or 0 if its commit cannot be read.
    uint64_t number = 0;
    RunId run = kNoRun;
    /// The last run that had begun by its window, or `kNoRun` if the feed has seen none that had.
    RunId follows = kNoRun;
    /// The late events that came with it, by the pulse that they are of.
    std::map<Pulse, uint64_t> late;
    /// Its JSON without and with the sensors, once someone has needed that.
    mutable std::array<Bytes, 2> withheld;
  };

  /// What a reader gets of a frame, or nothing if it must wait to be woken.
  using Show = std::function<std::optional<Bytes>(const Summary&)>;

  /// A reader's place. It holds no backlog, so a slow reader costs nothing and misses nothing.
  class Cursor {
   public:
    /// `on_more` may destroy any cursor.
    Cursor(Feed& feed, Resumption from, std::function<void()> on_more);
    ~Cursor();
    Cursor(const Cursor&) = delete;
    Cursor& operator=(const Cursor&) = delete;

    /// Every frame up to this one has been taken. Nothing until the feed knows where now is.
    std::optional<uint64_t> number() const { return number_; }
    /// The same as a place in the stream, unless it is in doubt.
    uint64_t position() const { return position_; }
    /// The last number up to `after` that this history has, once it has found that.
    std::optional<uint64_t> start() const { return start_; }
    /// True once, if `after` or the mark has turned out not to be of this history, as after a
    /// restore from a copy. The position is then where the histories part, or if that is not known
    /// the newest frame. Call it before each `take`.
    bool take_rewind();
    /// Whether it has yet to find its place or its mark, and so gives nothing.
    bool in_doubt() const { return !start_ || mark_; }
    std::optional<Bytes> take(const Show& show);
    /// Throws a `Refusal` if its next frame is in neither the log nor the archive.
    void check() const;
    /// Leading cursors hear of a frame before the others do.
    void set_leading(bool leading) { leading_ = leading; }

   private:
    friend class Feed;
    void move_to(Numbered commit);
    void start_at(Numbered commit);
    void look_for_start();
    void look_for_mark();
    void conclude(bool same_history);
    void read_old();
    void set_full(bool full);
    void stop_reading_old();

    Feed& feed_;
    std::optional<uint64_t> number_;
    std::optional<uint64_t> start_;
    uint64_t position_ = 0;
    /// What the search for its start could not read.
    log::Ranges lost_;
    std::optional<FrameMark> mark_;
    /// For its start, and then its mark.
    std::unique_ptr<log::Reader> searching_;
    std::function<void()> on_more_;
    std::string gone_;
    bool leading_ = false;
    bool rewound_ = false;
    std::shared_ptr<void> checking_;
    std::unique_ptr<log::Reader> reader_;
    /// With empty JSON for a commit that is not shown.
    std::deque<Summary> old_;
    size_t old_bytes_ = 0;
    /// The log has filled `old_` faster than it was taken.
    bool full_ = false;
    Instant taken_at_;
  };

  /// `on_frame` is called after the cursors have been told of a commit.
  Feed(Env& env, log::Client& log, const Instrument& instrument, std::function<void()> on_frame);

  /// As `Tail::catch_up`.
  std::shared_ptr<void> catch_up(std::function<void()> done);
  /// What `newest_saved` was when it first caught up. Until then it may be any old number.
  std::optional<uint64_t> located() const { return located_; }
  /// What viewers know the newest commit by.
  uint64_t newest_number() const { return numbers_.newest().number; }
  /// Its place, which is its offset plus 1.
  uint64_t newest() const { return newest_; }
  /// That of the newest one whose bins are in the frame stream.
  uint64_t newest_saved() const { return newest_saved_; }
  /// Whether a new window has come within `patience`.
  bool live() const;
  Duration patience() const;
  /// The number of the newest complete window that had nothing to show, or 0.
  uint64_t newest_blank() const { return newest_blank_; }
  /// Whether a frame has said that the timing system is late, and no new window has come since.
  bool pulses_overdue() const { return pulses_overdue_; }
  const std::deque<Summary>& recent() const { return recent_; }
  /// Whether it is in memory, and no frame so far has been of a run.
  bool is_of_first_pause(const Summary& summary) const {
    return run_begins_.empty() && summary.seq > held_after_;
  }
  void wake_all();

 private:
  Summary summarise(Offset at, const std::optional<Commit>& commit) const;
  void on_commit(Offset at, const Bytes& encoded);
  void locate();
  bool make_room_for_old_reader();

  Env& env_;
  log::Client& log_;
  const Instrument& instrument_;
  std::function<void()> on_frame_;
  /// Every shown frame after `held_after_`.
  std::deque<Summary> recent_;
  size_t recent_bytes_ = 0;
  uint64_t held_after_ = 0;
  /// Of the last runs, without a gap.
  std::map<Pulse, RunId> run_begins_;
  uint64_t newest_ = 0;
  FrameNumbers numbers_;
  uint64_t newest_saved_ = 0;
  /// Until then, the frame stream may be ahead: it can be older than the summary stream.
  bool has_summaries_ = false;
  std::optional<uint64_t> located_;
  std::optional<Instant> last_live_;
  /// The end of the newest real window.
  Pulse published_;
  uint64_t newest_blank_ = 0;
  bool pulses_overdue_ = false;
  std::set<Cursor*> cursors_;
  std::set<Cursor*> old_readers_;
  log::Tail summaries_;
  log::Tail frames_;
  std::shared_ptr<void> locating_;
};

}  // namespace halvard::gateway
