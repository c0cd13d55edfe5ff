#include "pipeline/late/counter.hpp"

#include <ranges>

namespace halvard::late {
namespace {

constexpr Duration kLeastTick = 400ms;
/// Each round writes its runs' late bins anew. So a trickle of late events is gathered for as long
/// as keeps that under this rate, but no longer than `kLongestRest`.
constexpr Duration kRestPerKilobyte = 20ms;
constexpr Duration kLongestRest = 3s;
/// Late events that have waited for this long are reported.
constexpr Duration kSlowRound = 15s;
/// A reader goes through this many windows without late events, rather than begin again.
constexpr uint64_t kNearWindows = 16;

/// Where the first run begins that has any pulses from `known` on, or else `known`.
Pulse settled_before(const FrameState& frame_state, Pulse known) {
  Pulse settled = known;
  for (const RunSummary& run : frame_state.runs | std::views::values) {
    if (run.plan.end.value_or(Pulse::max()) > known) settled = std::min(settled, run.plan.begin);
  }
  return settled;
}

}  // namespace

Counter::Counter(Env& env, const Instrument& instrument, const log::Roster& roster,
                 catalogue::Editor& editor, const FrameState& frame_state, Append append)
    : env_(env),
      instrument_(instrument),
      roster_(roster),
      editor_(editor),
      frame_state_(frame_state),
      append_(std::move(append)),
      backfills_(frame_state.late_backlog.backfills),
      progressed_at_(env.now()) {
  for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
    if (instrument.sources[source].has_events()) frontiers_[source] = {};
  }
  room_.sources = frontiers_.size();
  tick();
}

void Counter::tick() {
  ticking_ = env_.after(std::max(kLeastTick, 2 * instrument_.window_period()), [this] { tick(); });
  for (auto& [source, last] : frontiers_) last = {last.second, frame_state_.counted_before(source)};
  for (auto& [source, reader] : readers_) reader.look_for_end();
  if (!round_ && !resting_.waiting() && frame_state_.late_backlog.came_in.empty()) {
    progressed_at_ = env_.now();
    tables_.reset();
    if (context_) context_->settings.clear();
  }
  wake();
}

void Counter::advance() {
  // A histogram that a backfill has added must get the run's late events from the first on.
  const LateBacklog& backlog = frame_state_.late_backlog;
  if (std::exchange(backfills_, backlog.backfills) != backlog.backfills) {
    round_.reset();
    readers_.clear();
  }
  if (!readers_.empty() || !backlog.came_in.empty()) wake();
}

void Counter::wake() {
  if (waking_.waiting()) return;
  waking_ = env_.after({}, [this] {
    if (round_ || frame_state_.next < awaited_) return;
    for (const auto& [source, last] : frontiers_) steer_reader(source);
    const auto is_full = [](const auto& reader) { return reader.second.is_full(); };
    if (!resting_.waiting() || std::ranges::any_of(readers_, is_full)) begin_round();
  });
}

void Counter::steer_reader(SourceIndex source) {
  const auto& backlog = frame_state_.late_backlog.came_in;
  const Pulse frontier = frame_state_.counted_before(source);
  const bool stands = frontier > Pulse{} && frontiers_.at(source).first == frontier;
  if (!backlog.contains(source) && !stands) {
    readers_.erase(source);
    return;
  }
  const PulseRange wanted =
      backlog.contains(source) ? backlog.at(source).front() : PulseRange{frontier, Pulse::max()};
  if (const auto reader = readers_.find(source); reader != readers_.end()) {
    if (reader->second.passed() + kNearWindows * instrument_.window_pulses >= wanted.begin)
      return reader->second.read_until(wanted.end);
    readers_.erase(reader);
  }
  if (!context_) context_ = std::make_unique<Context>(env_, instrument_, roster_);
  readers_.try_emplace(source, *context_, source, wanted, room_, [this] { wake(); });
}

void Counter::begin_round() {
  auto round = std::make_unique<Round>();
  for (auto& [source, reader] : readers_) {
    const Pulse known = frame_state_.counted_before(source);
    std::vector<SavedBatch> batches = reader.take(known, settled_before(frame_state_, known));
    if (!batches.empty()) round->by_source.push_back(std::move(batches));
    // Those that it keeps came at `known` or later.
    const Pulse counted = std::min(reader.passed(), known);
    if (counted > frame_state_.late_backlog.first_of(source)) round->counted[source] = counted;
  }
  if (round->by_source.empty() && round->counted.empty()) return;
  round_ = std::move(round);
  go_on();
}

void Counter::go_on() {
  Round& round = *round_;
  if (!round.by_source.empty()) {
    round.finder.emplace(*context_, round.by_source.back(), [this, &round] {
      for (SavedBatch& batch : round.by_source.back()) {
        const RunId run = batch.window ? batch.window->run : kNoRun;
        if (run != kNoRun) round.by_run[run].push_back(std::move(batch));
      }
      round.by_source.pop_back();
      go_on();
    });
  } else if (!round.by_run.empty()) {
    if (!tables_) tables_ = std::make_shared<FoldTables>(instrument_);
    auto next = round.by_run.extract(round.by_run.begin());
    round.addition.emplace(RunAddition::Means{*context_, editor_, frame_state_, tables_},
                           next.key(), std::move(next.mapped()), [this] {
                             progressed_at_ = env_.now();
                             go_on();
                           });
  } else {
    end_round();
  }
}

void Counter::end_round() {
  const std::unique_ptr<Round> round = std::move(round_);
  progressed_at_ = env_.now();
  const uint64_t bytes =
      editor_.written_bytes() - std::exchange(written_bytes_, editor_.written_bytes());
  const Duration rest = kRestPerKilobyte * static_cast<int64_t>(bytes / 1000);
  resting_ = env_.after(std::min(rest, kLongestRest), [this] { wake(); });
  if (!round->counted.empty()) awaited_ = append_({.late_counted = round->counted}) + 1;
}

void Counter::add_to(Report& report) const {
  const Duration waited = env_.now() - progressed_at_;
  const bool busy = round_ || !frame_state_.late_backlog.came_in.empty();
  report.metrics["late_wait_seconds"] = busy ? to_seconds(waited) : 0;
  if (!busy || waited < kSlowRound) return;
  std::string cause = round_ && round_->addition ? round_->addition->failure() : "";
  if (cause.empty()) cause = editor_.trouble();
  report.problems.push_back(fmt::format(
      "late events are saved, but have waited {:.0f} s to be counted in their runs. {}",
      to_seconds(waited),
      cause.empty() ? "The log or the archive does not give them or their pulses." : cause));
}

}  // namespace halvard::late
