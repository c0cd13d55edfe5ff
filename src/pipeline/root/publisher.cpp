#include "pipeline/root/publisher.hpp"

#include <spdlog/spdlog.h>

#include "model/instrument/pixels.hpp"
#include "pipeline/root/write_off.hpp"

namespace halvard::root {
namespace {

/// After this many frames, input gets its turn.
constexpr uint64_t kFramesPerTurn = 128;
/// After this many provisional frames, one stands for the second number of windows.
constexpr uint32_t kPromptProvisionalFrames = 600;
constexpr int kWindowsPerSlowFrame = 10;
/// After a stretch of skipped IDs, timing is given as long as they last, up to this.
constexpr Duration kLongestSkip = 2s;

}  // namespace

Publisher::Publisher(Context& context, Gathering& gathering, Appender& appender, Tracer& tracer)
    : context_(context),
      gathering_(gathering),
      appender_(appender),
      tracer_(tracer),
      frame_state_(appender.frame_state()),
      open_frames_(context, frame_state_,
                   [this] {
                     gathering_.resume_put_off();
                     advance();
                   }),
      pace_(context.instrument.window_period()),
      published_at_(context.env.now()) {
  gathering.lead();
}

void Publisher::write_off(const WriteOff& order) {
  const bool of_timing = order.source == kTimingSource;
  if (order.source >= context_.instrument.sources.size() || frame_state_.has_passed(order) ||
      std::ranges::count(frame_state_.write_offs, order) > 0 ||
      (of_timing &&
       (frame_state_.published < order.pulses.begin || gathering_.next_window() != nullptr))) {
    return;
  }
  spdlog::warn("{} has written off pulses {} up to {} of {}", order.by, order.pulses.begin,
               order.pulses.end, context_.instrument.sources[order.source].name);
  appender_.append(of_timing ? compose_without_timing(context_.instrument, frame_state_, order)
                             : Commit{.write_off = order});
  // Nodes may have counted windows that this root cannot read.
  if (of_timing) gathering_.restart();
  advance();
}

const Window* Publisher::next_written_off(const WriteOff& order) {
  const Pulse begin = gathering_.lowest(order.source);
  const Frame* next = open_frames_.find(begin);
  const Frame* outline = next != nullptr ? next : frame_state_.open.outline(begin);
  if (outline == nullptr || outline->window.end <= order.pulses.begin || begin >= order.pulses.end)
    return nullptr;
  if (next == nullptr) open_frames_.read(begin);
  return next != nullptr ? &next->window : nullptr;
}

PulseRange Publisher::next_without_frames(const WriteOff& order) const {
  const PulseRange lost = open_frames_.lost_from(frame_state_.counted_before(order.source));
  return order.pulses.begin <= lost.begin && lost.end <= order.pulses.end ? lost : PulseRange();
}

void Publisher::skip_written_off() {
  for (const WriteOff& order : std::vector(frame_state_.write_offs)) {
    if (const PulseRange lost = next_without_frames(order); !lost.empty()) {
      appender_.append(
          compose_without_frames(context_.instrument, frame_state_, order.source, lost));
      gathering_.restart();
    }
    if (next_written_off(order) == nullptr) continue;
    gathering_.write_off(order.source, [&] { return next_written_off(order); });
  }
  advance();
}

void Publisher::take_commands(Offset offset, const Record& record) {
  if (offset >= frame_state_.timing_next && (!record.runs.empty() || !record.backfills.empty())) {
    appender_.append(
        {.runs = record.runs, .backfills = record.backfills, .timing_next = offset + 1});
  }
  if (!record.windows.empty()) provisional_frames_ = 0;
}

Instant Publisher::deadline(const TimedWindow& next) const {
  // While a backlog is being worked off, its windows are not late for being old. They go out at
  // twice the pulses' pace, however short they were cut.
  const Instrument& instrument = context_.instrument;
  const int64_t whole = instrument.window_pulses;
  const auto pulses =
      static_cast<int64_t>(std::min<uint64_t>(next.window.end - next.window.begin, whole));
  return std::max(next.known_at + instrument.close_delay + patience_.value(),
                  published_at_ + instrument.window_period() * pulses / whole / 2);
}

// Where a shelved window ends is not known before its frame is read.
bool Publisher::has_oldest_whole() const {
  if (frame_state_.open.empty()) return false;
  const Pulse begin = frame_state_.complete_before();
  const Frame* last = open_frames_.find(begin);
  return gathering_.is_complete(last != nullptr ? last->window.end : begin + 1);
}

void Publisher::advance() {
  const uint64_t turn_end = frames_ + kFramesPerTurn;
  const auto may_publish = [&] { return has_room() && frames_ < turn_end; };
  do {
    gathering_.take_readings();
    while (may_publish() && has_oldest_whole()) {
      if (!correct(frame_state_.complete_before())) break;
    }
  } while (may_publish() && publish_next());
  if (frames_ >= turn_end && !next_turn_.waiting()) {
    next_turn_ = context_.env.after({}, [this] { advance(); });
  }
  publish_provisional();
  // A source that turns out to be only a little late may always be, as over a slow network.
  if (awaited_ && gathering_.is_complete(awaited_->first)) {
    const Duration waited = context_.env.now() - awaited_->second;
    if (waited < kLatestPartial) patience_.observe(waited);
    awaited_.reset();
  }
  batch_corrections();
  gathering_.throttle(appender_.unsaved_bytes());
  arm_timer();
  const auto is_due = [this](const WriteOff& order) {
    return next_written_off(order) != nullptr || !next_without_frames(order).empty();
  };
  // It replaces subscriptions, one of which may be calling.
  if (!skipping_.waiting() && std::ranges::any_of(frame_state_.write_offs, is_due)) {
    skipping_ = context_.env.after({}, [this] { skip_written_off(); });
  }
}

void Publisher::batch_corrections() {
  const HeldDeltas& held = gathering_.held();
  if (held.oldest().value_or(Pulse::max()) >= frame_state_.published) return;
  if (has_room() && held.bytes() > Gathering::kMaxWaitingBytes / 4) {
    publish_corrections(frame_state_.published);
  } else if (!correcting_.waiting()) {
    correcting_ = context_.env.after(pace_.rest(context_.env.now()), [this] {
      publish_corrections(frame_state_.published);
      advance();
    });
  }
}

// Publishing ahead of a source that is catching up would cost a correction for each such source in
// each window, and complete none any sooner.
bool Publisher::is_crowded(const Window& next) const {
  if (gathering_.held().bytes() > Gathering::kMaxWaitingBytes / 2) return true;
  const ptrdiff_t in_flight = context_.instrument.close_delay / context_.instrument.window_period();
  return !gathering_.is_catching_up(next.end) &&
         gathering_.held().has_more_windows_than(kMaxGatheredWindows + in_flight, next.begin);
}

bool Publisher::publish_next() {
  const TimedWindow* next = gathering_.next_window();
  if (next == nullptr) return false;
  const Instant now = context_.env.now();
  const Duration waited = now - next->known_at - context_.instrument.close_delay;
  const bool complete = gathering_.is_complete(next->window.end);
  if (!complete && now < deadline(*next) && !is_crowded(next->window)) return false;
  // A window that waits for a source says nothing about how long the tree takes, but one that waits
  // for the tree alone is a sign that the deadline is too short for this cluster.
  if (complete || gathering_.is_in_the_log(next->window.end)) {
    patience_.observe(std::max(waited, Duration{}));
  } else if (!awaited_) {
    awaited_ = {next->window.end, now - waited};
  }
  const TimedWindow timed = gathering_.pop_window();
  if (gathering_.held().follows_held(timed.window.begin)) publish_corrections(timed.window.begin);
  publish(timed.window, &timed);
  published_at_ = now;
  return true;
}

void Publisher::publish_corrections(Pulse before) {
  const HeldDeltas& held = gathering_.held();
  while (held.oldest().value_or(before) < before) {
    if (correct(held.oldest().value())) pace_.note_correction(context_.env.now());
  }
}

bool Publisher::correct(Pulse begin) {
  if (const Frame* last = open_frames_.find(begin)) {
    publish(Window(last->window), nullptr);
    return true;
  }
  gathering_.put_off(begin);
  open_frames_.read(begin);
  return false;
}

void Publisher::publish(const Window& window, const TimedWindow* first) {
  if (first != nullptr && frame_state_.settings.revision.version > 0 &&
      !std::exchange(has_ended_old_sensors_, true)) {
    std::vector<SensorChange> ends = frame_state_.sensors.unrecorded_ends(
        context_.instrument, frame_state_.settings.revision, frame_state_.readings, window.begin);
    if (!ends.empty()) appender_.append({.sensors = std::move(ends)});
  }
  if (first != nullptr) {
    std::vector<SensorChange> changes = gathering_.take_undated_edits(window.begin);
    std::ranges::move(sensor_changes(context_.instrument, frame_state_.settings.revision,
                                     first->settings->revision, window.begin),
                      std::back_inserter(changes));
    if (!changes.empty()) appender_.append({.sensors = std::move(changes)});
  }
  const Gathered gathered = gathering_.take(window.begin);
  Commit commit = compose(context_.instrument, frame_state_, window, gathered,
                          gathering_.progress(), open_frames_.find(window.begin));
  if (first != nullptr) {
    commit.window_at = first->offset;
    tracer_.note_window(*first);
    if (std::exchange(hashed_version_, first->settings->version) != first->settings->version)
      mask_hash_ = hash_of_mask(first->settings->mask);
    if (commit.frame) {
      commit.frame->stamps.raise({.ingested_ns = first->received_ns});
      commit.frame->mask = mask_hash_;
    }
    if (first->settings->version != frame_state_.settings.version)
      commit.settings = *first->settings;
  }
  ++frames_;
  if (commit.frame && !commit.frame->complete && !commit.hidden) ++partial_frames_;
  if (commit.frame) {
    commit.frame->seq = frame_state_.next.value + 1;
    open_frames_.note(*commit.frame);
    if (commit.frame->is_last()) {
      tracer_.note_append(*commit.frame, commit.frame->seq + appender_.leap(),
                          gathering_.last_part_of(gathered, first == nullptr));
    }
  }
  appender_.append(std::move(commit), gathered.body);
  gathering_.cut_shares_anew();
}

std::optional<Instant> Publisher::provisional_due() const {
  const std::optional<Window>& followed = gathering_.followed();
  if (!followed || followed->end != frame_state_.published) return std::nullopt;
  const Duration period = context_.instrument.window_period();
  if (provisional_frames_ == 0) {
    // Timing may close a stretch before its time has passed.
    const uint64_t skipped = followed->pulses.empty() ? followed->end - followed->begin : 0;
    const std::chrono::duration<double> lasts(static_cast<double>(skipped) /
                                              context_.instrument.pulse_hz);
    const auto ahead = lasts < kLongestSkip ? duration_cast<Duration>(lasts) : kLongestSkip;
    return gathering_.followed_at() + ahead + period + patience_.value();
  }
  const bool prompt = provisional_frames_ < kPromptProvisionalFrames;
  return provisional_at_ + (prompt ? 1 : kWindowsPerSlowFrame) * period;
}

void Publisher::publish_provisional() {
  const Instant now = context_.env.now();
  if (now < provisional_due().value_or(Instant::max())) return;
  ++provisional_frames_;
  provisional_at_ = now;
  if (appender_.has_uncommitted() || !has_room()) return;
  ++frames_;
  ++partial_frames_;
  appender_.append(
      compose_provisional(context_.instrument, frame_state_, gathering_.followed().value()));
}

void Publisher::arm_timer() {
  std::optional<Instant> due;
  if (const TimedWindow* next = gathering_.next_window()) {
    if (has_room()) due = deadline(*next);
  } else {
    due = provisional_due();
  }
  if (!due) return timer_.cancel();
  if (timer_.waiting() && timer_due_ == *due) return;
  timer_due_ = *due;
  timer_ = context_.env.after(*due - context_.env.now(), [this] { advance(); });
}

void Publisher::add_to(Report& report) const {
  report.metrics["frames_total"] = static_cast<double>(frames_);
  report.metrics["partial_frames_total"] = static_cast<double>(partial_frames_);
  report.metrics["incomplete_windows"] = static_cast<double>(frame_state_.open.size());
  report.metrics["held_incomplete_windows"] = static_cast<double>(frame_state_.open.held());
  report.metrics["refused_deltas_total"] = static_cast<double>(gathering_.refused());
  const bool timing_silent = provisional_frames_ > 0 && gathering_.followed();
  report.metrics["timing_silent"] = timing_silent ? 1 : 0;
  if (timing_silent) {
    report.problems.emplace_back(
        "no pulses reach the log from the timing source; windows wait until they do");
  }
  if (frame_state_.open.size() > 2) {
    report.problems.push_back(
        fmt::format("{} windows are incomplete for want of {}; they are corrected when it arrives",
                    frame_state_.open.size(), fmt::join(frame_state_.open.newest().missing, ", ")));
  }
  open_frames_.add_to(report);
  gathering_.add_to(report);
}

}  // namespace halvard::root
