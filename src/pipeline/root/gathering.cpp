#include "pipeline/root/gathering.hpp"

#include <spdlog/spdlog.h>

#include <ranges>

#include "model/instrument/makeup.hpp"
#include "model/instrument/sensor_generations.hpp"
#include "runtime/wall_clock_uses.hpp"

namespace halvard::root {
namespace {

/// A source whose windows come this many times faster than real time is catching up, unless none
/// has come for the second number of windows' time.
constexpr int kHurryingFactor = 4;
constexpr int kLongestHitchWindows = 3;

}  // namespace

Gathering::Gathering(Context& context, const FrameState& frame_state, tree::PeerGroup& peers,
                     Events events)
    : context_(context),
      frame_state_(frame_state),
      peers_(peers),
      events_(std::move(events)),
      counts_check_(context.instrument, frame_state),
      held_(frame_state),
      leaders_pace_(context.instrument.window_period()),
      progress_(context.instrument.sources.size()),
      sources_(progress_.size()),
      edits_(context.instrument, frame_state.settings.revision),
      timing_(
          context, frame_state.published, frame_state.window_at, [this] { changed(); },
          std::bind_front(&Gathering::take_record, this)) {
  // It would call windows complete without the sources that it does not know.
  require_makeups(context.instrument, frame_state.settings.revision.parts);
  peers_.accepts = [this](const tree::Delta& delta) { return accepts(delta); };
  // The frame state may be about to move on by much, which nobody need fold again.
  for (SourceIndex source = kTimingSource + 1; source < sources_.size(); ++source) {
    resume_after(source, context.instrument.window_period() / 2);
  }
}

void Gathering::lead() {
  leading_ = true;
  if (commands_end_ > frame_state_.timing_next) restart_timing();
  for (SourceIndex source = kTimingSource + 1; source < sources_.size(); ++source) {
    if (sources_[source].received.empty() || held_.any_partly_published(source)) resume(source);
  }
}

void Gathering::await_leader(Duration ahead) {
  const Instrument& instrument = context_.instrument;
  const auto windows = static_cast<uint64_t>(ahead / instrument.window_period());
  if (windows <= kBacklogWindows) return;
  presumed_ = {frame_state_.published + windows * instrument.window_pulses,
               context_.env.now() + kLongestWait};
  for (SourceIndex source = kTimingSource + 1; source < sources_.size(); ++source) {
    sources_[source].backlog = true;
    resume_after(source, kLongestWait);
  }
}

void Gathering::restart_timing() {
  edits_ = {context_.instrument, frame_state_.settings.revision};
  timing_.restart(frame_state_.published, frame_state_.window_at);
}

void Gathering::restart() {
  restart_timing();
  for (SourceIndex source = kTimingSource + 1; source < sources_.size(); ++source) resume(source);
}

void Gathering::resume_after(SourceIndex source, Duration delay) {
  sources_[source].received.clear();
  sources_[source].resuming = context_.env.after(delay, [this, source] {
    resume(source);
    changed();
  });
}

void Gathering::put_off(Pulse begin) {
  for (const SourceIndex source : held_.sources_in(begin)) {
    rewind(source);
    progress_[source].closed = lowest(source);
    sources_[source].received.clear();
    sources_[source].put_off = true;
  }
}

void Gathering::resume_put_off() {
  for (SourceIndex source = 0; source < sources_.size(); ++source) {
    if (sources_[source].put_off) resume(source);
  }
}

void Gathering::resume(SourceIndex source) {
  rewind(source);
  subscribe(source);
}

void Gathering::rewind(SourceIndex source) {
  held_.drop(source);
  std::vector<Pulse>& frontier = progress_[source].frontier;
  frontier =
      source < frame_state_.frontier.size() ? frame_state_.frontier[source] : std::vector<Pulse>();
  if (frontier.empty()) frontier.emplace_back();
  // A root that did not know of a new source may have completed windows from before it came.
  for (Pulse& next : frontier) next = std::max(next, frame_state_.complete_before());
  // The stream can be cut into a new number of shares only where all the old ones stand level.
  if (const Pulse level = lowest(source); level == std::ranges::max(frontier)) {
    frontier.assign(std::max(context_.instrument.sources[source].shares, 1U), level);
  }
}

void Gathering::subscribe(SourceIndex source) {
  const std::vector<Pulse>& frontier = progress_[source].frontier;
  progress_[source].closed = lowest(source);
  Source& from = sources_[source] = {.received = frontier};
  if (context_.instrument.sources[source].shares == 0) {
    from.sensors = std::make_unique<Assembler>(context_, ShareSet{source}, lowest(source),
                                               [this] { changed(); });
    return;
  }
  from.events = std::make_unique<tree::Gatherer>(
      context_,
      tree::Subscribe{ShareSet::all(source, static_cast<uint32_t>(frontier.size())), frontier},
      peers_, [this, source](tree::Delta delta) {
        gather(source, std::move(delta));
        changed();
      });
}

void Gathering::on_published(const Commit& commit) {
  if (commit.settings) require_makeups(context_.instrument, commit.settings->revision.parts);
  if (commit.passed || (commit.write_off && commit.write_off->source == kTimingSource))
    return restart();
  if (!commit.frame || commit.provisional) return;
  if (commit.frame->correction && !commit.frame->is_last()) {
    leaders_pace_.note_correction(context_.env.now());
  }
  held_.on_published(commit.frame->window.begin);
  for (const Coverage& cover : commit.covers) follow(cover, commit.frame->window.end);
  keep_up();
}

void Gathering::follow(const Coverage& cover, Pulse end) {
  if (cover.source >= sources_.size()) return;
  const Instrument& instrument = context_.instrument;
  Source& source = sources_[cover.source];
  std::vector<Pulse>& frontier = progress_[cover.source].frontier;
  const bool gathered = !source.received.empty();
  const auto in_flight = static_cast<uint64_t>(instrument.close_delay / instrument.window_period());
  const Pulse presumed = context_.env.now() < presumed_.second ? presumed_.first : Pulse{};
  const auto is_old = [&](Pulse pulse) {
    return std::max({known_, frame_state_.published, presumed}) >
           pulse + (kBacklogWindows + in_flight) * instrument.window_pulses;
  };
  const auto lags = [&](Share share) { return is_old(source.received.at(share.value)); };
  // A live window of some shares neither begins nor ends a backlog of the others.
  if (is_old(end) || cover.lost ||
      (gathered &&
       (frontier.size() != cover.share_count || std::ranges::any_of(cover.shares, lags)))) {
    if (gathered) held_.drop(cover.source);
    source = {.backlog = true};
    // If the leader gets no further, this root may.
    resume_after(cover.source, kLongestWait);
  } else if (source.backlog && !is_old(frame_state_.counted_before(cover.source))) {
    source.backlog = false;
    resume_after(cover.source, instrument.window_period() / 2);
  } else if (gathered) {
    for (const Share share : cover.shares) {
      frontier.at(share.value) = std::max(frontier.at(share.value), end);
    }
  }
}

void Gathering::cut_shares_anew() {
  for (SourceIndex source = 0; source < std::min(sources_.size(), frame_state_.frontier.size());
       ++source) {
    const uint32_t wanted = context_.instrument.sources[source].shares;
    const std::vector<Pulse>& published = frame_state_.frontier[source];
    if (wanted == 0 || sources_[source].received.empty() ||
        progress_[source].frontier.size() == wanted)
      continue;
    if (std::ranges::adjacent_find(published, std::not_equal_to()) == published.end())
      resume_after(source, {});
  }
}

const TimedWindow* Gathering::next_window() {
  while (const TimedWindow* next = timing_.front()) {
    counts_check_.expect(*next->settings);
    if (next->window.begin >= frame_state_.published) return next;
    timing_.pop();
  }
  return nullptr;
}

void Gathering::keep_up() {
  std::ignore = next_window();
  take_readings();
  throttle(0);
}

void Gathering::changed() {
  if (!leading_) keep_up();
  events_.on_change();
}

void Gathering::take_record(Offset offset, const Record& record) {
  if (record.settings) counts_check_.expect(*record.settings);
  if (!record.windows.empty()) {
    const Window& newest = record.windows.back();
    known_ = newest.end;
    followed_ = newest;
    followed_at_ = context_.env.now();
  }
  edits_.take(record);
  if (record.idle) followed_.reset();
  if (!record.runs.empty() || !record.backfills.empty()) commands_end_ = offset + 1;
  events_.on_record(offset, record);
}

bool Gathering::accepts(const tree::Delta& delta) {
  const bool closed =
      delta.begin < frame_state_.published && frame_state_.open.outline(delta.begin) == nullptr;
  if (closed || counts_check_.accepts(delta.begin, delta.counts)) return true;
  ++refused_;
  spdlog::warn(
      "a delta for pulse {} is malformed, or in a binning that this root has not read "
      "yet; it is asked for again",
      delta.begin);
  return false;
}

void Gathering::gather(SourceIndex source, tree::Delta delta, Coverage cover) {
  Source& from = sources_[source];
  if (from.received.empty()) return;
  std::vector<Pulse>& frontier = progress_[source].frontier;
  delta.stamps.gathered_ns = label_ns(context_.env);
  cover.source = source;
  cover.shares = std::move(delta.shares);
  cover.share_count = static_cast<uint32_t>(frontier.size());
  cover.tallies = delta.counts.tallies;
  const Instant now = context_.env.now();
  const Journey journey{from.events ? from.events->closed_at(delta.end) : now,
                        Duration(time_between(delta.stamps.read_ns, delta.stamps.folded_ns)), now};
  HeldDeltas::Held held{std::move(cover), std::move(delta), journey};
  if (leading_ && held_.standing(held) == HeldDeltas::Standing::kPartlyPublished) {
    return resume_after(source, {});
  }
  const Pulse before = lowest(source);
  for (const Share share : held.cover.shares) {
    from.received[share.value] = held.delta.end;
    frontier[share.value] = std::max(frontier[share.value], held.delta.end);
  }
  if (lowest(source) > before) {
    const Duration period = context_.instrument.window_period();
    from.hurrying_until =
        std::clamp(from.hurrying_until, now, now + kLongestHitchWindows * period) +
        period / kHurryingFactor;
  }
  held_.add(std::move(held));
}

void Gathering::take_readings() {
  for (SourceIndex source = 0; source < sources_.size(); ++source) {
    if (sources_[source].put_off) continue;
    const auto& sensors = sources_[source].sensors;
    // Readings are cheap to get, so they are not taken far ahead of the frames.
    while (sensors && progress_[source].closed <= frame_state_.published) {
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
             {.readings = std::move(input->readings),
              .sensors = std::move(input->sensors),
              .rivals = std::move(input->rivals)});
    }
  }
}

void Gathering::write_off(SourceIndex source, const std::function<const Window*()>& next_window) {
  if (sources_[source].received.empty()) resume(source);
  const std::vector<Pulse>& frontier = progress_[source].frontier;
  const auto sensors = sensors_by_name(
      with_sensors_of(context_.instrument, frame_state_.settings.revision).sources[source]);
  while (const Window* window = next_window()) {
    tree::Delta nothing{window->begin, window->end};
    for (Share share; share.value < frontier.size(); ++share) {
      if (frontier[share.value] < window->end) nothing.shares.push_back(share);
    }
    // What has been counted stays, and its charge with it.
    if (nothing.shares.size() == frontier.size() && sources_[source].events) {
      nothing.gaps.not_live = {{window->begin, window->end}};
    }
    gather(source, std::move(nothing), {.lost = true, .sensors = sensors});
  }
  subscribe(source);
}

void Gathering::throttle(size_t unsaved_bytes) {
  const bool full = held_.bytes() + unsaved_bytes > kMaxWaitingBytes;
  for (SourceIndex source = 0; source < sources_.size(); ++source) {
    // A source that is behind the frames may be what makes room, so it goes on if the log keeps up.
    if (const auto& events = sources_[source].events) {
      const bool makes_room = leading_ && lowest(source) < frame_state_.published &&
                              unsaved_bytes < kMaxWaitingBytes / 2;
      events->set_paused((full && !makes_room) || sources_[source].put_off);
    }
  }
}

const std::vector<Progress>& Gathering::progress() {
  for (SourceIndex source = 0; source < sources_.size(); ++source) {
    if (sources_[source].events) progress_[source].closed = sources_[source].events->available();
  }
  return progress_;
}

bool Gathering::is_complete(Pulse end) const {
  return std::ranges::all_of(progress_, [end](const Progress& source) {
    return source.frontier.empty() || std::ranges::min(source.frontier) >= end;
  });
}

bool Gathering::is_in_the_log(Pulse end) const {
  return std::ranges::all_of(sources_, [&](const Source& source) {
    return !source.events || source.events->available() >= end;
  });
}

bool Gathering::is_catching_up(Pulse end) const {
  for (SourceIndex source = kTimingSource + 1; source < sources_.size(); ++source) {
    if (context_.env.now() < sources_[source].hurrying_until && lowest(source) < end) return true;
  }
  return false;
}

void Gathering::describe(Readiness& readiness) const {
  const Instrument& instrument = context_.instrument;
  readiness.gathered_before = known_;
  for (const Source& source : sources_ | std::views::drop(kTimingSource + 1)) {
    if (source.received.empty()) readiness.gathered_before.reset();
    if (!readiness.gathered_before) break;
    readiness.gathered_before =
        std::min(*readiness.gathered_before, std::ranges::min(source.received));
  }
  if (followed_ && !followed_->pulses.empty()) readiness.window_at = followed_at_;
  if (const std::optional<Pulse> oldest = held_.oldest();
      oldest && *oldest < frame_state_.published) {
    readiness.owed = {oldest->value, leaders_pace_.longest_rest()};
  } else if (const TimedWindow* next = timing_.front()) {
    readiness.owed = {next->window.begin.value, instrument.close_delay + kLatestPartial};
  } else if (commands_end_ > frame_state_.timing_next) {
    readiness.owed = {frame_state_.timing_next.value};
  }
}

std::optional<CommitBody> Gathering::bins_of(const Commit& commit) const {
  std::optional<CommitBody> body = held_.bins_of(commit);
  const auto fits = [&](const Counts& counts) {
    return counts_check_.accepts(commit.frame->window.begin, counts);
  };
  const bool sound =
      body && has_published_tallies(commit, *body) && std::ranges::all_of(body->counts, fits);
  return sound ? body : std::nullopt;
}

Tracer::LastPart Gathering::last_part_of(const Gathered& gathered, bool correction) const {
  Tracer::LastPart last;
  const Coverage* last_cover = nullptr;
  for (size_t index = 0; index < gathered.covers.size(); ++index) {
    const Coverage& cover = gathered.covers[index];
    const Journey& journey = gathered.journeys[index];
    // Readings are taken only when they are needed. Those that are late come in a correction.
    if (!sources_[cover.source].events && !correction) continue;
    if (journey.gathered_at < last.journey.gathered_at) continue;
    last = {cover.source, journey};
    last_cover = &cover;
  }
  if (last_cover != nullptr && sources_[last.source].events && !last_cover->shares.empty())
    last.children = sources_[last.source].events->children_for(last_cover->shares.front());
  return last;
}

void Gathering::add_to(Report& report) const {
  for (const Source& source : sources_) {
    if (source.events) source.events->add_to(report);
  }
}

}  // namespace halvard::root
