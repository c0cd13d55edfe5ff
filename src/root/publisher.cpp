#include "root/publisher.hpp"

#include <spdlog/spdlog.h>

#include "root/write_off.hpp"

namespace halvard::root {
namespace {

/// A partial frame goes out this long after its window is known, which keeps the gap between frames
/// under two window periods. Where windows usually take longer, it grows up to the second figure.
constexpr Duration kLeastDeadline = 65ms;
constexpr Duration kLongestDeadline = 200ms;
constexpr Duration kCutOffAfter = 300ms;
/// A source whose windows come this many times faster than real time is catching up, unless none
/// has come for the second figure.
constexpr int kHurryingFactor = 4;
constexpr Duration kLongestHitch = 300ms;
/// After this many frames, heartbeats and input get their turn.
constexpr uint64_t kFramesPerTurn = 128;
/// After this many provisional frames, they slow to one a second.
constexpr uint32_t kPromptProvisionalFrames = 600;

size_t size_of(const Counts& counts) {
  size_t bytes = 256;
  for (const HistogramCounts& histogram : counts.histograms) bytes += histogram.bins.size();
  return bytes;
}

}  // namespace

Publisher::Publisher(Context& context, Appender& appender, size_t max_open_windows)
    : context_(context),
      appender_(appender),
      max_open_windows_(max_open_windows),
      inspector_(context.instrument, appender.book()),
      event_problems_(context.instrument),
      progress_(context.instrument.sources.size()),
      peers_(tree::top_level(context.instrument)),
      sources_(progress_.size()),
      patience_(kLeastDeadline, kLongestDeadline),
      timing_(
          context, appender.book().published, appender.book().window_at, [this] { advance(); },
          [this](Offset offset, const Record& record) { take_commands(offset, record); }) {
  peers_.accepts = [this](const tree::Delta& delta) { return accepts(delta); };
  for (SourceIndex source = kTimingSource + 1; source < sources_.size(); ++source) {
    resume(source);
  }
}

void Publisher::resume(SourceIndex source) {
  const Book& book = appender_.book();
  const uint32_t shares = context_.instrument.sources[source].shares;
  std::vector<Pulse>& frontier = progress_[source].frontier;
  if (source < book.frontier.size()) frontier = book.frontier[source];
  if (frontier.empty()) frontier = {book.complete_before()};
  // The stream can be cut into a new number of shares only where all the old ones stand level.
  const Pulse lowest = std::ranges::min(frontier);
  if (lowest == std::ranges::max(frontier)) frontier.assign(std::max(shares, 1U), lowest);
  subscribe(source);
}

void Publisher::subscribe(SourceIndex source) {
  const std::vector<Pulse>& frontier = progress_[source].frontier;
  const Pulse lowest = progress_[source].closed = std::ranges::min(frontier);
  if (context_.instrument.sources[source].shares == 0) {
    sources_[source].sensors =
        std::make_unique<Assembler>(context_, ShareSet{source}, lowest, [this] { advance(); });
    return;
  }
  sources_[source].events = std::make_unique<tree::Gatherer>(
      context_,
      tree::Subscribe{ShareSet::all(source, static_cast<uint32_t>(frontier.size())), frontier},
      peers_, [this, source](tree::Delta delta) {
        gather(source, std::move(delta));
        advance();
      });
}

void Publisher::write_off(const WriteOff& order) {
  const Book& book = appender_.book();
  const bool of_timing = order.source == kTimingSource;
  if (order.source >= sources_.size() || book.has_passed(order) ||
      std::ranges::count(book.write_offs, order) > 0 ||
      (of_timing && (book.published < order.pulses.begin || timing_.front() != nullptr))) {
    return;
  }
  spdlog::warn("{} has written off pulses {} up to {} of {}", order.by, order.pulses.begin,
               order.pulses.end, context_.instrument.sources[order.source].name);
  of_timing ? skip_timing(order) : appender_.append({.write_off = order});
  advance();
}

// Nodes may have counted windows that this root cannot read, so it starts again from its book.
void Publisher::skip_timing(const WriteOff& order) {
  const Book& book = appender_.book();
  appender_.append(compose_without_timing(context_.instrument, book, order));
  gathered_.clear();
  gathered_bytes_ = 0;
  timing_.restart(book.published, book.window_at);
  for (SourceIndex source = kTimingSource + 1; source < sources_.size(); ++source) resume(source);
}

const Window* Publisher::next_written_off(const WriteOff& order) const {
  const Frame* next =
      appender_.book().open.find(std::ranges::min(progress_[order.source].frontier));
  const bool covered = next != nullptr && next->window.end > order.pulses.begin &&
                       next->window.begin < order.pulses.end;
  return covered ? &next->window : nullptr;
}

void Publisher::skip_written_off() {
  for (const WriteOff& order : appender_.book().write_offs) {
    if (next_written_off(order) == nullptr) continue;
    const std::vector<Pulse>& frontier = progress_[order.source].frontier;
    while (const Window* window = next_written_off(order)) {
      tree::Delta nothing{window->begin, window->end};
      for (Share share; share.value < frontier.size(); ++share) {
        if (frontier[share.value] < window->end) nothing.shares.push_back(share);
      }
      // What has been counted stays, and its charge with it.
      if (nothing.shares.size() == frontier.size() && sources_[order.source].events) {
        nothing.gaps.not_live = {{window->begin, window->end}};
      }
      gather(order.source, std::move(nothing));
      gathered_[window->begin].covers.back().lost = true;
    }
    subscribe(order.source);
  }
  advance();
}

bool Publisher::accepts(const tree::Delta& delta) {
  const Book& book = appender_.book();
  const bool ignored = delta.begin < book.published && book.open.find(delta.begin) == nullptr;
  if (ignored || inspector_.accepts(delta.begin, delta.counts)) return true;
  ++refused_;
  spdlog::warn(
      "a delta for pulse {} is malformed, or in a binning that this root has not read "
      "yet; it is asked for again",
      delta.begin);
  return false;
}

void Publisher::gather(SourceIndex source, tree::Delta delta, std::vector<Reading> readings) {
  const Book& book = appender_.book();
  if (delta.begin < book.published && book.open.find(delta.begin) == nullptr) return;
  std::vector<Pulse>& frontier = progress_[source].frontier;
  const Pulse before = std::ranges::min(frontier);
  for (const Share share : delta.shares) {
    frontier[share.value] = std::max(frontier[share.value], delta.end);
  }
  if (std::ranges::min(frontier) > before) {
    const Instant now = context_.env.now();
    Instant& until = sources_[source].hurrying_until;
    until = std::clamp(until, now, now + kLongestHitch) +
            context_.instrument.window_period() / kHurryingFactor;
  }
  Gathered& gathered = gathered_[delta.begin];
  gathered.covers.push_back({source, std::move(delta.shares),
                             static_cast<uint32_t>(frontier.size()), delta.counts.tallies,
                             std::move(readings)});
  if (!delta.gaps.empty()) gathered.gaps[source] = std::move(delta.gaps);
  gathered_bytes_ += size_of(delta.counts);
  gathered.body.counts.push_back(std::move(delta.counts));
  delta.stamps.gathered_ns = context_.env.wall_ns();
  gathered.stamps.raise(delta.stamps);
}

void Publisher::take_readings() {
  for (SourceIndex source = 0; source < sources_.size(); ++source) {
    const auto& sensors = sources_[source].sensors;
    // Readings are cheap to get, so they are not taken far ahead of the frames.
    while (sensors && progress_[source].closed <= appender_.book().published) {
      std::optional<WindowInput> input = sensors->take();
      if (!input) break;
      progress_[source].closed = input->window.end;
      gather(source,
             {input->window.begin,
              input->window.end,
              {Share{0}},
              {},
              {input->ingested_ns},
              std::move(input->gaps)},
             std::move(input->readings));
    }
  }
}

void Publisher::take_commands(Offset offset, const Record& record) {
  if (record.settings) inspector_.expect(*record.settings);
  if (offset >= appender_.book().timing_next &&
      (!record.runs.empty() || !record.backfills.empty())) {
    appender_.append(
        {.runs = record.runs, .backfills = record.backfills, .timing_next = offset + 1});
  }
  if (!record.windows.empty()) {
    const Window& newest = record.windows.back();
    followed_ = newest.pulses.empty() ? std::nullopt : std::optional(newest);
    provisional_frames_ = 0;
    timing_due_ = context_.env.now() + context_.instrument.window_period() + patience_.value();
  }
  if (record.idle) followed_.reset();
}

bool Publisher::has_room() const {
  return appender_.unsaved_bytes() < kMaxWaitingBytes / 2;
}

bool Publisher::is_complete(Pulse end) const {
  return std::ranges::all_of(progress_, [end](const Progress& source) {
    return source.frontier.empty() || std::ranges::min(source.frontier) >= end;
  });
}

Instant Publisher::deadline(const TimedWindow& next) const {
  // While a backlog is being worked off, its windows are not late for being old.
  return std::max(next.known_at + context_.instrument.close_delay + patience_.value(),
                  published_at_ + context_.instrument.window_period() / 2);
}

void Publisher::advance() {
  const Book& book = appender_.book();
  const uint64_t turn_end = frames_ + kFramesPerTurn;
  const auto may_publish = [&] { return has_room() && frames_ < turn_end; };
  do {
    take_readings();
    while (may_publish() && !book.open.empty() && is_complete(book.open.oldest().window.end)) {
      publish(Window(book.open.oldest().window), nullptr);
    }
  } while (may_publish() && publish_next());
  if (frames_ >= turn_end && !next_turn_.waiting()) {
    next_turn_ = context_.env.after({}, [this] { advance(); });
  }
  publish_provisional();
  // A source that turns out to be only a little late may always be, as over a slow network.
  if (awaited_ && is_complete(awaited_->first)) {
    const Duration waited = context_.env.now() - awaited_->second;
    if (waited < kLongestDeadline) patience_.observe(waited);
    awaited_.reset();
  }

  const bool corrections_wait = !gathered_.empty() && gathered_.begin()->first < book.published;
  if (corrections_wait && has_room() &&
      (gathered_.size() > kMaxGatheredCorrections || gathered_bytes_ > kMaxWaitingBytes / 4)) {
    publish_corrections(book.published);
  } else if (corrections_wait && !correcting_.waiting()) {
    correcting_ = context_.env.after(context_.instrument.window_period(), [this] {
      publish_corrections(appender_.book().published);
      advance();
    });
  }
  const bool full = gathered_bytes_ + appender_.unsaved_bytes() > kMaxWaitingBytes;
  for (SourceIndex source = 0; source < sources_.size(); ++source) {
    // A source that is behind the frames may be what makes room, so it goes on if the log keeps up.
    if (const auto& events = sources_[source].events) {
      const bool behind = std::ranges::min(progress_[source].frontier) < book.published;
      events->set_paused(full && !(behind && has_room()));
    }
  }
  arm_timer();
  const auto is_due = [this](const WriteOff& order) { return next_written_off(order) != nullptr; };
  // It replaces subscriptions, one of which may be calling.
  if (!skipping_.waiting() && std::ranges::any_of(book.write_offs, is_due)) {
    skipping_ = context_.env.after({}, [this] { skip_written_off(); });
  }
}

// Publishing ahead of a source that is catching up would cost a correction for each such source in
// each window, and complete none any sooner.
bool Publisher::is_crowded(const Window& next) const {
  if (gathered_bytes_ > kMaxWaitingBytes / 2) return true;
  for (SourceIndex source = kTimingSource + 1; source < sources_.size(); ++source) {
    if (context_.env.now() < sources_[source].hurrying_until &&
        std::ranges::min(progress_[source].frontier) < next.end) {
      return false;
    }
  }
  const ptrdiff_t in_flight = context_.instrument.close_delay / context_.instrument.window_period();
  return std::ranges::next(gathered_.lower_bound(next.begin), kMaxGatheredWindows + in_flight,
                           gathered_.end()) != gathered_.end();
}

bool Publisher::publish_next() {
  const TimedWindow* next = timing_.front();
  if (next != nullptr) inspector_.expect(*next->settings);
  if (next == nullptr || at_limit()) return false;
  const Instant now = context_.env.now();
  const Duration waited = now - next->known_at - context_.instrument.close_delay;
  const bool complete = is_complete(next->window.end);
  if (!complete && now < deadline(*next) && !is_crowded(next->window)) return false;
  // A window that waits for a source says nothing about how long the tree takes, but one that waits
  // for the tree alone is a sign that the deadline is too short for this cluster.
  const bool sources_closed = std::ranges::all_of(sources_, [&](const Source& source) {
    return !source.events || source.events->available() >= next->window.end;
  });
  if (complete || sources_closed) {
    patience_.observe(std::max(waited, Duration{}));
  } else if (!awaited_) {
    awaited_ = {next->window.end, now - waited};
  }
  const TimedWindow timed = timing_.pop();
  publish_corrections(timed.window.begin);
  publish(timed.window, &timed);
  published_at_ = now;
  return true;
}

void Publisher::publish_corrections(Pulse before) {
  while (!gathered_.empty() && gathered_.begin()->first < before) {
    publish(Window(appender_.book().open.find(gathered_.begin()->first)->window), nullptr);
  }
}

void Publisher::publish(const Window& window, const TimedWindow* first) {
  for (SourceIndex source = 0; source < sources_.size(); ++source) {
    if (sources_[source].events) progress_[source].closed = sources_[source].events->available();
  }
  const Gathered gathered = std::move(gathered_[window.begin]);
  gathered_.erase(window.begin);
  for (const Counts& counts : gathered.body.counts) gathered_bytes_ -= size_of(counts);
  const Book& book = appender_.book();
  Commit commit = compose(context_.instrument, book, window, gathered, progress_);
  if (first != nullptr) {
    commit.window_at = first->offset;
    if (first->settings->version != book.settings.version) commit.settings = *first->settings;
  }
  ++frames_;
  if (commit.frame && commit.frame->complete)
    event_problems_.see(*commit.frame, context_.env.now());
  if (commit.frame && !commit.frame->complete && !commit.hidden) ++partial_frames_;
  appender_.append(std::move(commit), gathered.body);
}

void Publisher::publish_provisional() {
  const Instant now = context_.env.now();
  if (!followed_ || followed_->end != appender_.book().published || now < timing_due_) return;
  const bool prompt = ++provisional_frames_ < kPromptProvisionalFrames;
  timing_due_ = now + (prompt ? context_.instrument.window_period() : 1s);
  if (appender_.has_uncommitted() || !has_room()) return;
  ++frames_;
  ++partial_frames_;
  appender_.append(compose_provisional(context_.instrument, appender_.book(), *followed_));
}

void Publisher::arm_timer() {
  std::optional<Instant> due;
  if (const TimedWindow* next = timing_.front()) {
    if (has_room() && !at_limit()) due = deadline(*next);
  } else if (followed_ && followed_->end == appender_.book().published) {
    due = timing_due_;
  }
  if (!due) return timer_.cancel();
  if (timer_.waiting() && timer_due_ == *due) return;
  timer_due_ = *due;
  timer_ = context_.env.after(*due - context_.env.now(), [this] { advance(); });
}

bool Publisher::cut_off() const {
  bool any = false;
  for (const Source& source : sources_) {
    if (source.events && !source.events->unanswered_for(kCutOffAfter)) return false;
    any = any || source.events;
  }
  return any;
}

void Publisher::add_to(Report& report) const {
  const Book& book = appender_.book();
  report.metrics["frames_total"] = static_cast<double>(frames_);
  report.metrics["partial_frames_total"] = static_cast<double>(partial_frames_);
  report.metrics["incomplete_windows"] = static_cast<double>(book.open.size());
  report.metrics["refused_deltas_total"] = static_cast<double>(refused_);
  if (provisional_frames_ > 0 && followed_) {
    report.problems.emplace_back("the timing source is silent; windows wait until it returns");
  }
  if (book.open.size() > 2) {
    report.problems.push_back(
        fmt::format("{} windows are incomplete for want of {}; they are corrected when it arrives",
                    book.open.size(), fmt::join(book.open.newest().missing, ", ")));
  }
  event_problems_.add_to(report, context_.env.now());
  if (at_limit()) {
    report.problems.emplace_back(
        "no more windows may be incomplete, so new frames wait; bring back what is missing, or "
        "close it with `halvard source close`");
  }
  for (const Source& source : sources_) {
    if (source.events) source.events->add_to(report);
  }
}

}  // namespace halvard::root
