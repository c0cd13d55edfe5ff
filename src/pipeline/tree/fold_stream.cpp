#include "pipeline/tree/fold_stream.hpp"

#include "model/shares/tree_plan.hpp"
#include "runtime/durations.hpp"
#include "runtime/wall_clock_uses.hpp"

namespace halvard::tree {

FoldStream::FoldStream(Context& context, supply::Neighbours& neighbours, WorkerGroup& worker_group,
                       Replayer& replayer, ShareSet set, Pulse from)
    : context_(context),
      worker_group_(worker_group),
      replayer_(replayer),
      set_(std::move(set)),
      next_(from),
      started_at_(context.env.now()),
      finished_at_(started_at_),
      supply_(context, neighbours, {set_, from}, [this] { pump(); }) {}

bool FoldStream::serves(const ShareSet& set, Pulse pulse) const {
  const uint64_t postponed =
      asleep_ ? supply::MayPostpone::kMaxWindows * context_.instrument.window_pulses : 0;
  return ((next_ <= pulse && pulse - next_ <= postponed) || windows_.contains(pulse)) &&
         set == set_;
}

bool FoldStream::is_far_behind(Pulse pulse) const {
  return pulse > next_ && pulse - next_ > kNearWindows * context_.instrument.window_pulses &&
         context_.env.now() - started_at_ > kLongestWait;
}

void FoldStream::subscribe(Subscriber& subscriber) {
  subscribers_.push_back(&subscriber);
  review_sleep(asleep_);
  for (const auto& [begin, window] : windows_) {
    for (const Delta& delta : window.deltas) subscriber.take(delta, window.available_at);
  }
  pump();
}

void FoldStream::review_sleep(bool idle) {
  const auto is_told = [this](const Subscriber* subscriber) { return subscriber->is_told(next_); };
  const bool may = std::ranges::all_of(subscribers_, is_told);
  // What has been postponed is then on its way, so it still serves those who ask for later windows.
  asleep_ = idle && (may || asleep_);
  supply_.let_postpone(may);
}

bool FoldStream::has_room() const {
  const size_t most_unstarted = quick_windows_ < kLongBacklog ? kFirstUnstarted : kMaxUnstarted;
  return part_tickets_.empty() && unstarted_ < most_unstarted &&
         unfinished_bytes_ < kMaxUnfinishedBytes && windows_.size() < kMaxUnfinished &&
         std::ranges::any_of(subscribers_, &Subscriber::has_room);
}

void FoldStream::pump() {
  while (has_room()) {
    std::optional<Supplied> input = supply_.take();
    if (!input) return;
    std::erase_if(subscribers_, [](Subscriber* subscriber) {
      if (subscriber->has_room()) return false;
      subscriber->on_dropped();
      return true;
    });
    for (Subscriber* subscriber : subscribers_) {
      if (!input->went_round.empty()) subscriber->on_went_round(input->went_round);
    }
    if (input->window.part == 0) earlier_.clear();
    input->window.more ? hand_out_part(std::move(*input)) : hand_out(std::move(*input));
  }
}

worker::Task FoldStream::task_of(supply::CutWindow& window, size_t place) {
  const Share share = set_.shares[place];
  worker::Task task{.share = set_.with({share}),
                    .begin = window.begin,
                    .end = window.end,
                    .run = window.run,
                    .run_begin = window.run_begin,
                    .barrier = window.barrier,
                    .events = std::move(window.shares[place].events),
                    .more = window.more};
  if (auto earlier = earlier_.extract(share)) task.earlier = std::move(earlier.mapped());
  return task;
}

uint32_t FoldStream::home_of(Share share) const {
  return home_worker(context_.instrument, set_.source, set_.count, share);
}

WorkerGroup::Ticket FoldStream::submit(worker::Task task, const Supplied& input,
                                       std::function<void(Counts)> done) {
  const uint32_t home = home_of(task.share.shares.front());
  return worker_group_.submit(
      {std::move(task), input.settings, home,
       [this, begin = input.window.begin, done = std::move(done)](worker::Result result) {
         result.gone ? fetch_from(begin) : done(std::move(result.counts));
       }});
}

void FoldStream::hand_out_part(Supplied input) {
  for (size_t place = 0; place < set_.shares.size(); ++place) {
    const Share share = set_.shares[place];
    part_tickets_[share] =
        submit(task_of(input.window, place), input, [this, share](Counts counts) {
          earlier_[share] = std::move(counts);
          part_tickets_.erase(share);
          if (part_tickets_.empty()) std::ranges::for_each(subscribers_, &Subscriber::on_part);
          pump();
        });
  }
}

void FoldStream::hand_out(Supplied input) {
  const Pulse begin = input.window.begin;
  const uint64_t version = input.settings->version;
  next_ = input.window.end;
  Folding& window =
      windows_[begin] = {.outline = {.begin = begin,
                                     .end = next_,
                                     .stamps = {.ingested_ns = input.window.ingested_ns,
                                                .read_ns = label_ns(context_.env)},
                                     .gaps = std::move(input.window.gaps),
                                     .width = input.window.width},
                         .bytes = input.window.bytes(),
                         .available_at = context_.env.now()};
  unfinished_bytes_ += window.bytes;
  review_sleep(set_.shares.front().value >= input.window.width);
  for (size_t place = 0; place < set_.shares.size(); ++place) {
    const Share share = set_.shares[place];
    worker::Task task = task_of(input.window, place);
    const bool empty = task.events.empty() && !task.earlier;
    if (empty && blank_ && blank_->first == version &&
        worker_group_.let_sleep(home_of(share), task, version)) {
      pass_on(window, share, blank_->second);
      continue;
    }
    window.tickets[share] = submit(std::move(task), input, [=, this](Counts counts) {
      if (empty) blank_.emplace(version, counts);
      take_result(begin, share, std::move(counts));
    });
  }
  if (window.tickets.empty()) return finish(window);
  window.unstarted = true;
  ++unstarted_;
}

void FoldStream::take_result(Pulse begin, Share share, Counts counts) {
  Folding& window = windows_.at(begin);
  if (std::exchange(window.unstarted, false)) --unstarted_;
  window.tickets.erase(share);
  pass_on(window, share, std::move(counts));
  if (window.tickets.empty()) finish(window);
  pump();
}

void FoldStream::pass_on(Folding& window, Share share, Counts counts) {
  Delta& delta = window.deltas.emplace_back(window.outline);
  delta.shares = {share};
  delta.counts = std::move(counts);
  delta.stamps.folded_ns = label_ns(context_.env);
  for (Subscriber* subscriber : subscribers_) subscriber->take(delta, window.available_at);
}

void FoldStream::finish(Folding& window) {
  unfinished_bytes_ -= std::exchange(window.bytes, 0);
  // Commands cut windows short, and the extra ends say nothing about the rhythm.
  if (id_of(window.outline.end) % context_.instrument.window_pulses == 0) {
    const Instant now = context_.env.now();
    const Duration interval = now - std::exchange(finished_at_, now);
    quick_windows_ = 2 * interval < context_.instrument.window_period() ? quick_windows_ + 1 : 0;
    replayer_.note_live_window(interval);
  }
  while (windows_.size() > kNearWindows && windows_.begin()->second.tickets.empty()) {
    windows_.erase(windows_.begin());
  }
}

// Subscribers and workers ignore the windows that they have had before.
void FoldStream::fetch_from(Pulse begin) {
  for (auto at = windows_.lower_bound(begin); at != windows_.end(); at = windows_.erase(at)) {
    unfinished_bytes_ -= at->second.bytes;
    if (at->second.unstarted) --unstarted_;
  }
  part_tickets_.clear();
  next_ = begin;
  supply_.fetch_from(begin);
}

std::shared_ptr<FoldStream> FoldStreams::find(const ShareSet& set, Pulse pulse) const {
  for (const std::weak_ptr<FoldStream>& held : streams_) {
    if (auto stream = held.lock(); stream && stream->serves(set, pulse)) return stream;
  }
  return nullptr;
}

std::shared_ptr<FoldStream> FoldStreams::start(const ShareSet& set, Pulse pulse) {
  streams_.remove_if(std::mem_fn(&std::weak_ptr<FoldStream>::expired));
  auto stream =
      std::make_shared<FoldStream>(context_, neighbours_, worker_group_, replayer_, set, pulse);
  streams_.push_back(stream);
  return stream;
}

}  // namespace halvard::tree
