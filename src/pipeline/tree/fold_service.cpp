#include "pipeline/tree/fold_service.hpp"

#include "runtime/durations.hpp"

namespace halvard::tree {

FoldService::FoldService(Env& env, FoldStreams& streams, Link& parent,
                         const Subscribe& subscription, std::function<void()> end,
                         std::shared_ptr<LastSum> last_sum)
    : env_(env),
      streams_(streams),
      parent_(parent),
      set_(subscription.set),
      outbox_(env, parent, subscription, kNodeHold, std::move(end), std::move(last_sum)) {
  parent.gather_sends();
  parent.on_drained = [this] { choose_stream(); };
  choose_stream();
}

FoldService::~FoldService() {
  if (stream_) stream_->unsubscribe(*this);
}

void FoldService::skip(const Skip& skip) {
  outbox_.skip_to(skip.pulse);
  // A window that is no longer wanted is one that the log has, too.
  if (stream_) stream_->hurry(skip.overdue ? skip.pulse + 1 : skip.pulse);
  // A node that was away finds many of these waiting, and only the last matters.
  choose_stream_soon();
}

void FoldService::take(const Delta& delta, Instant available_at) {
  const Pulse before = outbox_.next();
  outbox_.add(delta, available_at);
  if (outbox_.next() > before && streams_.find(set_, outbox_.next()) != stream_) {
    choose_stream_soon();
  }
}

void FoldService::on_part() {
  outbox_.say_working();
}

void FoldService::choose_stream_soon() {
  if (!choosing_.waiting()) choosing_ = env_.after({}, [this] { choose_stream(); });
}

void FoldService::choose_stream() {
  if (!has_room()) return;
  const Pulse next = outbox_.next();
  std::shared_ptr<FoldStream> chosen = streams_.find(set_, next);
  if (!chosen) {
    chosen = stream_ && !stream_->is_far_behind(next) ? stream_ : streams_.start(set_, next);
  }
  if (chosen == stream_) return stream_->pump();
  if (stream_) stream_->unsubscribe(*this);
  stream_ = chosen;
  chosen->subscribe(*this);
}

}  // namespace halvard::tree
