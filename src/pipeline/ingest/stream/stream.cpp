#include "pipeline/ingest/stream/stream.hpp"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/check.hpp"
#include "runtime/wall_clock_uses.hpp"

namespace halvard::ingest {
namespace {

/// How long a source's mistake stays among the problems in the report.
constexpr Duration kComplaintMemory = 30s;

}  // namespace

Stream::Stream(Env& env, log::Client& log, blobs::Client& blobs, const Instrument& instrument,
               SourceIndex source, const TimingView& timing, const PulseDates& dates,
               OnUnnoted on_unnoted)
    : env_(env),
      log_(log),
      instrument_(instrument),
      source_(source),
      timing_(timing),
      dates_(dates),
      on_unnoted_(std::move(on_unnoted)),
      orders_(env, log, blobs, instrument, source, outlet_for_orders()) {}

OrderQueue::Outlet Stream::outlet_for_orders() {
  const auto ask = [this](source::AskPresent question) {
    if (guest_ != nullptr) guest_->ask(question);
  };
  const auto vacant_for = [this]() -> std::optional<Duration> {
    if (guest_ != nullptr) return std::nullopt;
    return env_.now() - vacant_since_;
  };
  return {[this] { return has_room(); }, ask, vacant_for, [this] { drop_guest(); }};
}

bool Stream::congested() const {
  return (entry_composer_ && writer_->uncommitted_bytes() > kMaxUncommittedBytes) ||
         orders_.size() >= kMaxWaitingOrders;
}

std::string Stream::trouble() const {
  if (!writer_ || !damage_.empty()) return damage_;
  if (!orders_.damage().empty()) return orders_.damage();
  std::string trouble = writer_->trouble();
  if (trouble.empty() && entry_composer_ && !writer_->has_room()) {
    trouble = "The log nodes' disks are full, so events are held back.";
  }
  return trouble.empty() ? orders_.trouble_with_answers() : trouble;
}

void Stream::attach(Guest& guest) {
  if (guest_ != &guest) drop_guest();
  guest_ = &guest;
  offset_ = {};
  if (!writer_) take_over();
}

void Stream::detach(const Guest& guest) {
  if (guest_ != &guest) return;
  vacant_since_ = env_.now();
  guest_ = nullptr;
  // The source has gone elsewhere, and finishing this takeover would undo the one there.
  if (!entry_composer_) lose();
}

void Stream::drop_guest() {
  if (guest_ != nullptr) std::exchange(guest_, nullptr)->on_dropped();
  // No answer to a tick will come.
  if (placer_) placer_->proceed_soon();
}

Pending Stream::submit(WriterTask order, Done done) {
  Pending handle = orders_.add(std::move(order), std::move(done));
  if (!writer_) take_over();
  orders_.obey_queued();
  return handle;
}

void Stream::take_over() {
  HALVARD_CHECK(!writer_ && !entry_composer_);
  ++counts_.takeovers;
  writer_ =
      log_.write(instrument_.stream_of(source_),
                 {.on_open = [this](Offset next,
                                    const std::optional<log::Entry>& last) { opened(next, last); },
                  .on_committed = [this](Offset end) { advance(end); },
                  .on_fenced = [this] { lose(); }});
}

void Stream::opened(Offset next, const std::optional<log::Entry>& last) {
  std::optional<StreamState> state;
  if (last) {
    state = decode<StreamState>(last->state);
    if (!state || state->format > kStateFormat ||
        state->timing.has_value() != (source_ == kTimingSource)) {
      damage_ = fmt::format("The last entry of {} is in a format that this version cannot read.",
                            instrument_.stream_of(source_));
      return;
    }
  }
  spdlog::debug("{} took over {} at entry {}", env_.address(), instrument_.stream_of(source_),
                next);
  committed_ = next;
  vacant_since_ = env_.now();
  const auto append = [this](log::Entry entry) {
    const Offset at = writer_->append(std::move(entry));
    // Entries name each other by the offsets that the composer expects them to get.
    HALVARD_CHECK(!entry_composer_ || entry_composer_->next() == at + 1);
    if (entry_composer_ && timing_.era_seen_at)
      entry_composer_->date_era(timing_.era, *timing_.era_seen_at);
    if (source_ == kTimingSource) return;
    offset_.see(entry_composer_->state().closed, entry_composer_->state().era, timing_,
                instrument_.pulse_hz, env_.now());
  };
  entry_composer_ = std::make_unique<EntryComposer>(
      instrument_, source_, std::move(state), next,
      EntryComposer::Outlet{append, [this] { return label_ns(env_); },
                            [this] { return env_.now(); }, [this] { return env_.clock(); },
                            [this] { return floor_across_restores(env_); }});
  if (instrument_.sources[source_].kind == SourceKind::kSensors) begin_placing();
  orders_.open(*entry_composer_);
  tell_of_unnoted();
  orders_.obey_queued();
  if (guest_ != nullptr) guest_->on_progress();
}

void Stream::begin_placing() {
  placer_ = std::make_unique<Placer>(
      env_, log_, instrument_, source_, entry_composer_->state(), dates_,
      Placer::Outlet{
          [this](Placed placed) { entry_composer_->place(std::move(placed)); },
          [this] { return writer_->uncommitted_bytes() < source::kMaxFlightBytes; },
          [this](const source::Tick& tick) { return guest_ != nullptr && guest_->prompt(tick); }});
}

void Stream::take(source::Parcel parcel, Admission verdict) {
  entry_composer_->note_meetings(parcel.meetings);
  std::optional<Placed> placed;
  if (placer_ && verdict.refusal.empty()) {
    parcel.batch.readings = std::exchange(verdict.readings, {});
    placed = placer_->take(parcel.batch, entry_composer_->next());
  }
  if (verdict.refusal.empty()) orders_.hear_present(parcel.batch);
  entry_composer_->take(std::move(parcel), std::move(verdict), std::move(placed));
  orders_.settle();
}

void Stream::prompt_guest() {
  if (placer_) placer_->prompt();
  orders_.ask_again();
}

void Stream::on_timing() {
  if (placer_) placer_->on_timing();
}

void Stream::tell_of_unnoted() {
  if (!entry_composer_) return;
  const std::vector<Suspension>& unnoted = entry_composer_->state().sensors.unnoted;
  if (!unnoted.empty() && committed(unnoted.front().entry + 1)) on_unnoted_(unnoted.front());
}

void Stream::advance(Offset end) {
  HALVARD_CHECK(entry_composer_ && committed_ <= end && end <= entry_composer_->next());
  committed_ = end;
  tell_of_unnoted();
  orders_.keep_answers(end);
  if (placer_) placer_->on_commit();
  // A restart of timing waits for the placing.
  if (placer_ || source_ == kTimingSource) orders_.obey_queued();
  if (guest_ != nullptr) guest_->on_progress();
  orders_.answer(committed_);
}

void Stream::lose() {
  writer_.reset();
  placer_.reset();
  const std::vector<Done> waiting = orders_.close();
  entry_composer_.reset();
  damage_.clear();
  drop_guest();
  for (const Done& done : waiting) done(std::nullopt);
}

void Stream::complain(std::string complaint) {
  if (counts_.complaint.empty() || env_.now() - counts_.complained_at > kComplaintMemory) {
    spdlog::warn("{}: {}", instrument_.stream_of(source_), complaint);
  }
  counts_.complaint = std::move(complaint);
  counts_.complained_at = env_.now();
}

Report Stream::report() const {
  const auto number = [](uint64_t count) { return static_cast<double>(count); };
  Report report{.name = instrument_.sources[source_].name, .state = "absent"};
  report.metrics = {
      {"source_takeovers_total", number(counts_.takeovers)},
      {"source_events_total", number(counts_.events)},
      {"source_bytes_total", number(counts_.bytes)},
      {"source_refused_batches_total", number(counts_.refused_batches)},
      {"source_refused_events_total", number(counts_.refused_events)},
      {"source_acknowledgements_total", number(counts_.acknowledgements)},
      {"source_acknowledgement_seconds_total", to_seconds(counts_.acknowledgement_time)},
  };
  if (guest_ != nullptr) report.state = entry_composer_ ? "connected" : "opening";
  if (guest_ != nullptr && entry_composer_) {
    const Pulse closed = entry_composer_->state().closed;
    const Pulse timing_closed = timing_.closed_in(entry_composer_->state().era);
    if (source_ != kTimingSource && timing_closed != Pulse{}) {
      const uint64_t lead = std::max(timing_closed, closed) - timing_closed;
      const double seconds = number(lead) / instrument_.pulse_hz;
      report.metrics["source_watermark_lead_seconds"] = seconds;
      if (lead >= allowed_lead(instrument_) + instrument_.window_pulses) {
        report.problems.push_back(fmt::format(
            "It is {:.0f} s ahead of timing. Unless timing is away, its pulse counter is wrong: "
            "mend it, and use `halvard timing restart` so that it can send the present pulse.",
            seconds));
      }
    }
    if (const auto pulses = offset_.pulses()) report.metrics["source_offset_pulses"] = *pulses;
    report.metrics["source_watermark"] = number(closed.value);
    report.metrics["source_watermark_lag_seconds"] =
        number(std::max(timing_closed, closed) - closed) / instrument_.pulse_hz;
    report.metrics["source_uncommitted_bytes"] = number(writer_->uncommitted_bytes());
  }
  if (guest_ != nullptr || orders_.size() > 0) {
    if (std::string cause = trouble(); !cause.empty()) report.problems.push_back(std::move(cause));
  }
  if (std::string cause = orders_.trouble_with_timed_orders(); !cause.empty())
    report.problems.push_back(std::move(cause));
  if (entry_composer_ && counts_.sampled_flight_at >= env_.now() - kComplaintMemory) {
    if (auto problem =
            entry_composer_->state().flights.value_or(FlightWatch()).problem(instrument_))
      report.problems.push_back(std::move(*problem));
  }
  if (!counts_.complaint.empty() && env_.now() - counts_.complained_at <= kComplaintMemory) {
    report.problems.push_back(counts_.complaint);
  }
  return report;
}

}  // namespace halvard::ingest
