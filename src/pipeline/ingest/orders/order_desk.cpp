#include "pipeline/ingest/orders/order_desk.hpp"

#include <algorithm>
#include <utility>

#include "base/find_pulse.hpp"
#include "model/instrument/joining.hpp"
#include "model/instrument/makeup.hpp"
#include "pipeline/ingest/orders/command_client.hpp"
#include "pipeline/ingest/orders/given_order.hpp"
#include "pipeline/ingest/orders/own_runs.hpp"
#include "pipeline/ingest/orders/planning.hpp"
#include "pipeline/ingest/orders/present_wait.hpp"
#include "pipeline/ingest/orders/recent_answers.hpp"
#include "pipeline/ingest/orders/timed_orders.hpp"

namespace halvard::ingest {
namespace {

/// A timed order that is any larger does not travel in every entry.
constexpr size_t kMaxCarriedOrderBytes = 4096;

/// Returns the body that the entry `at` must have, which is empty for a small order.
Bytes set_apart(TimedOrder& order, Offset at) {
  Bytes body = encode(order.command);
  if (body.size() <= kMaxCarriedOrderBytes) return {};
  order.body_at = at;
  return body;
}

Pulse end_of_stopped_runs(const StreamState& state) {
  Pulse end = state.timing->ran_until;
  for (const RunPlan& run : state.timing->runs) {
    if (run.end && *run.end <= state.closed) end = *run.end;
  }
  return end;
}

}  // namespace

OrderDesk::OrderDesk(const Instrument& instrument, OrderBook& book, std::function<int64_t()> utc_ns)
    : instrument_(instrument),
      book_(book),
      state_(book.draft()),
      timeline_(book.timeline()),
      kept_(state_.timing ? state_.timing->last_page : std::nullopt),
      tables_([&book](TableSection section, Bytes values) {
        book.write_section(std::move(section), std::move(values));
        return book.next() - 1;
      }),
      utc_ns_(std::move(utc_ns)) {}

bool OrderDesk::can_obey(const WriterTask& order) const {
  if (order.command.lasting && kept_.missing()) return false;
  if (order.restart > state_.era && !state_.waiting.empty()) return false;
  if (order.join || order.command.settings) return true;
  if (state_.timing && !state_.timing->timed.empty()) {
    const auto is_in_the_way = [this](const TimedOrder& timed) {
      return timed.pulse || timed.lacks_body ||
             (book_.missing_settings() && changes_settings(timed.command));
    };
    if (std::ranges::any_of(state_.timing->timed, is_in_the_way)) return false;
  }
  if (!book_.missing_settings()) return true;
  // Only the settings name the sources of a makeup that this ingest has missed.
  if (order.command.kind == Command::Kind::kStartRun && state_.timing->makeup > instrument_.makeup)
    return false;
  // Pulses that wait for the settings have not been held against the run's preset yet.
  return !needs_settings(order.command) && order.command.kind != Command::Kind::kRestartTiming &&
         state_.timing->forming.end >= state_.closed;
}

bool OrderDesk::needs_present(const WriterTask& order) const {
  const Command& command = order.command;
  return !order.join && !command.wants_ticket && !command.only_recalls &&
         goes_by_present(command, state_) && !earlier_answer(command);
}

CommandReply OrderDesk::obey(const WriterTask& order) {
  if (order.join) {
    uint64_t& joins = state_.timing->joins[order.join->source];
    joins = std::max(joins, order.join->number);
    book_.write_order({}, {});
    return {
        .at = state_.timing->forming.begin, .era = state_.era, .era_age_ns = book_.era_age_ns()};
  }

  if (order.described) {
    state_.sensors.described = std::max(state_.sensors.described, *order.described);
    book_.write_order({}, {});
    return {};
  }

  if (order.retires) {
    if (order.makeup >= state_.makeup) book_.dismiss("the source has been retired");
    book_.write_order({}, {});
    return {};
  }

  if (order.restart) {
    // The timing stream may have a join that this one has not.
    state_.joined = state_.joined || (state_.era < *order.restart && state_.session.ended.empty());
    book_.follow_restart(*order.restart);
    return {.era = state_.era};
  }
  return answer(order.command);
}

CommandReply OrderDesk::answer(const Command& command) {
  CommandReply reply;
  Record record;
  Bytes given;
  if (command.wants_ticket) {
    reply = give_ticket(command);
  } else if (std::optional<CommandReply> known = earlier_answer(command)) {
    reply = std::move(*known);
  } else if (command.ticket && *command.ticket < state_.answers_from) {
    reply.error = kForgottenCommand;
  } else if (command.only_recalls) {
    reply.error = kUnknownCommand;
  } else {
    reply = carry_out(command, record);
    reply.id = command.id;
    reply.era = state_.era;
    state_.answers.push_back({reply, book_.next()});
    if (timeline_ != nullptr && find_timed(command.id, *state_.timing) != nullptr) {
      if (changes_settings(command)) given = set_apart(state_.timing->timed.back(), book_.next());
    } else if (timeline_ != nullptr && reply.error.empty() &&
               (!reply.awaits_pulse || command.lasting)) {
      // A stop that repeats a waiting one has no effect, and is noted only to keep its answer.
      given = add_to_history(command, reply, book_.label_ns());
    }
  }
  reply.id = command.id;
  book_.write_order(std::move(record), std::move(given));
  settle();
  if (timeline_ != nullptr) reply.settings_at = state_.timing->settings_at;
  if (command.kind == Command::Kind::kStartRun && reply.run != kNoRun)
    reply.sources = ordered_sources();
  return reply;
}

/// Neither this ingest nor the giver of an order need have been replaced since they changed.
std::vector<std::string> OrderDesk::ordered_sources() const {
  const std::optional<Settings>& settings = timeline_->settings();
  const Parts parts = settings ? ordered_revision(*settings, *state_.timing).parts : Parts();
  const uint32_t makeup = settings ? makeup_of(parts) : state_.timing->makeup;
  if (makeup == 0) return {};
  if (makeup <= instrument_.makeup) return source_names(instrument_.under(makeup));
  return source_names(with_makeups(instrument_, makeups_in(parts)));
}

CommandReply OrderDesk::give_ticket(const Command& command) {
  CommandReply reply{.era = state_.era, .ticket = book_.next()};
  // Anyone who may watch can cause these entries, as often as they like.
  for (Answer& earlier : state_.answers) ++earlier.tickets_since;
  if (command.kind == Command::Kind::kAskForHolder) {
    const SessionState& life = state_.session;
    if (life.id != 0 && life.ended.empty()) reply.holder = SourceHolder{life.id, life.plays};
    if (reply.holder && state_.joined) reply.holder->awaited_from = state_.closed;
    reply.at = state_.told_end();
    if (state_.timing) reply.no_start = check_start(command.at, *state_.timing).value_or("");
  }
  if (timeline_ == nullptr) return reply;
  reply.last_order = state_.timing->last_order;
  if (!command.from_file) return reply;
  reply.revision = ordered_revision(*timeline_->settings(), *state_.timing);
  reply.at = end_of_stopped_runs(state_);
  return reply;
}

Bytes OrderDesk::add_to_history(const Command& command, const CommandReply& reply,
                                int64_t given_ns) {
  GivenOrder given = summarise_order(command, reply, given_ns);
  given.entry = book_.next();
  given.previous = std::exchange(state_.timing->last_order, given.entry);
  if (command.lasting) {
    given.page = kept_.keep(reply, given.entry);
    state_.timing->last_page = given.entry;
  }
  return encode(given);
}

size_t OrderDesk::unsaved_table_bytes(const Command& command) const {
  if (command.parts.empty() || command.wants_ticket || earlier_answer(command)) return 0;
  return tables_.unsaved_bytes(command, timeline_->settings()->revision);
}

void OrderDesk::save_some_tables(const Command& command) {
  tables_.save_some(command, timeline_->settings()->revision);
}

std::optional<CommandReply> OrderDesk::earlier_answer(const Command& command) const {
  if (auto known = recent_answer(state_, command.id)) return known;
  if (const TimedOrder* timed = state_.timing ? find_timed(command.id, *state_.timing) : nullptr)
    return timed->foreseen;
  return command.lasting ? kept_.find(command.id) : std::nullopt;
}

CommandReply OrderDesk::carry_out(const Command& command, Record& record) {
  if (command.kind == Command::Kind::kCloseSource) {
    book_.dismiss(fmt::format("{} ordered this source closed", command.by));
    state_.closed_by = command.by;
    if (state_.timing) give_up_timed_stops(state_.closed, *state_.timing);
    return {.at = state_.closed};
  }
  if (command.kind == Command::Kind::kSuspendSource) return suspend(command);
  if (command.kind == Command::Kind::kNote) {
    if (command.settings) restate_settings(command);
    // That backfill has failed, so the same order must have an effect again.
    if (command.backfill && state_.timing)
      state_.timing->run_partial_histograms.push_back(command.histogram.id);
    return {.at = command.at.value_or(state_.closed), .run = command.run};
  }
  if (command.kind == Command::Kind::kRestartTiming) return restart_timing(command.by, record);
  if (command.if_ran_until &&
      command.if_ran_until != in_era(state_.era, end_of_stopped_runs(state_))) {
    return {
        .error =
            "a run has just ended, and may wait for a source that would be retired; reload again"};
  }
  Command saved =
      command.parts.empty() ? command : tables_.finish(command, timeline_->settings()->revision);
  if (auto cause = keep_to_own_runs(saved, instrument_.pulse_hz, state_.closed, *state_.timing))
    return {.error = std::move(*cause)};
  if (is_timed(saved, state_)) return save_timed(std::move(saved), record);
  const bool is_behind_timed =
      saved.kind == Command::Kind::kStartRun && saved.at && !state_.timing->timed.empty();
  return (is_behind_timed ? start_behind_timed : plan)(
      instrument_, timeline_->settings(), state_.closed, std::move(saved), *state_.timing, record);
}

/// Once timing has left, whoever stops a run again, or has closed timing, gives the wait up.
CommandReply OrderDesk::save_timed(Command command, Record& record) {
  TimingState& timing = *state_.timing;
  const int64_t now_ns = utc_ns_();
  const bool has_left = !state_.session.ended.empty();
  const auto is_stop = [](const Command& one) { return one.kind == Command::Kind::kStopRun; };
  const bool stops_again =
      command.stops_all && std::ranges::any_of(timing.timed, is_stop, &TimedOrder::command);
  const TimedOrder* const repeated = repeated_stop(command, timing);
  const bool gives_up = has_left && is_stop(command) &&
                        (repeated != nullptr || stops_again || !state_.closed_by.empty());
  CommandReply reply =
      repeated != nullptr
          ? repeated->foreseen
          : accept_timed(instrument_, timeline_->settings(), state_.closed,
                         {.command = std::move(command),
                          .time_ns = time_after(now_ns, *state_.session.pulse_clock_lead_ns),
                          .given_ns = now_ns},
                         timing, record);
  if (!gives_up || !reply.error.empty()) return reply;
  give_up_timed_stops(state_.closed, timing);
  return {.at = state_.closed, .run = reply.run};
}

bool OrderDesk::can_settle() const {
  if (!state_.timing || state_.timing->timed.empty()) return false;
  const TimedOrder& first = state_.timing->timed.front();
  return first.pulse == state_.timing->forming.end && !first.lacks_body &&
         !(book_.missing_settings() && changes_settings(first.command));
}

void OrderDesk::settle() {
  while (can_settle()) {
    TimingState& timing = *state_.timing;
    const TimedOrder order = std::move(timing.timed.front());
    timing.timed.erase(timing.timed.begin());
    Record record;
    CommandReply reply = carry_out_timed(instrument_, timeline_->settings(), order, timing, record);
    note_settled(order, std::move(reply), std::move(record));
  }
}

void OrderDesk::note_settled(const TimedOrder& order, CommandReply reply, Record record) {
  const Command& command = order.command;
  if (command.id == 0) return book_.write_order(std::move(record), {});
  reply.id = command.id;
  reply.era = state_.era;
  const auto earlier = std::ranges::find(state_.answers, command.id,
                                         [](const Answer& answer) { return answer.reply.id; });
  if (earlier != state_.answers.end()) earlier->reply = reply;
  if (reply.error.empty())
    return book_.write_order(std::move(record), add_to_history(command, reply, order.given_ns));
  // Its giver may have been told that it is saved.
  const Command note{.kind = Command::Kind::kNote,
                     .by = command.by,
                     .name = reply.error,
                     .noted = "abandon_order"};
  reply.at = state_.timing->forming.end;
  book_.write_order(std::move(record), add_to_history(note, reply, order.given_ns));
}

std::optional<Offset> OrderDesk::missing_order() const {
  if (!state_.timing) return std::nullopt;
  const auto found = std::ranges::find(state_.timing->timed, true, &TimedOrder::lacks_body);
  return found == state_.timing->timed.end() ? std::nullopt : found->body_at;
}

void OrderDesk::restore_order(Offset at, const Bytes& body) {
  std::vector<TimedOrder>& timed = state_.timing->timed;
  const auto order = std::ranges::find(timed, at, &TimedOrder::body_at);
  if (auto command = decode<Command>(body); command && command->id == order->command.id) {
    order->command = std::move(*command);
    order->lacks_body = false;
    return;
  }
  const TimedOrder lost = std::move(*order);
  timed.erase(order);
  note_settled(lost, refuse("the entry that held this change of settings is lost"), {});
}

CommandReply OrderDesk::suspend(const Command& command) {
  if (command.if_version != state_.told_end().value || command.at <= state_.closed)
    return {.error = "the source is not silent"};
  if (!state_.waiting.empty()) return {.error = "its readings are still being placed"};
  book_.suspend();
  state_.sensors.unnoted.push_back({command.id, command.by, state_.closed, book_.next()});
  state_.closed_by = command.by;
  return {.at = state_.closed};
}

void OrderDesk::restate_settings(const Command& write_off) {
  state_.timing->restate = true;
  if (book_.missing_settings() != Offset{write_off.if_version.value_or(0)}) return;
  Settings shown = write_off.settings.value();
  if (shown.version != state_.timing->settings_version) go_back_to(shown, *state_.timing);
  timeline_->set_settings(std::move(shown));
}

/// The rest of the era becomes a stretch that timing skipped. The entry then begins the next.
CommandReply OrderDesk::restart_timing(const std::string& by, Record& record) {
  if (state_.era >= kLastEra) {
    return {.error = fmt::format("an instrument's timing can be restarted {} times", kLastEra)};
  }
  place_all_timed(state_.closed, *state_.timing);
  settle();
  book_.dismiss(fmt::format("{} restarted timing", by));
  end_plans(instrument_.pulse_hz, state_.closed, by, *state_.timing, record);
  return {.at = std::exchange(state_.closed, kPulseLimit)};
}

}  // namespace halvard::ingest
