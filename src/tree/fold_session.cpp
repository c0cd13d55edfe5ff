#include "tree/fold_session.hpp"

#include "tree/deadlines.hpp"

namespace halvard::tree {

FoldSession::FoldSession(Context& context, Crew& crew, Pace& pace, Brake& brake, Link& parent,
                         const Subscribe& subscription, std::function<void()> end)
    : context_(context),
      crew_(crew),
      pace_(pace),
      brake_(brake),
      subscription_(subscription),
      outbox_(context.env, parent, subscription, kNodeHold, std::move(end), [this] { pump(); }) {
  start();
}

FoldSession::~FoldSession() {
  if (assembler_ && !has_read_) brake_.note_waste(context_.env.now());
}

void FoldSession::start() {
  if (const Duration wait = brake_.until() - context_.env.now(); wait > Duration{}) {
    starting_ = context_.env.after(wait, [this] { start(); });
    return;
  }
  assembler_.emplace(context_, subscription_.set, Frontier(subscription_).lowest(),
                     [this] { pump(); });
}

void FoldSession::pump() {
  while (unstarted_ < kMaxUnstarted && unfinished_bytes_ < kMaxUnfinishedBytes &&
         unfinished_.size() + outbox_.held_windows() < kMaxUnfinished && !outbox_.congested()) {
    std::optional<WindowInput> input = assembler_ ? assembler_->take() : std::nullopt;
    if (!input) return;
    has_read_ = true;
    hand_out(std::move(*input));
  }
}

void FoldSession::hand_out(WindowInput input) {
  const Window& window = input.window;
  const ShareSet& set = subscription_.set;
  const Stamps stamps{.ingested_ns = input.ingested_ns, .read_ns = context_.env.wall_ns()};
  Unfinished& work =
      unfinished_[window.begin] = {.bytes = input.bytes, .available_at = context_.env.now()};
  unfinished_bytes_ += input.bytes;
  ++unstarted_;
  for (size_t i = 0; i < set.shares.size(); ++i) {
    if (subscription_.frontier[i] > window.begin) continue;
    const Share share = set.shares[i];
    work.tickets[share] = crew_.submit(
        {.task = worker::Task{0, set.with({share}), window.begin, window.end, window.run,
                              window.run_begin, input.barrier, std::move(input.blocks[i])},
         .settings = input.settings,
         .home = home_worker(context_.instrument, set.source, set.count, share),
         .done = [this, share, stamps, gaps = input.gaps, begin = window.begin,
                  end = window.end](worker::Result result) {
           finish({begin, end, {share}, std::move(result.counts), stamps, gaps});
         }});
  }
}

void FoldSession::finish(Delta piece) {
  Unfinished& work = unfinished_.at(piece.begin);
  if (!std::exchange(work.started, true)) --unstarted_;
  const Instant available_at = work.available_at;
  work.tickets.erase(piece.shares.front());
  if (work.tickets.empty()) {
    unfinished_bytes_ -= work.bytes;
    unfinished_.erase(piece.begin);
    const Instant now = context_.env.now();
    pace_.note_window(now, now - std::exchange(finished_at_, now));
  }
  piece.stamps.folded_ns = context_.env.wall_ns();
  outbox_.add(std::move(piece), available_at);
}

}  // namespace halvard::tree
