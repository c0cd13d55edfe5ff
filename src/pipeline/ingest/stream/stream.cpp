#include "pipeline/ingest/stream/stream.hpp"

#include <spdlog/spdlog.h>

#include <utility>

#include "pipeline/ingest/orders/given_order.hpp"
#include "pipeline/ingest/orders/timed_orders.hpp"
#include "runtime/wall_clock_uses.hpp"

namespace halvard::ingest {
namespace {

/// How long a source's mistake stays among the problems in the report.
constexpr Duration kComplaintMemory = 30s;
/// More would make each command write megabytes.
constexpr size_t kMaxCopiedAnswers = 65'536;
constexpr Duration kCopyRetryWait = 1s;
/// Large tables are saved at one section in this time, which is a third of their carrying time.
constexpr Duration kSectionPace = 30ms;
/// Nodes then get a pace for every so many sections, to catch up before the change acts.
constexpr size_t kSectionsPerRest = 4;
/// After this, a timed order is answered without its pulse. That is before its giver gives up.
constexpr Duration kPulsePatience = 5s;
/// A timed order that has waited for longer is a problem in the report.
constexpr Duration kUsualOrderWait = 10s;

}  // namespace

Stream::Stream(Env& env, log::Client& log, blobs::Client& blobs, const Instrument& instrument,
               SourceIndex source, const TimingView& timing, const PulseDates& dates,
               OnUnnoted on_unnoted)
    : env_(env),
      log_(log),
      blobs_(blobs),
      instrument_(instrument),
      source_(source),
      timing_(timing),
      dates_(dates),
      on_unnoted_(std::move(on_unnoted)) {}

bool Stream::congested() const {
  return (entry_composer_ && writer_->uncommitted_bytes() > kMaxUncommittedBytes) ||
         queued_.size() + obeyed_.size() >= kMaxWaitingOrders;
}

std::string Stream::trouble() const {
  if (!writer_ || !damage_.empty()) return damage_;
  std::string trouble = writer_->trouble();
  if (trouble.empty() && entry_composer_ && !writer_->has_room()) {
    trouble = "The log nodes' disks are full, so events are held back.";
  }
  const auto is_lasting = [](const Queued& one) { return one.order.command.lasting; };
  if (trouble.empty() && answers_reader_ && std::ranges::any_of(queued_, is_lasting)) {
    trouble =
        "Commands with an id and no ticket wait for the archive to give the earlier ones. Those "
        "with a ticket do not.";
  }
  return trouble;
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
  auto [handle, guarded] = Pending::guard(std::move(done));
  queued_.push_back({std::move(order), std::move(guarded)});
  if (!writer_) take_over();
  obey_queued();
  return std::move(handle);
}

void Stream::take_over() {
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
    writer_->append(std::move(entry));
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
  orders_ = std::make_unique<OrderDesk>(instrument_, *entry_composer_,
                                        [this] { return order_time_ns(env_); });
  if (instrument_.sources[source_].kind == SourceKind::kSensors) begin_placing();
  if (source_ == kTimingSource) {
    const auto ask = [this](source::AskPresent question) {
      if (guest_ != nullptr) guest_->ask(question);
    };
    present_ = std::make_unique<PresentWait>(env_, instrument_.pulse_hz,
                                             PresentWait::Outlet{ask, [this] { obey_queued(); }});
  }
  if (const auto at = entry_composer_->missing_settings()) read_settings(*at);
  late_gate_ = std::make_unique<LateGate>(log_, instrument_, source_, *entry_composer_);
  read_answers();
  read_timed_order();
  if (const auto page = orders_->kept_answers().missing()) fetch_copy_of_answers(*page);
  tell_of_unnoted();
  obey_queued();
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
  const auto present = present_ && verdict.refusal.empty()
                           ? present_->answer_in(parcel.batch, entry_composer_->state())
                           : std::nullopt;
  if (present) entry_composer_->note_present(present->pulse, present_->hear(*present));
  entry_composer_->take(std::move(parcel), std::move(verdict), std::move(placed));
  orders_->settle();
}

void Stream::prompt_guest() {
  if (placer_) placer_->prompt();
  if (present_) present_->ask_again(*entry_composer_->state().timing);
}

void Stream::on_timing() {
  if (placer_) placer_->on_timing();
}

void Stream::read_settings(Offset at) {
  const auto on_gone = [this](const std::string& sentence) {
    damage_ =
        "Commands that change settings wait until the present ones can be read, or `halvard "
        "archive write-off` replaces them. " +
        sentence;
  };
  const log::ReadOptions options{
      .stream = instrument_.stream_of(source_), .from = at, .on_gone = on_gone};
  settings_reader_ = log_.read(options, [this, at](const log::Delivery& entry) {
    std::optional<Record> record = decode<Record>(entry.head);
    if (record && record->settings) {
      damage_.clear();
      entry_composer_->restore_settings(std::move(*record->settings));
      obey_queued();
    } else {
      damage_ = fmt::format("Entry {} of the timing stream lacks the settings.", at);
    }
    settings_reader_.reset();
  });
}

void Stream::read_answers() {
  answers_reader_.reset();
  const std::optional<Offset> at = orders_->kept_answers().missing();
  if (!at) return fetching_copy_.cancel();
  const auto restore = [this](const AnswerPage& page) {
    orders_->kept_answers().restore(page);
    read_answers();
    obey_queued();
  };
  const auto on_gone = [restore](const std::string& sentence) {
    spdlog::warn("Old commands without tickets can no longer be told from new ones. {}", sentence);
    restore({});
  };
  answers_reader_ = log_.read({.stream = instrument_.stream_of(source_),
                               .from = *at,
                               .slice = {.whole = true},
                               .on_gone = on_gone},
                              [restore](const log::Delivery& entry) {
                                restore(order_in(entry).value_or(GivenOrder()).page);
                              });
}

void Stream::copy_answers() {
  if (!entry_composer_ || source_ != kTimingSource || copying_.waiting()) return;
  const KeptAnswers& kept = orders_->kept_answers();
  const std::optional<Offset> page = entry_composer_->state().timing->last_page;
  if (!page || page == copied_ || *page >= committed_ || kept.missing() ||
      kept.size() > kMaxCopiedAnswers) {
    return;
  }
  copied_ = page;
  copying_ = blobs_.put(copy_name(), {page->value, encode(kept.all())}, [this](bool saved) {
    if (saved) return copy_answers();
    copied_.reset();
    copying_ = env_.after(kCopyRetryWait, [this] { copy_answers(); });
  });
}

void Stream::fetch_copy_of_answers(Offset page) {
  fetching_copy_ = blobs_.get(copy_name(), page.value, [this, page](auto blob) {
    const auto all =
        blob && blob->version == page.value ? decode<AnswerPage>(blob->data) : std::nullopt;
    if (!all) {
      // The nodes that have it may only have been slow.
      fetching_copy_ = env_.after(kCopyRetryWait, [this, page] { fetch_copy_of_answers(page); });
      return;
    }
    answers_reader_.reset();
    (orders_->kept_answers() = KeptAnswers(page)).restore(*all);
    obey_queued();
  });
}

bool Stream::paces_tables(Queued& queued) {
  const Command& command = queued.order.command;
  const size_t unsaved = orders_->unsaved_table_bytes(command);
  if (!queued.rests) {
    if (unsaved <= TableSaver::kSectionBytes) return false;
    queued.rests = unsaved / TableSaver::kSectionBytes / kSectionsPerRest + 1;
  }
  // It must not miss its pulse for this.
  const auto second = static_cast<uint64_t>(instrument_.pulse_hz) + 1;
  if (command.at && *command.at <= entry_composer_->state().closed + second) return false;
  if (pacing_.waiting()) return true;
  if (unsaved > 0) {
    orders_->save_some_tables(command);
  } else if (*queued.rests > 0) {
    --*queued.rests;
  } else {
    return false;
  }
  pacing_ = env_.after(kSectionPace, [this] { obey_queued(); });
  return true;
}

bool Stream::awaits_present(WriterTask& order) {
  if (!present_) return false;
  if (orders_->needs_present(order)) {
    const auto verdict = present_->judge(order.command, entry_composer_->state());
    if (verdict == PresentWait::Verdict::kWaits) return true;
    order.command.lacks_present = verdict == PresentWait::Verdict::kUnknown;
  }
  if (!order.command.wants_ticket && !order.command.only_recalls) present_->forget(order.command);
  return false;
}

bool Stream::is_still_timed(const Command& command) const {
  const StreamState& state = entry_composer_->state();
  return state.session.ended.empty() && find_timed(command.id, *state.timing) != nullptr;
}

bool Stream::awaits_pulse(Queued& queued, const CommandReply& reply) {
  const Command& command = queued.order.command;
  if (!reply.awaits_pulse || reply.queued || queued.patience || !is_still_timed(command))
    return false;
  // A repeat, as after a change of ingest, does not begin the wait again.
  const Duration lead =
      measure_lead(env_, find_timed(command.id, *entry_composer_->state().timing)->given_ns);
  queued.patience = env_.after(kPulsePatience + std::clamp(lead, -kPulsePatience, Duration{}),
                               [this] { obey_queued(); });
  return true;
}

void Stream::read_timed_order() {
  order_reader_.reset();
  const std::optional<Offset> at = orders_->missing_order();
  if (!at) return;
  const auto restore = [this, at](const Bytes& body) {
    orders_->restore_order(*at, body);
    obey_queued();
    read_timed_order();
  };
  order_reader_ =
      log_.read({.stream = instrument_.stream_of(source_),
                 .from = *at,
                 .slice = {.whole = true},
                 .on_gone = [restore](const std::string& /*sentence*/) { restore({}); }},
                [restore](const log::Delivery& entry) { restore(Bytes::join(entry.parts)); });
}

std::optional<std::string> Stream::problem_of_timed_orders() const {
  if (!entry_composer_ || source_ != kTimingSource) return std::nullopt;
  const StreamState& state = entry_composer_->state();
  if (state.timing->timed.empty() || !state.session.pulse_clock_lead_ns) return std::nullopt;
  const int64_t time_ns = state.timing->timed.front().time_ns;
  const Duration waited =
      -measure_lead(env_, time_after(time_ns, -*state.session.pulse_clock_lead_ns));
  if (waited < kUsualOrderWait) return std::nullopt;
  return fmt::format(
      "An order has waited over {:.0f} s for the pulses to reach its time. The bridge is away or "
      "behind, "
      "its producers are silent, or their clock is behind the declared one.",
      to_seconds(kUsualOrderWait));
}

CommandReply Stream::obey(const WriterTask& order) {
  const Command& command = order.command;
  if (command.kind == Command::Kind::kSendLate && !command.wants_ticket) {
    if (has_room()) return {.id = command.id, .error = late_gate_->admit(command.late.value())};
    entry_composer_->probe();
    return {.id = command.id, .error = "the log nodes' disks are full"};
  }
  CommandReply reply = orders_->obey(order);
  if (reply.holder && guest_ == nullptr)
    reply.holder->away_ns = (env_.now() - vacant_since_).count();
  return reply;
}

void Stream::obey_queued() {
  if (!entry_composer_) return;
  orders_->settle();
  for (auto queued = queued_.begin(); queued != queued_.end();) {
    const WriterTask& order = queued->order;
    const bool is_patient =
        queued->patience && queued->patience->waiting() && is_still_timed(order.command);
    if (is_patient || !orders_->can_obey(order) || paces_tables(*queued) ||
        awaits_present(queued->order)) {
      ++queued;
      continue;
    }
    const StreamState& state = entry_composer_->state();
    const bool was_open = state.session.ended.empty();
    const uint64_t signed_off = state.signed_off;
    CommandReply reply = obey(order);
    if (awaits_pulse(*queued, reply)) {
      ++queued;
      continue;
    }
    obeyed_.push_back({entry_composer_->next(), std::move(reply), std::move(queued->done)});
    // The source learns what has happened when it opens again.
    if (was_open && (!state.session.ended.empty() || state.signed_off != signed_off)) drop_guest();
    const bool restated = order.command.settings && settings_reader_;
    queued = queued_.erase(queued);
    if (restated && !entry_composer_->missing_settings()) {
      settings_reader_.reset();
      damage_.clear();
      queued = queued_.begin();
    }
  }
}

void Stream::tell_of_unnoted() {
  if (!entry_composer_) return;
  const std::vector<Suspension>& unnoted = entry_composer_->state().sensors.unnoted;
  if (!unnoted.empty() && committed(unnoted.front().entry + 1)) on_unnoted_(unnoted.front());
}

void Stream::advance(Offset end) {
  committed_ = end;
  tell_of_unnoted();
  copy_answers();
  if (placer_) placer_->on_commit();
  // A restart of timing waits for the placing.
  if (placer_ || source_ == kTimingSource) obey_queued();
  if (guest_ != nullptr) guest_->on_progress();
  while (!obeyed_.empty() && committed(obeyed_.front().end)) {
    const Obeyed obeyed = std::move(obeyed_.front());
    obeyed_.pop_front();
    obeyed.done(obeyed.reply);
  }
}

void Stream::lose() {
  writer_.reset();
  placer_.reset();
  present_.reset();
  orders_.reset();
  late_gate_.reset();
  entry_composer_.reset();
  settings_reader_.reset();
  answers_reader_.reset();
  order_reader_.reset();
  fetching_copy_.cancel();
  damage_.clear();
  const auto queued = std::exchange(queued_, {});
  const auto obeyed = std::exchange(obeyed_, {});
  drop_guest();
  for (const Obeyed& each : obeyed) each.done(std::nullopt);
  for (const Queued& each : queued) each.done(std::nullopt);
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
  if (guest_ != nullptr || !queued_.empty() || !obeyed_.empty()) {
    if (std::string cause = trouble(); !cause.empty()) report.problems.push_back(std::move(cause));
  }
  if (auto problem = problem_of_timed_orders()) report.problems.push_back(std::move(*problem));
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
