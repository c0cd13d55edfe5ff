#include "pipeline/tree/node.hpp"

#include "model/instrument/names.hpp"
#include "pipeline/tree/fold_service.hpp"
#include "pipeline/tree/sum.hpp"

namespace halvard::tree {
namespace {

class WorkerSumService : public ParentService {
 public:
  WorkerSumService(Context& context, WorkerGroup& worker_group, const Replayer& replayer,
                   Link& parent, const SumRequest& request)
      : answer_(context.env, parent,
                [&worker_group, &replayer] {
                  return worker_group.is_silent() || replayer.is_stalled();
                }),
        collector_(context.env, request.set.shares.size(),
                   [this](const std::optional<SumReply>& sum) { answer_.finish(sum); }) {
    for (const Share share : request.set.shares) {
      worker::SumTask task{.request = request};
      task.request.set.shares = {share};
      tickets_.push_back(worker_group.submit(
          {.task = std::move(task),
           .home = home_worker(context.instrument, request.set.source, request.set.count, share),
           .done = [this](worker::Result result) {
             collector_.add({std::move(result.counts), result.gone});
           }}));
    }
  }

 private:
  SumAnswer answer_;
  SumCollector collector_;
  std::vector<WorkerGroup::Ticket> tickets_;
};

}  // namespace

Node::Node(Env& env, const Instrument& instrument, const log::Roster& roster, uint32_t index,
           size_t part_bytes, size_t least_nodes_to_follow)
    : context_(env, instrument, roster),
      index_(index),
      neighbours_(env, instrument, least_nodes_to_follow),
      follower_(context_, neighbours_),
      replayer_(context_),
      worker_group_(env, replayer_, instrument.stand_in, [this] { services_.end_all(); }),
      streams_(context_, neighbours_, worker_group_, replayer_),
      services_(
          instrument,
          [this, last_sum = std::make_shared<LastSum>()](
              Link& parent, const Subscribe& subscription, std::function<void()> end) {
            return std::make_unique<FoldService>(context_.env, streams_, parent, subscription,
                                                 std::move(end), last_sum);
          },
          [this](Link& parent, const SumRequest& request) {
            return std::make_unique<WorkerSumService>(context_, worker_group_, replayer_, parent,
                                                      request);
          }),
      new_links_(env, [this](std::unique_ptr<Link> link, const Message& first) {
        admit(std::move(link), first);
      }) {
  context_.part_bytes = part_bytes;
  context_.coming_tables.set_on_section(
      [this](const TableSection& section, const Bytes& bytes, bool whole) {
        worker_group_.send_ahead(section, bytes, whole, context_.coming_tables.values());
      });
}

void Node::admit(std::unique_ptr<Link> link, const Message& first) {
  const bool is_taken = dispatch(
      first, [&](worker::Hello hello) { worker_group_.enlist(hello.index, std::move(link)); },
      [&](const supply::Follow& request) { follower_.admit(std::move(link), request); });
  if (!is_taken && !draining_ && !worker_group_.empty()) services_.admit(std::move(link), first);
}

void Node::set_draining(bool draining) {
  draining_ = draining;
  if (draining) services_.end_all();
}

Report Node::report() const {
  Report report{node_name(index_), draining_ ? "draining" : "running"};
  services_.add_to(report);
  follower_.add_to(report);
  worker_group_.add_to(report);
  replayer_.add_to(report);
  return report;
}

}  // namespace halvard::tree
