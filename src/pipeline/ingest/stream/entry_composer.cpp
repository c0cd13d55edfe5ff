#include "pipeline/ingest/stream/entry_composer.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/find_pulse.hpp"
#include "base/levels.hpp"
#include "formats/log_slicing.hpp"
#include "pipeline/ingest/orders/planning.hpp"
#include "pipeline/ingest/orders/recent_answers.hpp"
#include "pipeline/ingest/orders/timed_orders.hpp"
#include "pipeline/ingest/placing/reading_time.hpp"
#include "pipeline/ingest/state/saved_state.hpp"
#include "pipeline/ingest/state/sensor_gaps.hpp"
#include "pipeline/ingest/timeline/dating.hpp"
#include "pipeline/ingest/timeline/era.hpp"

namespace halvard::ingest {
namespace {

auto first_from(std::vector<OpenEntry>& open, Pulse pulse) {
  return std::ranges::lower_bound(open, pulse, {},
                                  [](const OpenEntry& entry) { return entry.saved.pulse; });
}

/// Whether refusing the batch leaves an open pulse without some of its events. A wild ID names
/// none.
bool spoils_its_pulse(const StreamState& state, const Batch& batch) {
  return batch.has_events() && !is_late(state, batch) && state.closed <= batch.pulse &&
         batch.pulse < std::min(state.reach + kUsualSkew, kPulseLimit - 1) &&
         state.liveness.open_losses() < kMaxOpenLosses;
}

bool omits_from_later_pulse(const StreamState& state, const Batch& batch) {
  return !batch.has_events() && state.closed < batch.omitted_at &&
         batch.omitted_at < std::min(state.closed + kMaxOpenPulses, kPulseLimit - 1);
}

}  // namespace

EntryComposer::EntryComposer(const Instrument& instrument, SourceIndex source,
                             std::optional<StreamState> state, Offset next, Outlet outlet)
    : instrument_(instrument),
      has_events_(instrument.sources[source].has_events()),
      has_sensors_(instrument.sources[source].kind == SourceKind::kSensors),
      widths_(instrument, source),
      state_(state.value_or(StreamState{})),
      next_(next),
      outlet_(std::move(outlet)) {
  unpack_refusals(state_.session);
  state_.makeup = std::max(state_.makeup, instrument.makeup);
  if (const auto written_ns =
          ReadingTime(state_.written, false, state_.meetings).latest_on(outlet_.clock())) {
    date_era(state_.era, Instant(Duration(time_after(*written_ns, -state_.era_age_ns))));
  }
  if (source != kTimingSource) return;
  if (!state) state_.timing = first_timing_state(instrument);
  if (!state_.dating) state_.dating.emplace();
  // Another ingest may know of more sources.
  state_.timing->joins.resize(std::max(state_.timing->joins.size(), instrument.sources.size()));
  timeline_.emplace(instrument, *state_.timing);
  if (!state) {
    Settings settings = instrument.settings;
    settings.version = state_.timing->settings_version;
    restore_settings(std::move(settings));
  }
}

Standing EntryComposer::standing() const {
  Standing standing{.closed = state_.closed,
                    .cursor = state_.cursor,
                    .closed_by = state_.closed_by,
                    .era = state_.era,
                    .last_reading_ns = state_.last_reading_ns,
                    .era_age_ns = era_age_ns(),
                    .last_reading = state_.last_reading,
                    .level = known_level()};
  for (const OpenEntry& entry : state_.open) {
    standing.open.emplace_back(entry.saved).events -= entry.split.events();
  }
  return standing;
}

std::optional<int64_t> EntryComposer::era_age_ns() const {
  return (outlet_.now() - era_began_by_).count();
}

void EntryComposer::date_era(Era era, Instant by) {
  if (era == state_.era) era_began_by_ = std::min(era_began_by_, by);
}

void EntryComposer::probe() {
  write({}, {});
}

void EntryComposer::begin_session(const source::Open& open) {
  state_.session = {.id = open.session,
                    .plays = open.plays,
                    .declares_late = open.declares_late,
                    .pulse_clock_lead_ns = open.pulse_clock_lead_ns};
  if (state_.timing) hand_orders_over(open, state_.closed, outlet_.label_ns(), *state_.timing);
  state_.flights.reset();
  state_.sensors.suspended = false;
  if (has_events_) state_.life = std::max(state_.life + 1, outlet_.floor_across_restores());
  // A program is not given a spool's cursor, and a spool says that it resumes.
  const bool is_withheld = has_sensors_ && !open.resumes.has_value() &&
                           state_.cursor.text().starts_with(source::kSpoolCursorMark);
  state_.liveness.restart(state_.told_end(), !state_.cursor.empty() && !is_withheld, open.resumes);
  state_.sensors.crashed = has_sensors_ && state_.joined && state_.liveness.is_starting();
  // Windows still wait for the source, so this life carries that join on.
  if (std::exchange(state_.is_leaving, false)) {
    state_.sensors.crashed = std::exchange(state_.is_dismissed, false);
    if (!state_.sensors.crashed) join_sensors(state_, state_.closed);
  }
  if (state_.sensors.crashed) state_.session.settled.suspensions = 1;
  for (OpenEntry& entry : state_.open) entry.split.begin_life();
  state_.closed_splits.begin_life();
  // No window waits for the timing system, so it needs no join.
  state_.joined = state_.joined || timeline_;
  write({}, {});
}

void EntryComposer::follow_restart(Era era) {
  if ((state_.joined || state_.sensors.suspended) && !state_.is_leaving && state_.era < era) {
    dismiss("timing was restarted, so every source must connect afresh");
    if (state_.is_leaving) write({}, {});
  }
  while (state_.era < era && !state_.is_leaving) {
    if (!has_sensors_ || state_.sensors.unwatched)
      state_.liveness.join({state_.closed, kPulseLimit});
    state_.closed = kPulseLimit;
    write({}, {.wakes = true});
  }
}

void EntryComposer::begin_next_era() {
  ++state_.era;
  era_began_by_ = outlet_.now();
  state_.liveness = {};
  state_.closed = state_.reach = state_.recorded = quiet_from_ = {};
  state_.open.clear();
  state_.closed_splits = {};
  state_.sensors.own_watermark.reset();
  if (state_.timing) {
    Window& forming = state_.timing->forming;
    forming = {.flight = forming.flight.emptied()};
    state_.timing->ran_until = {};
  }
  if (state_.dating) state_.dating = dating_after(*state_.dating);
}

void EntryComposer::join(Pulse from, Era era, std::optional<int64_t> era_age_ns) {
  follow_restart(era);
  if (era_age_ns) date_era(era, outlet_.now() - Duration(*era_age_ns));
  state_.joined = true;
  has_sensors_ ? join_sensors(state_, from) : state_.liveness.join({state_.closed, from});
  state_.closed = quiet_from_ = std::max(state_.closed, from);
  write({}, {.wakes = true});
}

void EntryComposer::note_meetings(const ClockMeetings& meetings) {
  for (const ClockMeeting& meeting : meetings) add_meeting(state_.meetings, meeting);
}

void EntryComposer::note_present(Pulse present, bool is_after_orders) {
  TimingState& timing = *state_.timing;
  timing.present = std::max(timing.present, present);
  for (auto& [run, first] : timing.not_before) {
    if (is_after_orders) first = std::min(first, timing.present);
  }
}

void EntryComposer::take(source::Parcel parcel, Admission verdict, std::optional<Placed> placed) {
  source::Ack& settled = state_.session.settled;
  settled.through = parcel.sequence;
  std::erase_if(settled.refusals,
                [&](const source::Refusal& refusal) { return refusal.sequence <= parcel.settled; });
  Record record{.gaps_at = state_.closed, .given_age_ns = parcel.given_age_ns};
  Batch& batch = parcel.batch;
  // A copy, because a slice would keep the whole message alive.
  const std::optional<Bytes>& cursor =
      verdict.refusal.empty() ? batch.cursor : batch.cursor_if_refused;
  if (cursor && cursor->size() <= kMaxCursorBytes) state_.cursor = Bytes::copy_of(cursor->span());
  const bool lacks_events = batch.shut_out || (!verdict.refusal.empty() && batch.has_events());
  if (lacks_events && belies_watermark(batch))
    record.gaps.shut_out = {{batch.pulse, batch.pulse + 1}};
  if (!verdict.refusal.empty()) {
    settled.refusals.push_back({parcel.sequence, std::move(verdict.refusal)});
    // No window waits for a source that has left.
    if (state_.joined && has_events_ && !batch.kept_if_refused) {
      record.gaps.left_out = verdict.index.events;
      if (spoils_its_pulse(state_, batch)) state_.liveness.lose({batch.pulse, batch.pulse + 1});
    }
    return write(std::move(record), {});
  }

  record.gaps.left_out = batch.left_out;
  if (!batch.omission.empty()) record.gaps.omissions = {1, std::move(batch.omission)};
  if (has_events_ && omits_from_later_pulse(state_, batch))
    record.gaps_at = open_entry(batch.omitted_at).saved.pulse;
  const bool comes_late = is_late(state_, batch);
  if (!batch.has_events() || !note_events(batch, verdict.index.events, comes_late)) {
    verdict.index = {};
  } else if (comes_late) {
    record.pulse = batch.unplaced ? state_.closed : batch.pulse;
    record.unplaced = batch.unplaced;
    record.gaps.late = verdict.index.events;
    late_end_ = late_parcels_end_ = next_ + 1;
  } else {
    record.pulse = batch.pulse;
    quiet_from_ = batch.pulse + 1;
    record.events = verdict.index.events;
    record.listing = std::move(verdict.listing);
    const uint16_t width = widths_.choose(batch.pulse, open_entry(batch.pulse).saved.events);
    if (record.listing.pieces.empty()) {
      record.listing.phase = log::with_width(state_.blocks, width);
    } else if (record.listing.pieces.size() == 1 || !widths_.fills_every_share(record.events)) {
      // Otherwise its several pieces already lie beside workers that all have some of it to fold.
      record.listing.phase = log::with_width(record.listing.phase, width);
    }
  }
  if (!verdict.readings.empty()) batch.readings = std::move(verdict.readings);
  if (!batch.readings.empty() || (placed && placed->saves_readings)) {
    state_.last_reading_ns = outlet_.label_ns();
    state_.last_reading = batch.taken.value_or(Moment());
  }
  if (batch.interrupted) interrupt();
  // The placer says where its gap ends.
  if (placed && placed->saves_interruption) state_.liveness.start_at_once();
  if (placed ? placed->saves_interruption : reach_of(batch) != Pulse{})
    state_.sensors.crashed = false;
  if (placed) add_placed(std::move(*placed), batch, record);
  if (batch.sign_off && has_sensors_) sign_sensors_off(state_, batch);
  state_.sensors.heard = std::max(state_.sensors.heard, verdict.least_version);
  if (timeline_) date_pulses(*state_.dating, batch, state_.closed, instrument_.pulse_hz);
  for (const PulseInfo& info : batch.pulses) {
    ++open_entry(info.pulse).saved.items;
    auto& declared = state_.timing->declared;
    declared.insert(std::ranges::upper_bound(declared, info.pulse, {}, &PulseInfo::pulse), info);
    state_.timing->idle = false;
  }
  if (timeline_) place_timed(batch, state_.closed, instrument_.pulse_hz, *state_.timing);
  if (batch.sign_off && has_events_) batch.closed = std::max(batch.closed, state_.told_end());
  advance(batch, record);
  state_.closed_by.clear();
  if (batch.sign_off) sign_off("the source has signed off");

  const uint64_t phase = record.events > 0 ? record.listing.phase : state_.blocks;
  state_.blocks += verdict.index.ends.size();
  write(std::move(record), {.wakes = batch.sign_off,
                            .body = verdict.index.ends.empty() ? Bytes() : std::move(batch.blocks),
                            .block_ends = std::move(verdict.index.ends),
                            .phase = phase});
  // Only a record without pieces can say that the life is over.
  if (batch.sign_off && !batch.manifest.pieces.empty()) write({}, {});
}

/// IDs that fall far back have begun again, and say nothing of the pulses that had them before.
bool EntryComposer::belies_watermark(const Batch& batch) const {
  return state_.joined && has_events_ && !batch.unplaced && batch.pulse < state_.closed &&
         batch.pulse + allowed_lead(instrument_) >= quiet_from_;
}

void EntryComposer::advance(Batch& batch, Record& record) {
  for (const Reading& reading : batch.readings)
    open_entry(std::max(reading.pulse, state_.closed)).saved.items +=
        reading.pulse < state_.closed ? 0 : 1;
  keep_as_late(state_, batch);
  for (const Reading& reading : batch.readings)
    add_rival(record.rivals, reading, {state_.closed, kPulseLimit});
  for (const auto& [name, rivals] : record.rivals) record.doubts[name] = rivals.pulses();
  for (const OpenEntry& entry : state_.open) {
    if (entry.saved.pulse >= batch.closed) break;
    if (entry.split.events() > 0) state_.liveness.lose({entry.saved.pulse, entry.saved.pulse + 1});
  }
  record.gaps.presumed = state_.liveness.take(batch, {state_.closed, batch.closed});
  state_.closed = std::max(state_.closed, batch.closed);
  record.readings = std::move(batch.readings);
}

void EntryComposer::place(Placed placed) {
  Record record{.gaps_at = state_.closed};
  Batch batch;
  add_placed(std::move(placed), batch, record);
  advance(batch, record);
  write(std::move(record), {});
  // A dismissal ends only the readings of earlier records.
  if (leave_if_placed()) write({}, {.wakes = true});
}

void EntryComposer::add_placed(Placed placed, Batch& batch, Record& record) {
  batch.readings = std::move(placed.readings);
  batch.closed = placed.closed;
  record.waiting = std::move(placed.saved);
  record.rivals = std::move(placed.rivals);
  state_.waiting = placed.waiting;
  if (placed.unwatched) {
    state_.liveness.lose(*placed.unwatched);
    interrupt();
  }
  if (placed.has_loss) {
    record.gaps.omissions.add(
        {1, "Readings were deleted while they waited for the timing system."});
  }
}

OpenEntry& EntryComposer::open_entry(Pulse pulse) {
  auto entry = first_from(state_.open, pulse);
  if (entry == state_.open.end() || entry->saved.pulse != pulse) {
    entry = state_.open.insert(entry, {{.pulse = pulse}, next_});
  }
  return *entry;
}

bool EntryComposer::note_events(const Batch& batch, uint64_t events, bool comes_late) {
  const bool ends_call = !batch.continued || (batch.cursor && !batch.cursor->empty());
  if (comes_late) {
    if (!ends_call) return state_.closed_splits.add(batch.pulse, batch.checksum, events);
    state_.closed_splits.finish(batch.pulse);
    return true;
  }
  OpenEntry& entry = open_entry(batch.pulse);
  if (ends_call || batch.closed > batch.pulse) {
    entry.split.finish();
  } else if (!entry.split.add(batch.checksum, events)) {
    return false;
  }
  entry.saved.events += events;
  return true;
}

void EntryComposer::dismiss(std::string why) {
  if (!state_.is_leaving) state_.is_dismissed = has_sensors_ && state_.joined;
  // The pulses that it had heard of may never be declared.
  if (state_.timing) state_.timing->present = {};
  sign_off(std::move(why));
}

void EntryComposer::suspend() {
  ++state_.session.settled.suspensions;
  state_.is_dismissed = state_.joined;
  state_.is_leaving = state_.sensors.suspended = true;
  state_.sensors.own_watermark = state_.sensors.own_watermark.value_or(state_.closed);
  leave_if_placed();
}

void EntryComposer::forget_suspension(uint64_t id) {
  const auto is_it = [id](const Suspension& one) { return one.id == id; };
  if (std::erase_if(state_.sensors.unnoted, is_it) > 0) write({}, {});
}

/// It comes after every reading that is saved.
void EntryComposer::interrupt() {
  interrupted_at_ = state_.open.empty() ? state_.closed : state_.open.back().saved.pulse;
  open_entry(*interrupted_at_);
}

/// The count rises even if no join is recorded here, since the timing stream may have one already.
bool EntryComposer::leave_if_placed() {
  if (!state_.is_leaving || !state_.waiting.empty()) return false;
  ++state_.signed_off;
  state_.joined = state_.is_leaving = false;
  if (std::exchange(state_.is_dismissed, false)) {
    state_.sensors.unwatched = true;
    interrupt();
  } else if (has_sensors_) {
    // Only closed pulses are recorded as lost.
    state_.closed = std::max(state_.closed, std::min(state_.liveness.lost_end(), kPulseLimit - 1));
  }
  return true;
}

void EntryComposer::sign_off(std::string why) {
  state_.is_leaving = true;
  leave_if_placed();
  state_.session.ended = std::move(why);
  state_.sensors.suspended = false;
  if (!state_.timing) return;
  state_.timing->idle = true;
  state_.closed = std::max(state_.closed, state_.told_end());
}

std::optional<Offset> EntryComposer::missing_settings() const {
  if (!timeline_ || timeline_->settings()) return std::nullopt;
  return state_.timing->settings_at;
}

void EntryComposer::restore_settings(Settings settings) {
  timeline_->set_settings(std::move(settings));
  if (state_.timing->restate || !state_.timing->planned.empty()) write({}, {});
}

void EntryComposer::save_late(const LateBatch& batch, events::BlockIndex index) {
  Record record{.pulse = batch.pulse,
                .gaps_at = state_.closed,
                .origin = batch.origin,
                .origin_checksum = batch.checksum};
  record.gaps.late = index.events;
  late_end_ = next_ + 1;
  const uint64_t phase = std::exchange(state_.blocks, state_.blocks + index.ends.size());
  write(std::move(record),
        {.wakes = true, .body = batch.blocks, .block_ends = std::move(index.ends), .phase = phase});
}

void EntryComposer::write_order(Record record, Bytes given) {
  given_ = std::move(given);
  write(std::move(record), {.wakes = true});
}

void EntryComposer::write_section(TableSection section, Bytes values) {
  write({}, {.wakes = true, .body = std::move(values)}, std::move(section));
}

void EntryComposer::write(Record record, log::Entry entry, std::optional<TableSection> section) {
  record.closed = state_.closed;
  while (timeline_ && timeline_->advance(state_.era, state_.closed, next_, record)) {
    append(std::exchange(record, {}), {.wakes = true});
  }
  record.section = std::move(section);
  append(std::move(record), std::move(entry));
}

void EntryComposer::complete_listing(pieces::Listing& listing, Pulse reach) {
  std::vector<uint64_t>& counts = state_.pieces_listed;
  counts.resize(std::max(counts.size(), listing.pieces.size()));
  for (size_t stripe = 0; stripe < listing.pieces.size(); ++stripe) ++counts[stripe];
  listing.counts = counts;
  const bool over = state_.life == 0 || (!state_.session.ended.empty() && listing.pieces.empty());
  listing.mark = over ? pieces::Mark::end_of(state_.life)
                      : pieces::Mark{state_.life, state_.session.settled.through};
  if (!listing.pieces.empty()) listing.reach = reach;
}

void EntryComposer::append(Record record, log::Entry entry) {
  const auto passes = [&](uint64_t interval) {
    return record.closed.value / interval > state_.recorded.value / interval;
  };
  if (passes(instrument_.barrier_pulses)) {
    Barrier barrier{record.closed - record.closed.value % instrument_.barrier_pulses, next_};
    if (timeline_) {
      state_.timing->restate = true;
    } else {
      for (auto open = first_from(state_.open, barrier.cut); open != state_.open.end(); ++open) {
        barrier.resume_at = std::min(barrier.resume_at, open->first);
      }
    }
    record.barrier = barrier;
  }
  if (timeline_) timeline_->restate(next_, record);
  if (!record.windows.empty()) {
    record_dates(*state_.dating, state_.closed, record);
    record.meetings = state_.meetings;
  }
  record.has_waiting = !state_.waiting.empty();
  // So that deleting the closed pulses leaves them.
  if (record.has_waiting) state_.reach = std::max(state_.reach, state_.closed + 1);
  entry.wakes = entry.wakes || passes(instrument_.window_pulses) || !record.windows.empty();

  if (record.gaps.has_tallies()) state_.reach = std::max(state_.reach, record.gaps_at + 1);
  PulseRanges not_live = state_.liveness.take_closed(state_.closed);
  if (!timeline_) record.gaps.not_live = std::move(not_live);
  record.interrupted_at = std::exchange(interrupted_at_, {});
  record.unwatched = state_.sensors.unwatched;
  state_.recorded = record.closed;
  state_.reach = std::max(state_.reach, record.closed);
  if (!timeline_ && !state_.open.empty()) {
    state_.reach = std::max(state_.reach, state_.open.back().saved.pulse + 1);
  }
  const auto first_open = first_from(state_.open, state_.closed);
  for (OpenEntry& ended : std::ranges::subrange(state_.open.begin(), first_open))
    state_.closed_splits.keep(ended.saved.pulse, std::move(ended.split));
  state_.open.erase(state_.open.begin(), first_open);
  record.signed_off = state_.signed_off;
  record.received_ns = outlet_.label_ns();
  forget_old_answers(state_, next_);
  if (timeline_) {
    if (!record.runs.empty()) state_.timing->runs_end = next_ + 1;
    record.ordered = ordered_in(*state_.timing, state_.closed);
    record.ordered->writer_from = first_;
  }
  if (!given_.empty()) entry.body = std::exchange(given_, {});
  if (timeline_) {
    const std::optional<Offset>& last = state_.timing->last_order;
    record.orders_end = last ? *last + 1 : Offset{};
  }

  entry.reach = in_era(state_.era, state_.reach);
  place_in_era(record, state_.era);
  if (state_.recorded == kPulseLimit) begin_next_era();
  if (has_events_) complete_listing(record.listing, entry.reach);
  if (has_events_) state_.quiet_pulses = state_.closed - std::min(quiet_from_, state_.closed);
  state_.format = kStateFormat;
  const Instant now = outlet_.now();
  state_.era_age_ns = (now - era_began_by_).count();
  state_.written = {.steady_ns = now.time_since_epoch().count(), .clock = outlet_.clock()};
  entry.head = encode(record);
  entry.state = encode_state(state_);
  ++next_;
  outlet_.append(std::move(entry));
}

}  // namespace halvard::ingest
