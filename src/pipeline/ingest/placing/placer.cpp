#include "pipeline/ingest/placing/placer.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/find_pulse.hpp"
#include "pipeline/ingest/state/sensor_gaps.hpp"

namespace halvard::ingest {
namespace {

/// A reading that is out of order by more batches than this may find its window closed.
constexpr size_t kDisorderedBatches = 256;

bool has_floor(const Position& earliest) {
  return earliest.is_sure && earliest.side != Position::kEarlier;
}

/// It is listed at the latest pulse that it can be of, so that it is never in force too soon.
void mark(Reading& reading, const Position& earliest, const Position& latest, bool has_met) {
  reading.pulse = latest.pulse;
  reading.earliest = has_floor(earliest) ? std::min(earliest.pulse, latest.pulse) : Pulse{};
  reading.latest = latest.is_sure ? std::max(latest.pulse, latest.last_skipped) : kPulseLimit - 1;
  // Its source does not know its order among the other readings.
  if (reading.placement == Placing::kUnplaced) return;
  if (has_floor(earliest) && latest.is_sure && reading.earliest >= latest.window) {
    reading.placement = Placing::kExact;
  } else if (latest.is_sure || reading.earliest != Pulse{} || has_met) {
    reading.placement = Placing::kEstimated;
  } else {
    reading.placement = Placing::kUnplaced;
  }
}

/// A value that still stands belongs where it is given, whenever it was measured.
bool goes_by_own_time(const Reading& reading, bool shares_clock) {
  return shares_clock && reading.time_ns != 0 && reading.age_ns <= 0;
}

/// Whether it is sure to belong before `pulse`.
bool is_before(const Reading& reading, Pulse pulse) {
  return (reading.placement == Placing::kExact ? reading.pulse : reading.latest) < pulse;
}

}  // namespace

Placer::Placer(Env& env, log::Client& log, const Instrument& instrument, SourceIndex source,
               const StreamState& state, const PulseDates& recent, Outlet outlet)
    : env_(env),
      log_(log),
      instrument_(instrument),
      shares_clock_(instrument.sources[source].shares_timing_clock),
      state_(state),
      recent_(recent),
      outlet_(std::move(outlet)),
      queue_(log, instrument.stream_of(source), state.waiting, [this] { proceed_soon(); }) {}

PulseSearch& Placer::search() {
  if (search_ && search_->era() == state_.era) return *search_;
  if (search_) {
    // An era ends only once no saved batch waits.
    while (!queue_.held().empty()) queue_.pop();
    closable_ = watched_end_ = newest_at_ = {};
    restated_at_.clear();
  }
  return search_.emplace(env_, log_, instrument_, recent_, state_.era, [this] { proceed_soon(); });
}

std::optional<Placed> Placer::take(Batch& batch, Offset entry) {
  const auto lacks_pulse = [&](const Reading& reading) { return batch.lacks_pulse(reading); };
  const bool states = !batch.readings.empty() || batch.closed > state_.closed;
  // Pulses alone would say nothing of a crash while timing stands.
  if (state_.sensors.crashed && (batch.taken || (states && !state_.waiting.empty()))) {
    batch.interrupted = true;
  }
  const bool tells = states || batch.interrupted;
  const bool is_timed = batch.taken && (!tells || batch.interrupted ||
                                        std::ranges::any_of(batch.readings, lacks_pulse));
  if (!is_timed && state_.waiting.empty()) return std::nullopt;
  // Windows need then wait for no further word of it.
  if (batch.sign_off) proceed_soon();
  if (!is_timed && !tells) return step();

  WaitingBatch waiting{is_timed ? batch.taken : std::nullopt, std::exchange(batch.readings, {}),
                       std::exchange(batch.closed, {}), std::exchange(batch.interrupted, false),
                       search().horizon()};
  const bool is_held = queue_.push({waiting, tells ? std::optional(entry) : std::nullopt});
  if (!tells) {
    watermark_ = batch.taken;
    is_prompted_ = false;
    has_missed_watermark_ = !is_held;
  }
  Placed placed = step();
  placed.saves_readings = !waiting.readings.empty();
  placed.saves_interruption = waiting.interrupted;
  if (tells && !placed.waiting.empty()) placed.saved = std::move(waiting);
  return placed;
}

void Placer::on_timing() {
  const bool answers = !is_prompted_;
  prompt();
  // Otherwise the answer's entry places the window's readings too, and no other commit is ahead.
  if (!answers || !is_prompted_ || shortfall() == Duration{}) proceed();
}

void Placer::on_commit() {
  if (std::exchange(lacks_room_, false)) proceed();
}

void Placer::proceed_soon() {
  if (!proceeding_.waiting()) proceeding_ = env_.after({}, [this] { proceed(); });
}

void Placer::proceed() {
  lacks_room_ = !outlet_.has_room();
  if (!state_.joined || lacks_room_) return;
  Placed placed = step();
  if (!placed.readings.empty() || placed.closed > state_.closed || placed.unwatched ||
      placed.has_loss || placed.waiting != state_.waiting) {
    outlet_.write(std::move(placed));
  }
}

Duration Placer::shortfall() {
  if (!watermark_ || recent_.era() != state_.era) return {};
  return recent_.shortfall(time_of(*watermark_));
}

void Placer::prompt() {
  source::Tick tick;
  if (const int64_t short_ns = shortfall().count(); short_ns > 0) {
    // Each of the two meetings between the clocks grows less certain meanwhile.
    tick.not_before_ns =
        time_after(time_after(watermark_->steady_ns, short_ns), 3 * (short_ns / kDriftParts) + 1);
  }
  is_prompted_ = outlet_.prompt(tick);
}

Moment Placer::moment_of(const WaitingBatch& batch, const Reading& reading) const {
  const Moment& given = *batch.taken;
  if (!goes_by_own_time(reading, shares_clock_)) return given;
  const int64_t age_ns = std::max<int64_t>(time_between(reading.time_ns, given.wall_ns), 0);
  return {time_after(given.steady_ns, -age_ns), time_after(given.wall_ns, -age_ns), given.clock};
}

ReadingTime Placer::time_of(const Moment& moment) {
  return {moment, shares_clock_,
          search().meetings_with(state_.meetings, std::max(state_.closed, newest_at_))};
}

Placer::Wait Placer::find(const WaitingBatch& batch, const ReadingTime& time, Bound bound,
                          std::optional<Position>& found) {
  const std::optional<Position> position = search().find(time, bound, state_.closed);
  if (!position) return Wait::kForLog;
  if (position->side != Position::kLater || bound == Bound::kEarliest) {
    found = position;
  } else if (batch.timing_at < search().horizon() && !recent_.can_date(time)) {
    // Only a wall clock says that its pulse is still to come, and that may be wrong by years.
    found = {Position::kKnown, batch.timing_at, batch.timing_at};
  }
  return found ? Wait::kNone : Wait::kForTiming;
}

Placer::Wait Placer::place_reading(const WaitingBatch& batch, Reading& reading) {
  const Moment moment = moment_of(batch, reading);
  const ReadingTime time = time_of(moment);
  Wait wait = progress_.latest ? Wait::kNone : find(batch, time, Bound::kLatest, progress_.latest);
  std::optional<Position> earliest;
  if (wait == Wait::kNone) wait = find(batch, time, Bound::kEarliest, earliest);
  if (wait != Wait::kNone) return wait;

  Position latest = *std::exchange(progress_.latest, std::nullopt);
  // It cannot have been taken after it was given, so one of its two times is wrong.
  const auto ahead_ns = static_cast<double>(time_between(batch.taken->wall_ns, reading.time_ns));
  if (shares_clock_ && ahead_ns > 1e9 / instrument_.pulse_hz) latest.is_sure = false;
  // A relay can only bound a value's age, while a shared clock tells it.
  const int64_t stood_ns = time_between(reading.time_ns, batch.taken->wall_ns);
  if (shares_clock_ && reading.time_ns != 0 && stood_ns > 0 && reading.age_ns != kUnknownAge)
    reading.age_ns = std::min(reading.age_ns, stood_ns);
  mark(reading, *earliest, latest, shares_clock_ || time.has_met_cluster());
  // It may be placed long after it was saved, and pulses cannot date it within a standstill.
  reading.read_ns = earliest->time_ns;
  if (!goes_by_own_time(reading, shares_clock_)) {
    keep_order(reading, moment, latest.window);
    if (reading.age_ns > 0) restated_at_[reading.name] = reading.pulse;
  } else if (const auto restated = restated_at_.find(reading.name);
             restated != restated_at_.end()) {
    // Its source did not know of it yet when it said that the former value still stood.
    put_off(reading, restated->second, latest.window);
  }
  if (!progress_.position || latest.pulse < progress_.position->pulse) progress_.position = latest;
  progress_.first_window = std::min(
      progress_.first_window, earliest->side == Position::kEarlier ? Pulse{} : earliest->window);
  return Wait::kNone;
}

void Placer::keep_order(Reading& reading, const Moment& moment, Pulse window) {
  if (std::exchange(session_, state_.session.id) != state_.session.id && !state_.open.empty()) {
    newest_at_ = std::max(newest_at_, state_.open.back().saved.pulse);
  }
  const bool is_older = moment.clock == newest_.clock && moment.steady_ns < newest_.steady_ns;
  if (is_older || reading.placement == Placing::kUnplaced) return;
  put_off(reading, newest_at_, window);
  newest_ = moment;
  newest_at_ = reading.pulse;
}

void Placer::put_off(Reading& reading, Pulse pulse, Pulse window) {
  if (reading.pulse >= pulse) return;
  if (reading.placement != Placing::kUnplaced && is_before(reading, pulse) &&
      recent_.at(pulse, true).window != window) {
    reading.placement = Placing::kLate;
  }
  reading.pulse = pulse;
}

Placer::Wait Placer::place_batch(WaitingBatch& batch) {
  for (; progress_.readings < batch.readings.size(); ++progress_.readings) {
    Reading& reading = batch.readings[progress_.readings];
    if (!batch.lacks_pulse(reading)) {
      // A replay may bring marks of its own.
      if (!reading.has_range()) reading.earliest = reading.latest = reading.pulse;
    } else if (const Wait wait = place_reading(batch, reading); wait != Wait::kNone) {
      return wait;
    }
  }
  if (!batch.taken && batch.interrupted) {
    const auto first = std::ranges::min_element(batch.readings, {}, &Reading::pulse);
    progress_.position = {.pulse = batch.readings.empty() ? batch.closed : first->pulse};
  }
  if (progress_.position || !batch.taken) return Wait::kNone;
  return find(batch, time_of(*batch.taken), Bound::kClosing, progress_.position);
}

void Placer::list(WaitingBatch batch, Placed& placed) const {
  for (Reading& reading : batch.readings) {
    if (reading.placement != Placing::kUnplaced && is_before(reading, state_.closed)) {
      reading.placement = Placing::kLate;
    }
    // Otherwise its pulse dates it, and better than a clock that may be wrong.
    const bool needs_time =
        shares_clock_ || reading.pulse < state_.closed || reading.placement == Placing::kUnplaced;
    if (needs_time && reading.time_ns == 0 && batch.taken) reading.time_ns = batch.taken->wall_ns;
    reading.pulse = std::max(reading.pulse, state_.closed);
    if (reading.placement == Placing::kExact || reading.placement == Placing::kUnplaced) {
      reading.earliest = reading.latest = {};
    }
    placed.readings.push_back(std::move(reading));
  }
  placed.closed = std::max(placed.closed, batch.closed);
}

Pulse Placer::first_awaited() {
  Pulse first = kPulseLimit;
  size_t skipped = progress_.readings;
  for (const auto& [batch, entry] : queue_.held() | std::views::take(kDisorderedBatches)) {
    std::optional<Moment> oldest;
    for (const Reading& reading : batch.readings) {
      const bool is_placed = skipped > 0;
      if (is_placed) --skipped;
      if (is_placed || !batch.lacks_pulse(reading)) {
        if (reading.pulse >= state_.closed) first = std::min(first, reading.pulse);
      } else if (const Moment moment = moment_of(batch, reading);
                 !oldest || moment.steady_ns < oldest->steady_ns) {
        oldest = moment;
      }
    }
    if (!oldest || recent_.era() != state_.era) continue;
    const Position position = recent_.find(time_of(*oldest), Bound::kLatest);
    if (position.side == Position::kKnown) first = std::min(first, position.window);
  }
  return first;
}

Pulse Placer::first_unheard() {
  if (recent_.era() != state_.era || (state_.is_leaving && !queue_.has_unread()))
    return search().horizon();
  for (const auto& [batch, entry] : queue_.held() | std::views::reverse) {
    if (!batch.taken) continue;
    const Position position = recent_.find(time_of(*batch.taken), Bound::kClosing);
    return position.side == Position::kEarlier ? Pulse{} : position.window;
  }
  return {};
}

SensorRivals Placer::rivals_in(PulseRange closing) {
  SensorRivals rivals;
  if (closing.empty() || recent_.era() != state_.era) return rivals;
  size_t skipped = progress_.readings;
  size_t later_batches = 0;
  for (const auto& [batch, entry] : queue_.held()) {
    std::optional<int64_t> sought_ns;
    Position earliest;
    for (const Reading& reading : batch.readings) {
      const bool is_placed = skipped > 0;
      if (is_placed) --skipped;
      if (is_placed || !batch.lacks_pulse(reading)) {
        add_rival(rivals, reading, closing);
        continue;
      }
      const Moment moment = moment_of(batch, reading);
      if (std::exchange(sought_ns, moment.steady_ns) != moment.steady_ns)
        earliest = recent_.find(time_of(moment), Bound::kEarliest);
      if (earliest.pulse >= closing.end) continue;
      const Pulse floor = has_floor(earliest) ? earliest.pulse : Pulse{};
      rivals[reading.name].add({std::max(floor, closing.begin), closing.end}, values_of(reading));
    }
    if (earliest.pulse >= closing.end && ++later_batches == kDisorderedBatches) break;
  }
  return rivals;
}

Placed Placer::step() {
  const Pulse horizon = search().horizon();
  Placed placed;
  Wait wait = Wait::kNone;
  for (bool is_first = true; wait == Wait::kNone && !queue_.held().empty(); is_first = false) {
    WaitingBatch& batch = queue_.held().front().batch;
    // An interruption ends the values of earlier records, so it begins one.
    if (placed.readings.size() >= kMaxBatchItems || (batch.interrupted && !is_first)) {
      proceed_soon();
      break;
    }
    wait = place_batch(batch);
    if (wait == Wait::kForLog) break;
    const Pulse unheard = wait == Wait::kNone ? progress_.first_window : first_unheard();
    Position reached{Position::kLater, horizon, horizon};
    if (wait == Wait::kNone) reached = std::exchange(progress_, {}).position.value_or(Position{});
    const Pulse unwatched_from = std::max(state_.closed, watched_end_);
    if (batch.interrupted && (wait == Wait::kNone || unwatched_from < horizon)) {
      const Pulse end = std::max(reached.pulse, state_.closed);
      placed.unwatched = {std::min(unwatched_from, end), end};
    }
    if (reached.side != Position::kEarlier)
      closable_ = std::max(closable_, std::min(reached.window, unheard));
    watched_end_ = std::max(watched_end_, reached.pulse + (wait == Wait::kNone ? 1 : 0));
    if (wait == Wait::kNone) list(queue_.pop(), placed);
  }
  if (wait == Wait::kForTiming || closable_ >= horizon) {
    if (wait != Wait::kForLog && !proceeding_.waiting()) search().rest();
  }
  if (closable_ > state_.closed) {
    placed.closed = std::max(placed.closed, std::min(closable_, first_awaited()));
  }
  placed.rivals = rivals_in({state_.closed, placed.closed});
  placed.waiting = queue_.entries();
  placed.has_loss = queue_.take_loss();
  if (!is_prompted_ && closable_ < horizon && !queue_.has_unread() &&
      ((queue_.held().empty() && std::exchange(has_missed_watermark_, false)) ||
       shortfall() > Duration{})) {
    prompt();
  }
  return placed;
}

}  // namespace halvard::ingest
