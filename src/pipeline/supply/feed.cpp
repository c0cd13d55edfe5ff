#include "pipeline/supply/feed.hpp"

#include "runtime/durations.hpp"

namespace halvard::supply {

Feed::Feed(Context& context, ShareSet set, Pulse from, std::function<void()> on_idle)
    : context_(context),
      set_(std::move(set)),
      unbegun_(from),
      on_idle_(std::move(on_idle)),
      assembler_(context, set_, from, [this] { pump(); },
                 {.by_name = true,
                  .on_table =
                      [this](const std::string& part, Offset first) {
                        for (const Taker& taker : takers_)
                          taker.link->send(ComingTable{part, first});
                      },
                  .on_run_end =
                      [this](Pulse end) {
                        run_ends_.insert(end);
                        wake_for_audit();
                      }}) {}

void Feed::leave_all_behind() {
  for (const Taker& taker : takers_) taker.link->send(LeftBehind{});
}

bool Feed::is_far_behind(Pulse pulse) const {
  return pulse > unbegun_ && pulse - unbegun_ > kNearWindows * context_.instrument.window_pulses;
}

void Feed::add(std::unique_ptr<Link> link, const Follow& request) {
  const auto start = std::ranges::find_if(kept_, [&](const Kept& kept) {
    return kept.window.begin == request.from && kept.window.part == 0;
  });
  if (start == kept_.end() && request.from < unbegun_) return link->send(LeftBehind{});
  Taker& taker = takers_.emplace_back(
      Taker{std::move(link), {}, request.from, first_ + (start - kept_.begin())});
  for (const Share share : request.set.shares) {
    taker.shares.push_back(std::ranges::lower_bound(set_.shares, share) - set_.shares.begin());
  }
  taker.first_share = request.set.shares.front();
  taker.taken_at = context_.env.now();
  taker.link->gather_sends();
  taker.link->on_close = [this, &taker](const std::string& /*reason*/) { drop(taker); };
  taker.link->on_message = [this, &taker](const Message& message) {
    const bool understood = dispatch(
        message,
        [&](Taken taken) {
          taker.owed_weight -= std::min(taken.weight, taker.owed_weight);
          taker.taken_at = context_.env.now();
        },
        [&](MayPostpone leave) {
          taker.may_postpone = leave.may;
          send_postponed(taker);
        },
        [&](StillFetching question) {
          send_postponed(taker);
          if (assembler_.is_fetching()) taker.link->send(question);
        });
    understood ? pump() : drop(taker);
  };
  idling_.cancel();
  pump();
}

void Feed::drop(const Taker& taker) {
  takers_.remove_if([&](const Taker& other) { return &other == &taker; });
  if (takers_.empty()) idling_ = context_.env.after({}, on_idle_);
}

// Idle nodes are always quick, and in a backlog they would leave the busy ones behind.
bool Feed::is_wanted() {
  bool idle_has_room = false;
  Instant busy_until;
  for (const Taker& taker : takers_) {
    if (taker.first_share.value >= width_) {
      idle_has_room = idle_has_room || taker.has_room();
    } else if (taker.has_room()) {
      return true;
    } else {
      busy_until = std::max(busy_until, taker.taken_at + tree::kLongestWait);
    }
  }
  const Instant now = context_.env.now();
  if (!idle_has_room || now >= busy_until) return idle_has_room;
  if (!waiting_for_busy_.waiting())
    waiting_for_busy_ = context_.env.after(busy_until - now, [this] { pump(); });
  return false;
}

void Feed::pump() {
  while (true) {
    for (Taker& taker : takers_) send_kept(taker);
    wake_for_audit();
    forget_oldest();
    if (!is_wanted()) return;
    std::optional<WindowInput> input = assembler_.take();
    if (!input) return;
    unbegun_ = input->window.end;
    if (!input->more) width_ = input->width;
    Kept& kept = kept_.emplace_back(Kept{.settings = input->settings});
    kept.window = cut_window(std::move(*input), &context_.env.shelf());
    kept.weight = kept.window.weight();
    kept.shares = std::exchange(kept.window.shares, {});
    kept_weight_ += kept.weight;
  }
}

void Feed::send_kept(Taker& taker) {
  for (; taker.next < end() && taker.has_room(); ++taker.next) {
    const Kept& kept = kept_[taker.next - first_];
    if (kept.window.begin < taker.from) continue;
    const uint64_t version = kept.settings->version;
    const bool has_news = std::exchange(taker.settings_version, version) != version;
    if (has_news) {
      send_postponed(taker);
      NextSettings next{*kept.settings};
      next.settings.revision.parts = without_values(std::move(next.settings.revision.parts));
      taker.link->send(next);
    }
    CutWindow window = kept.window;
    window.shares.reserve(taker.shares.size());
    for (const size_t share : taker.shares) window.shares.push_back(kept.shares[share]);
    taker.owed_weight += window.weight();
    const bool can_wait = taker.may_postpone && taker.first_share.value >= window.width &&
                          window.part == 0 && !window.more && !window.barrier && !has_news;
    taker.postponed.push_back(std::move(window));
    if (!can_wait || taker.postponed.size() == MayPostpone::kMaxWindows) send_postponed(taker);
  }
}

void Feed::send_postponed(Taker& taker) {
  for (const CutWindow& window : taker.postponed) taker.link->send(window);
  taker.postponed.clear();
}

// A worker that lacks a run's last windows would have to replay them.
void Feed::wake_for_audit() {
  if (run_ends_.empty() || *run_ends_.begin() > unbegun_) return;
  run_ends_.erase(run_ends_.begin(), run_ends_.upper_bound(unbegun_));
  for (Taker& taker : takers_) send_postponed(taker);
}

void Feed::forget_oldest() {
  const auto waiting = [this] { return std::ranges::find(takers_, first_, &Taker::next); };
  while (kept_weight_ > kMaxKeptWeight ||
         (kept_.size() > kNearWindows && waiting() == takers_.end())) {
    for (auto taker = waiting(); taker != takers_.end(); taker = waiting()) {
      taker->link->send(LeftBehind{});
      drop(*taker);
    }
    kept_weight_ -= kept_.front().weight;
    kept_.pop_front();
    ++first_;
  }
}

}  // namespace halvard::supply
