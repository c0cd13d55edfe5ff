#include "pipeline/frames/early_frames.hpp"

#include "base/planted.hpp"
#include "model/instrument/names.hpp"
#include "runtime/durations.hpp"

namespace halvard {

EarlyFrames::EarlyFrames(Env& env, log::Client& log, const Instrument& instrument,
                         Follower& follower)
    : env_(env),
      follower_(follower),
      summaries_(log, summary_stream(instrument),
                 std::bind_front(&EarlyFrames::take_summary, this)) {
  for (uint32_t index = 0; index < instrument.processes.roots; ++index) {
    dial(roots_.emplace_back(Root{address_in(instrument.name, process_name("root", index))}));
  }
}

void EarlyFrames::dial(Root& root) {
  root.redial.cancel();
  root.link = env_.dial(root.address);
  root.link->on_message = [this, &root](const Message& message) {
    std::ignore = dispatch(message, [&](EarlyBins bins) { take_bins(root, std::move(bins)); });
  };
  root.link->on_close = [this, &root](const std::string& /*reason*/) {
    root.redial = env_.after(tree::kRedialInterval, [this, &root] { dial(root); });
  };
  root.link->send(WantEarlyBins{});
}

bool EarlyFrames::is_wanted(Offset at) const {
  const Offset next = follower_.frame_state().next;
  return next <= at && at < next + kMaxFrames;
}

void EarlyFrames::take_summary(const log::Delivery& entry) {
  const std::optional<SummaryHead> head = decode<SummaryHead>(entry.head);
  if (!head || !is_wanted(head->at)) return;
  published_[head->at] = head->commit;
  advance_soon();
  // A silent link may be dead without either end knowing.
  if (!silence_.waiting()) {
    silence_ = env_.after(tree::kSilence, [this] {
      if (std::exchange(heard_, false)) return;
      for (Root& root : roots_) dial(root);
    });
  }
}

void EarlyFrames::take_bins(Root& root, EarlyBins bins) {
  heard_ = true;
  size_t held_bytes = 0;
  for (const auto& [at, held] : root.bins) held_bytes += held.body.size();
  const Offset at = bins.head.at;
  if (!is_wanted(at) || held_bytes >= kMaxBytes) return;
  root.bins[at] = std::move(bins);
  advance_soon();
}

void EarlyFrames::advance_soon() {
  if (!advancing_.waiting()) advancing_ = env_.after({}, [this] { advance(); });
}

void EarlyFrames::advance() {
  const Offset next = follower_.frame_state().next;
  published_.erase(published_.begin(), published_.lower_bound(next));
  for (Root& root : roots_) root.bins.erase(root.bins.begin(), root.bins.lower_bound(next));
  if (!published_.contains(next)) return;
  for (const Root& root : roots_) {
    if (!root.bins.contains(next)) continue;
    const auto& [head, body] = root.bins.at(next);
    if (head.commit == published_.at(next) || planted(Bug::kEarlyBinsByNumber)) {
      return follower_.apply_early({next, head.commit, {body}});
    }
  }
}

}  // namespace halvard
