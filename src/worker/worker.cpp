#include "worker/worker.hpp"

#include "instrument/names.hpp"
#include "tree/plan.hpp"

namespace halvard::worker {
namespace {

constexpr Duration kReportInterval = 1s;

bool is_one_share(const Instrument& instrument, const ShareSet& set) {
  return tree::is_valid(instrument, set) && set.shares.size() == 1;
}

}  // namespace

Worker::Worker(Env& env, const Instrument& instrument, const log::Roster& roster, uint32_t index)
    : index_(index), workshop_(env, instrument, roster), holdings_(workshop_, index) {
  connect();
}

void Worker::connect() {
  const Instrument& instrument = workshop_.instrument;
  const ProcessCounts& counts = instrument.processes;
  node_ = workshop_.env.dial(
      address_in(instrument.name, node_name(node_of_worker(index_, counts.workers, counts.nodes))));
  node_->on_message = [this](const Message& message) { receive(message); };
  node_->on_close = [this](const std::string& /*reason*/) { reconnect(); };
  node_->send(Hello{index_});
  node_->send(report());
}

void Worker::reconnect() {
  sums_.clear();
  working_.cancel();
  node_.reset();
  retry_delay_ = std::clamp<Duration>(2 * retry_delay_, 10ms, 500ms);
  retry_ = workshop_.env.after(retry_delay_, [this] { connect(); });
}

void Worker::receive(const Message& message) {
  bool valid = true;
  const bool understood = dispatch(
      message, [&](Task task) { valid = fold(std::move(task)); },
      [&](UseSettings use) { settings_ = std::move(use.settings); },
      [&](const SumTask& task) { valid = sum(task); },
      [&](CancelSum cancel) { sums_.erase(cancel.id); },
      [&](tree::Working probe) { node_->send(probe); });
  if (!understood || !valid) reconnect();
}

bool Worker::fold(Task task) {
  if (!is_one_share(workshop_.instrument, task.share)) return false;
  std::optional<Counts> delta = workshop_.fold(task.share.source, settings_, task.blocks);
  if (!delta) return false;
  node_->send(Result{task.id, *delta});
  retry_delay_ = {};
  events_ += delta->tallies.saved;
  for (const HistogramCounts& histogram : delta->histograms) delta_bytes_ += histogram.bins.size();
  holdings_.add(std::move(task), std::move(*delta));
  if (const Instant now = workshop_.env.now(); now - reported_at_ >= kReportInterval) {
    reported_at_ = now;
    node_->send(report());
  }
  return true;
}

bool Worker::sum(const SumTask& task) {
  const tree::SumRequest& request = task.request;
  if (!is_one_share(workshop_.instrument, request.set)) return false;
  if (std::optional<Counts> totals = holdings_.find(request)) {
    node_->send(Result{task.id, std::move(*totals)});
    return true;
  }
  sums_[task.id] =
      std::make_unique<Rebuild>(workshop_, request, Stretch{request.begin, request.begin},
                                [this, id = task.id](const Totals& totals) {
                                  node_->send(Result{id, totals.to_counts()});
                                  sums_.erase(id);
                                });
  if (!working_.waiting()) say_working();
  return true;
}

void Worker::say_working() {
  if (sums_.empty()) return;
  node_->send(tree::Working{});
  working_ = workshop_.env.after(tree::Working::kInterval, [this] { say_working(); });
}

Report Worker::report() const {
  Report report{worker_name(index_)};
  report.metrics["folded_events_total"] = static_cast<double>(events_);
  report.metrics["delta_bytes_total"] = static_cast<double>(delta_bytes_);
  holdings_.add_to(report);
  return report;
}

}  // namespace halvard::worker
