#include "ops/supervisor/edit_sender.hpp"

#include <spdlog/spdlog.h>

#include "base/error.hpp"
#include "cluster/access/host_record.hpp"
#include "cluster/access/pending_edits.hpp"
#include "model/instrument/reach.hpp"
#include "model/instrument/revision.hpp"
#include "ops/supervisor/guessing.hpp"
#include "pipeline/ingest/timeline/timeline.hpp"

namespace halvard::cluster {
namespace {

/// How long a reload waits to hear whether a file that was not edited here is still in force.
constexpr Duration kComparisonWait = 2s;
/// Between looks at whether another host has reloaded the same file.
constexpr Duration kComparisonPause = 5s;

bool is_edited(const Edit& edit) {
  return !edit.unapplied().empty();
}

/// The sources that the instrument lacks once the command has changed `parts`.
std::vector<std::string> absent_after(const Instrument* own, Parts parts, const Command& command) {
  if (own == nullptr || std::ranges::count(command.edited, kMakeupPart) == 0) return {};
  refile(parts, {kMakeupPart}, command.parts);
  record_makeup(parts);
  std::vector<std::string> names;
  try {
    const Instrument remade = with_makeups(*own, makeups_in(parts));
    for (const SourceSpec& source : remade.sources) {
      if (source.absent) names.push_back(source.name);
    }
  } catch (const Error&) {
    // Ingest refuses it for the same cause.
    return {};
  }
  return names;
}

std::vector<std::string> far_banks_after(const Instrument* own, Revision before, const Edit& edit,
                                         const Command& command) try {
  if (own == nullptr) return {};
  TableValues filed;
  collect_values(edit.unlike_first, filed);
  fill_tables(before.parts, filed);
  Settings after{.revision = before};
  if (ingest::change_settings(after, command)) return {};
  fill_tables(after.revision.parts, filed);
  return banks_that_come_to_wrap(*own, before.parts, after.revision.parts);
} catch (const Error&) {
  // Ingest refuses it for the same cause.
  return {};
}

}  // namespace

void EditSender::start(const Cluster& cluster, std::vector<Edit> edits, bool fresh) {
  std::erase_if(edits,
                [](const Edit& edit) { return edit.unlike_first.empty() && !is_edited(edit); });
  std::set<std::string> pending;
  if (!fresh) pending = pending_edits(cluster.run_directory());
  if (std::ranges::any_of(edits, is_edited)) {
    const HostRecords others = without_guesses(ask_other_hosts(cluster));
    for (const auto& [host, record] : others)
      pending.insert(record.pending_edits.begin(), record.pending_edits.end());
    for (const Edit& edit : edits) {
      if (fresh && others.empty()) pending.insert(edit.instrument);
    }
  }
  begin(cluster, std::move(edits), pending);
}

void EditSender::reload(const Cluster& cluster, std::vector<Edit> edits, std::optional<Pulse> at) {
  reloaded_ = true;
  at_ = at;
  begin(cluster, std::move(edits), pending_edits(cluster.run_directory()), true);
}

void EditSender::begin(const Cluster& cluster, std::vector<Edit> edits,
                       const std::set<std::string>& pending, bool orders_all) {
  data_ = cluster.data;
  run_ = cluster.run_directory();
  sendings_.clear();
  pending_.clear();
  for (Edit& edit : edits) {
    auto client = make_command_client(env_, cluster.facility.addresses("ingest", edit.instrument));
    if (is_edited(edit) && pending.contains(edit.instrument)) pending_.insert(edit.instrument);
    const bool ordered = pending_.contains(edit.instrument) || (orders_all && is_edited(edit));
    const Instant until = ordered ? Instant::max() : env_.now() + kComparisonWait;
    ask(sendings_.emplace_back(Sending{std::move(edit), std::move(client), ordered, until}));
  }
  note_pending();
}

void EditSender::note_pending() const try {
  note_pending_edits(run_, pending_);
} catch (const Error& error) {
  spdlog::error("a run may start before the file's edit is in force: {}", error.what());
}

void EditSender::ask(Sending& sending) {
  sending.step = sending.client->send(
      {.kind = Command::Kind::kSetDescription, .wants_ticket = true, .from_file = true},
      [this, &sending](const CommandReply& reply) { compare(sending, reply); });
}

void EditSender::compare(Sending& sending, const CommandReply& reply) {
  if (reply.in_doubt) {
    if (sending.orders)
      spdlog::info("the description of {} waits: {}", sending.edit.instrument, reply.error);
    return ask(sending);
  }
  if (!reply.revision)
    return settle(sending, reply.error.empty() ? "ingest is older" : reply.error);
  learner_.compare({{sending.edit.instrument, makeup_of(reply.revision->parts)}});
  const auto [edited, outdated] = compare_with_reloads(sending.edit, *reply.revision);
  if (!outdated.empty()) {
    return settle(sending, fmt::format("a newer file has changed {}. Copy that file to this host "
                                       "and run `halvard reload` here, before any other edit",
                                       fmt::join(outdated, ", ")));
  }
  if (edited.empty()) return settle(sending, "");
  if (!sending.refusal.empty()) return settle(sending, sending.refusal);
  if (!sending.orders) {
    return settle(sending, fmt::format("its edit of {} waits for `halvard reload` on this host",
                                       fmt::join(edited, ", ")));
  }
  Command command{.kind = Command::Kind::kSetDescription,
                  .id = env_.random() | 1,
                  .by = "reload",
                  .at = at_,
                  .if_version = filed_version(*reply.revision),
                  .ticket = reply.ticket,
                  .from_file = true,
                  .edited = edited};
  refile(command.parts, edited, sending.edit.unlike_first);
  const Instrument* const own = learner_.find(sending.edit.instrument);
  command.far_banks = far_banks_after(own, *reply.revision, sending.edit, command);
  std::vector<std::string> retiring = absent_after(own, reply.revision->parts, command);
  if (!retiring.empty()) command.if_ran_until = in_era(reply.era, reply.at);
  order_unless_awaited(sending, command, reply, std::move(retiring));
}

void EditSender::order_unless_awaited(Sending& sending, const Command& command,
                                      const CommandReply& runs, std::vector<std::string> retiring) {
  if (retiring.empty()) return order(sending, command);
  const std::string source = std::move(retiring.back());
  retiring.pop_back();
  const auto judge = [=, this, &sending](const CommandReply& reply) {
    if (reply.in_doubt) return ask(sending);
    if (!reply.holder || reply.era != runs.era ||
        reply.holder->awaited_from.value_or(runs.at) >= runs.at) {
      return order_unless_awaited(sending, command, runs, retiring);
    }
    sending.refusal = fmt::format(
        "a stopped run still waits for '{0}', which would be retired. Let it send the rest, or "
        "give that up with `halvard source close {1} {0}`, and reload again",
        source, sending.edit.instrument);
    ask(sending);
  };
  sending.step = sending.client->send(
      {.kind = Command::Kind::kAskForHolder, .name = source, .wants_ticket = true}, judge);
}

void EditSender::order(Sending& sending, const Command& command) {
  sending.step = sending.client->send(command, [this, &sending, command](CommandReply reply) {
    if (reply.in_doubt) return order(sending, command);
    if (reply.error.empty()) {
      sending.holds_from = reply.at;
      if (std::ranges::count(command.edited, kMakeupPart) > 0)
        learner_.ask(sending.edit.instrument);
      return settle(sending, "");
    }
    // Another host may have ordered the same just now.
    sending.refusal = std::move(reply.error);
    ask(sending);
  });
}

void EditSender::settle(Sending& sending, std::string problem) {
  sending.orders = false;
  if (pending_.erase(sending.edit.instrument) > 0) note_pending();
  sending.awaited_until = Instant::min();
  sending.edit.unlike_first = without_values(std::move(sending.edit.unlike_first));
  sending.problem = std::move(problem);
  if (!sending.problem.empty()) {
    sending.step = env_.after(kComparisonPause, [this, &sending] { ask(sending); });
    return;
  }
  try {
    if (is_edited(sending.edit)) note_applied(data_, sending.edit.instrument, sending.edit.filed);
  } catch (const Error& error) {
    // The next start compares it again.
    spdlog::warn("{}", error.what());
  }
}

size_t EditSender::left() const {
  return std::ranges::count_if(
      sendings_, [this](const Sending& one) { return env_.now() < one.awaited_until; });
}

void EditSender::add_to(Report& report) const {
  Report part{.name = kReportName, .state = ""};
  for (const Sending& sending : sendings_) {
    const std::string& name = sending.edit.instrument;
    if (sending.holds_from) {
      part.state += fmt::format("{}: the file's description holds from pulse {}\n", name,
                                *sending.holds_from);
    }
    if (sending.problem.empty()) continue;
    (reloaded_ ? report : part)
        .problems.push_back(fmt::format("The file's description of {} is not in force: {}.", name,
                                        sending.problem));
  }
  if (!part.state.empty() || !part.problems.empty()) report.parts.push_back(std::move(part));
}

}  // namespace halvard::cluster
