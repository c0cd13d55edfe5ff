#include "pipeline/ingest/stream/order_queue.hpp"

#include <utility>

#include "base/check.hpp"
#include "pipeline/ingest/orders/timed_orders.hpp"
#include "runtime/wall_clock_uses.hpp"

namespace halvard::ingest {
namespace {

/// Large tables are saved at one section in this time, which is a third of their carrying time.
constexpr Duration kSectionPace = 30ms;
/// Nodes then get a pace for every so many sections, to catch up before the change acts.
constexpr size_t kSectionsPerRest = 4;
/// After this, a timed order is answered without its pulse. That is before its giver gives up.
constexpr Duration kPulsePatience = 5s;
/// A timed order that has waited for longer is a problem in the report.
constexpr Duration kUsualOrderWait = 10s;

}  // namespace

OrderQueue::OrderQueue(Env& env, log::Client& log, blobs::Client& blobs,
                       const Instrument& instrument, SourceIndex source, Outlet outlet)
    : env_(env),
      log_(log),
      instrument_(instrument),
      source_(source),
      outlet_(std::move(outlet)),
      answers_(env, log, blobs, instrument, source, [this] { obey_queued(); }) {}

void OrderQueue::open(EntryComposer& composer) {
  // No answer outlives the writer whose entries it waits for.
  HALVARD_CHECK(composer_ == nullptr && obeyed_.empty());
  composer_ = &composer;
  desk_ =
      std::make_unique<OrderDesk>(instrument_, composer, [this] { return order_time_ns(env_); });
  answers_.open(desk_->kept_answers(), composer.state(), composer.next());
  if (source_ == kTimingSource) {
    present_ = std::make_unique<PresentWait>(
        env_, instrument_.pulse_hz, PresentWait::Outlet{outlet_.ask, [this] { obey_queued(); }});
  }
  if (const auto at = composer.missing_settings()) read_settings(*at);
  late_gate_ = std::make_unique<LateGate>(log_, instrument_, source_, composer);
  answers_.read_pages();
  read_timed_order();
  answers_.fetch_copy();
}

std::vector<OrderQueue::Done> OrderQueue::close() {
  present_.reset();
  desk_.reset();
  late_gate_.reset();
  composer_ = nullptr;
  settings_reader_.reset();
  answers_.close();
  order_reader_.reset();
  damage_.clear();
  std::vector<Done> waiting;
  waiting.reserve(size());
  for (Obeyed& each : std::exchange(obeyed_, {})) waiting.push_back(std::move(each.done));
  for (Queued& each : std::exchange(queued_, {})) waiting.push_back(std::move(each.done));
  return waiting;
}

Pending OrderQueue::add(WriterTask order, Done done) {
  auto [handle, guarded] = Pending::guard(std::move(done));
  queued_.push_back({std::move(order), std::move(guarded)});
  return std::move(handle);
}

void OrderQueue::answer(Offset end) {
  while (!obeyed_.empty() && obeyed_.front().end <= end) {
    const Obeyed obeyed = std::move(obeyed_.front());
    obeyed_.pop_front();
    obeyed.done(obeyed.reply);
  }
}

void OrderQueue::hear_present(const Batch& batch) {
  if (!present_) return;
  if (const auto present = present_->answer_in(batch, composer_->state()))
    composer_->note_present(present->pulse, present_->hear(*present));
}

void OrderQueue::ask_again() {
  if (present_) present_->ask_again(*composer_->state().timing);
}

std::string OrderQueue::trouble_with_answers() const {
  const auto is_lasting = [](const Queued& one) { return one.order.command.lasting; };
  if (!answers_.is_reading() || std::ranges::none_of(queued_, is_lasting)) return {};
  return "Commands with an id and no ticket wait for the archive to give the earlier ones. Those "
         "with a ticket do not.";
}

void OrderQueue::read_settings(Offset at) {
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
      composer_->restore_settings(std::move(*record->settings));
      obey_queued();
    } else {
      damage_ = fmt::format("Entry {} of the timing stream lacks the settings.", at);
    }
    settings_reader_.reset();
  });
}

bool OrderQueue::paces_tables(Queued& queued) {
  const Command& command = queued.order.command;
  const size_t unsaved = desk_->unsaved_table_bytes(command);
  if (!queued.rests) {
    if (unsaved <= TableSaver::kSectionBytes) return false;
    queued.rests = unsaved / TableSaver::kSectionBytes / kSectionsPerRest + 1;
  }
  // It must not miss its pulse for this.
  const auto second = static_cast<uint64_t>(instrument_.pulse_hz) + 1;
  if (command.at && *command.at <= composer_->state().closed + second) return false;
  if (pacing_.waiting()) return true;
  if (unsaved > 0) {
    desk_->save_some_tables(command);
  } else if (*queued.rests > 0) {
    --*queued.rests;
  } else {
    return false;
  }
  pacing_ = env_.after(kSectionPace, [this] { obey_queued(); });
  return true;
}

bool OrderQueue::awaits_present(WriterTask& order) {
  if (!present_) return false;
  if (desk_->needs_present(order)) {
    const auto verdict = present_->judge(order.command, composer_->state());
    if (verdict == PresentWait::Verdict::kWaits) return true;
    order.command.lacks_present = verdict == PresentWait::Verdict::kUnknown;
  }
  if (!order.command.wants_ticket && !order.command.only_recalls) present_->forget(order.command);
  return false;
}

bool OrderQueue::is_still_timed(const Command& command) const {
  const StreamState& state = composer_->state();
  return state.session.ended.empty() && find_timed(command.id, *state.timing) != nullptr;
}

bool OrderQueue::awaits_pulse(Queued& queued, const CommandReply& reply) {
  const Command& command = queued.order.command;
  if (!reply.awaits_pulse || reply.queued || queued.patience || !is_still_timed(command))
    return false;
  // A repeat, as after a change of ingest, does not begin the wait again.
  const Duration lead =
      measure_lead(env_, find_timed(command.id, *composer_->state().timing)->given_ns);
  queued.patience = env_.after(kPulsePatience + std::clamp(lead, -kPulsePatience, Duration{}),
                               [this] { obey_queued(); });
  return true;
}

void OrderQueue::read_timed_order() {
  order_reader_.reset();
  const std::optional<Offset> at = desk_->missing_order();
  if (!at) return;
  const auto restore = [this, at](const Bytes& body) {
    desk_->restore_order(*at, body);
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

std::string OrderQueue::trouble_with_timed_orders() const {
  if (composer_ == nullptr || source_ != kTimingSource) return {};
  const StreamState& state = composer_->state();
  if (state.timing->timed.empty() || !state.session.pulse_clock_lead_ns) return {};
  const int64_t time_ns = state.timing->timed.front().time_ns;
  const Duration waited =
      -measure_lead(env_, time_after(time_ns, -*state.session.pulse_clock_lead_ns));
  if (waited < kUsualOrderWait) return {};
  return fmt::format(
      "An order has waited over {:.0f} s for the pulses to reach its time. The bridge is away or "
      "behind, "
      "its producers are silent, or their clock is behind the declared one.",
      to_seconds(kUsualOrderWait));
}

CommandReply OrderQueue::obey(const WriterTask& order) {
  const Command& command = order.command;
  if (command.kind == Command::Kind::kSendLate && !command.wants_ticket) {
    if (outlet_.has_room())
      return {.id = command.id, .error = late_gate_->admit(command.late.value())};
    composer_->probe();
    return {.id = command.id, .error = "the log nodes' disks are full"};
  }
  CommandReply reply = desk_->obey(order);
  if (reply.holder) {
    if (const auto away = outlet_.vacant_for()) reply.holder->away_ns = away->count();
  }
  return reply;
}

void OrderQueue::obey_queued() {
  if (composer_ == nullptr) return;
  desk_->settle();
  for (auto queued = queued_.begin(); queued != queued_.end();) {
    const WriterTask& order = queued->order;
    const bool is_patient =
        queued->patience && queued->patience->waiting() && is_still_timed(order.command);
    if (is_patient || !desk_->can_obey(order) || paces_tables(*queued) ||
        awaits_present(queued->order)) {
      ++queued;
      continue;
    }
    const StreamState& state = composer_->state();
    const bool was_open = state.session.ended.empty();
    const uint64_t signed_off = state.signed_off;
    CommandReply reply = obey(order);
    if (awaits_pulse(*queued, reply)) {
      ++queued;
      continue;
    }
    HALVARD_CHECK(obeyed_.empty() || obeyed_.back().end <= composer_->next());
    obeyed_.push_back({composer_->next(), std::move(reply), std::move(queued->done)});
    // The source learns what has happened when it opens again.
    if (was_open && (!state.session.ended.empty() || state.signed_off != signed_off))
      outlet_.drop_source();
    const bool restated = order.command.settings && settings_reader_;
    queued = queued_.erase(queued);
    if (restated && !composer_->missing_settings()) {
      settings_reader_.reset();
      damage_.clear();
      queued = queued_.begin();
    }
  }
}

}  // namespace halvard::ingest
