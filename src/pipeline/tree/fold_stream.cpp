#include "pipeline/tree/fold_stream.hpp"

#include "model/shares/tree_plan.hpp"
#include "runtime/durations.hpp"
#include "runtime/wall_clock_uses.hpp"

namespace halvard::tree {

FoldStream::FoldStream(Context& context, WorkerGroup& worker_group, Replayer& replayer,
                       ShareSet set, Pulse from)
    : context_(context),
      worker_group_(worker_group),
      replayer_(replayer),
      set_(std::move(set)),
      next_(from),
      started_at_(context.env.now()),
      finished_at_(started_at_),
      assembler_(context, set_, from, [this] { pump(); }) {}

bool FoldStream::serves(const ShareSet& set, Pulse pulse) const {
  return (pulse == next_ || windows_.contains(pulse)) && set == set_;
}

bool FoldStream::is_far_behind(Pulse pulse) const {
  return pulse > next_ && pulse - next_ > kNearWindows * context_.instrument.window_pulses &&
         context_.env.now() - started_at_ > kLongestWait;
}

void FoldStream::subscribe(Subscriber& subscriber) {
  subscribers_.push_back(&subscriber);
  for (const auto& [begin, window] : windows_) {
    for (const Delta& delta : window.deltas) subscriber.take(delta, window.available_at);
  }
  pump();
}

bool FoldStream::has_room() const {
  return part_tickets_.empty() && unstarted_ < kMaxUnstarted &&
         unfinished_bytes_ < kMaxUnfinishedBytes && windows_.size() < kMaxUnfinished &&
         std::ranges::any_of(subscribers_, &Subscriber::has_room);
}

void FoldStream::pump() {
  while (has_room()) {
    std::optional<WindowInput> input = assembler_.take();
    if (!input) return;
    std::erase_if(subscribers_, [](Subscriber* subscriber) {
      if (subscriber->has_room()) return false;
      subscriber->on_dropped();
      return true;
    });
    input->more ? hand_out_part(std::move(*input)) : hand_out(std::move(*input));
  }
}

std::map<Share, WorkerGroup::Ticket> FoldStream::submit(
    WindowInput& input, const std::function<void(Share, Counts)>& done) {
  const Window& window = input.window;
  std::map<Share, WorkerGroup::Ticket> tickets;
  for (size_t i = 0; i < set_.shares.size(); ++i) {
    const Share share = set_.shares[i];
    worker::Task task{0,          set_.with({share}), window.begin,  window.end,
                      window.run, window.run_begin,   input.barrier, std::move(input.blocks[i])};
    task.more = input.more;
    if (auto earlier = earlier_.extract(share)) task.earlier = std::move(earlier.mapped());
    tickets[share] = worker_group_.submit(
        {.task = std::move(task),
         .settings = input.settings,
         .home = home_worker(context_.instrument, set_.source, set_.count, share),
         .done = [done, share](worker::Result result) { done(share, std::move(result.counts)); }});
  }
  return tickets;
}

void FoldStream::hand_out_part(WindowInput input) {
  part_tickets_ = submit(input, [this](Share share, Counts counts) {
    earlier_[share] = std::move(counts);
    part_tickets_.erase(share);
    if (part_tickets_.empty()) std::ranges::for_each(subscribers_, &Subscriber::on_part);
    pump();
  });
}

void FoldStream::hand_out(WindowInput input) {
  const Pulse begin = input.window.begin;
  next_ = input.window.end;
  const Stamps stamps{.ingested_ns = input.ingested_ns, .read_ns = label_ns(context_.env)};
  Folding& window = windows_[begin] = {.bytes = input.bytes, .available_at = context_.env.now()};
  unfinished_bytes_ += input.bytes;
  ++unstarted_;
  window.tickets = submit(
      input, [this, stamps, begin, gaps = input.gaps, end = next_](Share share, Counts counts) {
        finish({begin, end, {share}, std::move(counts), stamps, gaps});
      });
}

void FoldStream::finish(Delta delta) {
  Folding& window = windows_.at(delta.begin);
  if (window.deltas.empty()) --unstarted_;
  window.tickets.erase(delta.shares.front());
  if (window.tickets.empty()) {
    unfinished_bytes_ -= window.bytes;
    // Commands cut windows short, and the extra ends say nothing about the rhythm.
    if (id_of(delta.end) % context_.instrument.window_pulses == 0) {
      const Instant now = context_.env.now();
      replayer_.note_live_window(now - std::exchange(finished_at_, now));
    }
  }
  delta.stamps.folded_ns = label_ns(context_.env);
  for (Subscriber* subscriber : subscribers_) subscriber->take(delta, window.available_at);
  window.deltas.push_back(std::move(delta));
  while (windows_.size() > kNearWindows && windows_.begin()->second.tickets.empty()) {
    windows_.erase(windows_.begin());
  }
  pump();
}

std::shared_ptr<FoldStream> FoldStreams::find(const ShareSet& set, Pulse pulse) const {
  for (const std::weak_ptr<FoldStream>& held : streams_) {
    if (auto stream = held.lock(); stream && stream->serves(set, pulse)) return stream;
  }
  return nullptr;
}

std::shared_ptr<FoldStream> FoldStreams::start(const ShareSet& set, Pulse pulse) {
  streams_.remove_if(std::mem_fn(&std::weak_ptr<FoldStream>::expired));
  auto stream = std::make_shared<FoldStream>(context_, worker_group_, replayer_, set, pulse);
  streams_.push_back(stream);
  return stream;
}

}  // namespace halvard::tree
