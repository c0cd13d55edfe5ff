#include "pipeline/tree/merger.hpp"

#include "model/instrument/names.hpp"
#include "pipeline/tree/gatherer.hpp"
#include "pipeline/tree/outbox.hpp"
#include "pipeline/tree/sum.hpp"

namespace halvard::tree {
namespace {

class MergeService : public ParentService {
 public:
  MergeService(Context& context, PeerGroup& peers, Link& parent, const Subscribe& subscription,
               std::function<void()> end)
      : outbox_(context.env, parent, subscription, kMergerHold, std::move(end)),
        gatherer_(context, subscription, peers, std::bind_front(&MergeService::take, this),
                  [this] { outbox_.say_working(); }) {
    parent.on_drained = [this] { gatherer_.set_paused(outbox_.congested()); };
  }

  void skip(const Skip& skip) override {
    outbox_.skip_to(skip.pulse);
    gatherer_.skip_to(skip.pulse);
  }
  void add_to(Report& report) const override { gatherer_.add_to(report); }

 private:
  void take(Delta delta) {
    const Instant available_at = gatherer_.available_at(delta.end);
    outbox_.add(std::move(delta), available_at);
    gatherer_.set_paused(outbox_.congested());
  }

  Outbox outbox_;
  Gatherer gatherer_;
};

class SumService : public ParentService {
 public:
  SumService(Context& context, Link& parent, const SumRequest& request)
      : answer_(context.env, parent),
        query_(context.env, context.instrument, {request}, Level::kNodes,
               [this](const std::optional<SumReply>& sum) { answer_.finish(sum); }) {}

 private:
  SumAnswer answer_;
  SumQuery query_;
};

}  // namespace

Merger::Merger(Env& env, const Instrument& instrument, const log::Roster& roster, uint32_t index)
    : context_(env, instrument, roster),
      index_(index),
      peers_(Level::kNodes),
      services_(
          instrument,
          [this](Link& parent, const Subscribe& subscription, std::function<void()> end) {
            return std::make_unique<MergeService>(context_, peers_, parent, subscription,
                                                  std::move(end));
          },
          [this](Link& parent, const SumRequest& request) {
            return std::make_unique<SumService>(context_, parent, request);
          }),
      new_links_(env, [this](std::unique_ptr<Link> link, const Message& first) {
        services_.admit(std::move(link), first);
      }) {}

Report Merger::report() const {
  Report report{process_name("merger", index_)};
  services_.add_to(report);
  return report;
}

}  // namespace halvard::tree
