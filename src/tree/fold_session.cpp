#include "tree/fold_session.hpp"

#include "tree/deadlines.hpp"

namespace halvard::tree {

FoldSession::FoldSession(Context& context, Crew& crew, Replayer& replayer, Brake& brake,
                         Link& parent, const Subscribe& subscription, std::function<void()> end)
    : context_(context),
      crew_(crew),
      replayer_(replayer),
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
  finished_at_ = context_.env.now();
  assembler_.emplace(context_, subscription_.set, Frontier(subscription_).lowest(),
                     [this] { pump(); });
}

void FoldSession::pump() {
  while (part_tickets_.empty() && unstarted_ < kMaxUnstarted &&
         unfinished_bytes_ < kMaxUnfinishedBytes &&
         unfinished_.size() + outbox_.held_windows() < kMaxUnfinished && !outbox_.congested()) {
    std::optional<WindowInput> input = assembler_ ? assembler_->take() : std::nullopt;
    if (!input) return;
    has_read_ = true;
    input->more ? hand_out_part(std::move(*input)) : hand_out(std::move(*input));
  }
}

std::map<Share, Crew::Ticket> FoldSession::submit(WindowInput& input,
                                                  const std::function<void(Share, Counts)>& done) {
  const Window& window = input.window;
  const ShareSet& set = subscription_.set;
  std::map<Share, Crew::Ticket> tickets;
  for (size_t i = 0; i < set.shares.size(); ++i) {
    if (subscription_.frontier[i] > window.begin) continue;
    const Share share = set.shares[i];
    worker::Task task{0,          set.with({share}), window.begin,  window.end,
                      window.run, window.run_begin,  input.barrier, std::move(input.blocks[i])};
    task.more = input.more;
    if (auto earlier = earlier_.extract(share)) task.earlier = std::move(earlier.mapped());
    tickets[share] = crew_.submit(
        {.task = std::move(task),
         .settings = input.settings,
         .home = home_worker(context_.instrument, set.source, set.count, share),
         .done = [done, share](worker::Result result) { done(share, std::move(result.counts)); }});
  }
  return tickets;
}

void FoldSession::hand_out_part(WindowInput input) {
  part_tickets_ = submit(input, [this](Share share, Counts counts) {
    earlier_[share] = std::move(counts);
    part_tickets_.erase(share);
    ++parts_;
    pump();
  });
}

void FoldSession::hand_out(WindowInput input) {
  const Pulse begin = input.window.begin;
  const Stamps stamps{.ingested_ns = input.ingested_ns, .read_ns = context_.env.wall_ns()};
  Unfinished& work =
      unfinished_[begin] = {.bytes = input.bytes, .available_at = context_.env.now()};
  unfinished_bytes_ += input.bytes;
  ++unstarted_;
  work.tickets = submit(input, [this, stamps, begin, gaps = input.gaps, end = input.window.end](
                                   Share share, Counts counts) {
    finish({begin, end, {share}, std::move(counts), stamps, gaps});
  });
}

void FoldSession::finish(Delta piece) {
  Unfinished& work = unfinished_.at(piece.begin);
  if (!std::exchange(work.started, true)) --unstarted_;
  const Instant available_at = work.available_at;
  work.tickets.erase(piece.shares.front());
  if (work.tickets.empty()) {
    unfinished_bytes_ -= work.bytes;
    unfinished_.erase(piece.begin);
    // Commands cut windows short, and the extra ends say nothing about the rhythm.
    if (id_of(piece.end) % context_.instrument.window_pulses == 0) {
      const Instant now = context_.env.now();
      replayer_.note_live_window(now - std::exchange(finished_at_, now));
    }
  }
  piece.stamps.folded_ns = context_.env.wall_ns();
  outbox_.add(std::move(piece), available_at);
}

}  // namespace halvard::tree
