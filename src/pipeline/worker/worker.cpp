#include "pipeline/worker/worker.hpp"

#include "base/check.hpp"
#include "base/planted.hpp"
#include "model/instrument/names.hpp"
#include "model/instrument/revision.hpp"
#include "model/shares/tree_plan.hpp"
#include "runtime/back_off.hpp"
#include "runtime/durations.hpp"

namespace halvard::worker {

Worker::Worker(Env& env, const Instrument& instrument, const log::Roster& roster, uint32_t index)
    : index_(index), worker_context_(env, instrument, roster), holdings_(worker_context_, index) {
  connect();
}

void Worker::connect() {
  const Instrument& instrument = worker_context_.instrument;
  const ProcessCounts& counts = instrument.processes;
  worker_context_.node = worker_context_.env.dial(
      address_in(instrument.name, node_name(node_of_worker(index_, counts.workers, counts.nodes))));
  worker_context_.node->gather_sends();
  worker_context_.node->on_message = [this](const Message& message) { receive(message); };
  worker_context_.node->on_close = [this](const std::string& /*reason*/) { reconnect(); };
  worker_context_.node->send(Hello{index_});
  worker_context_.node->send(report());
  for (const auto& [id, rebuild] : worker_context_.replays) rebuild->ask();
}

void Worker::reconnect() {
  sums_.clear();
  working_.cancel();
  worker_context_.node.reset();
  retry_ = worker_context_.env.after(doubled(tree::kLeastWait, redials_++, tree::kRedialInterval),
                                     [this] { connect(); });
}

void Worker::receive(const Message& message) {
  bool valid = true;
  const bool understood = dispatch(
      message, [&](Task task) { valid = fold(std::move(task)); },
      [&](UseSettings use) {
        settings_ = keep_values(settings_, std::move(use.settings));
        fill_tables(settings_.revision.parts, coming_tables_.values());
      },
      [&](const ComingSection& coming) { coming_tables_.add(coming.section, coming.bytes); },
      [&](const SumTask& task) { valid = sum(task); },
      [&](CancelSum cancel) { sums_.erase(cancel.id); },
      [&](ReplayTask task) { valid = replay(std::move(task)); },
      [&](EndReplay end) {
        const auto found = worker_context_.replays.find(end.id);
        if (found != worker_context_.replays.end()) found->second->give_up();
      });
  if (!understood || !valid) reconnect();
}

bool Worker::fold(Task task) {
  if (!tree::is_one_share(worker_context_.instrument, task.share)) return false;
  if (task.id == 0) {
    holdings_.add(std::move(task), {});
    return true;
  }
  auto blocks = unwrap_events(worker_context_.env.shelf(), task.events);
  if (!blocks && planted(Bug::kLostEventsTakenForNone)) blocks.emplace();
  if (!blocks) {
    worker_context_.node->send(Result{.id = task.id, .gone = true});
    return true;
  }
  std::optional<Counts> delta = add_part(
      std::exchange(task.earlier, {}), worker_context_.fold(task.share.source, settings_, *blocks));
  if (!delta) return false;
  worker_context_.node->send(Result{task.id, *delta});
  redials_ = 0;
  if (task.more) return true;
  events_ += delta->tallies.saved;
  for (const HistogramCounts& histogram : delta->histograms) delta_bytes_ += histogram.bins.size();
  holdings_.add(std::move(task), std::move(*delta));
  if (const Instant now = worker_context_.env.now(); now - reported_at_ >= tree::kLongestWait) {
    reported_at_ = now;
    worker_context_.node->send(report());
  }
  return true;
}

bool Worker::sum(const SumTask& task) {
  const tree::SumRequest& request = task.request;
  if (!tree::is_one_share(worker_context_.instrument, request.set)) return false;
  Kept kept = holdings_.find(request).value_or(Kept{.end = request.begin});
  if (kept.gaps.empty() && kept.end >= request.end) {
    worker_context_.node->send(Result{task.id, std::move(kept.totals)});
    return true;
  }
  sums_.erase(task.id);
  Sum& sum = sums_[task.id];
  sum.known = {.begin = request.begin, .end = kept.end, .gaps = std::move(kept.gaps)};
  HALVARD_CHECK(sum.known.totals.add(kept.totals));
  sum.known.skip_to(request.end);
  sum.rebuild.emplace(worker_context_, request, sum.known, [this, &sum, id = task.id](bool whole) {
    worker_context_.node->send(Result{id, sum.known.totals.to_counts(), !whole});
    sums_.erase(id);
  });
  if (!working_.waiting()) say_working();
  return true;
}

bool Worker::replay(ReplayTask task) {
  const auto found = worker_context_.replays.find(task.id);
  if (found == worker_context_.replays.end()) return true;
  const Replayed answer{task.id};
  if (!found->second->take(std::move(task))) return false;
  worker_context_.node->send(answer);
  return true;
}

void Worker::say_working() {
  if (sums_.empty()) return;
  worker_context_.node->send(tree::Working{});
  working_ = worker_context_.env.after(tree::kLongestWait, [this] { say_working(); });
}

Report Worker::report() const {
  Report report{worker_name(index_)};
  report.metrics["folded_events_total"] = static_cast<double>(events_);
  report.metrics["delta_bytes_total"] = static_cast<double>(delta_bytes_);
  holdings_.add_to(report);
  return report;
}

}  // namespace halvard::worker
