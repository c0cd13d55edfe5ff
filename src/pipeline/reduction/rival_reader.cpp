#include "pipeline/reduction/rival_reader.hpp"

#include <ranges>

#include "formats/frame_commit.hpp"

namespace halvard::reduction {

RivalReader::RivalReader(log::Client& log, std::string frame_stream, const ReductionOrder& order,
                         std::function<void()> on_step, std::function<void(SensorRivals)> done)
    : log_(log),
      stream_(std::move(frame_stream)),
      order_(order),
      on_step_(std::move(on_step)),
      done_(std::move(done)) {
  for (const LateDoubt& doubt : order.late_doubts | std::views::values) {
    for (const auto& [begin, end] : doubt.told_in)
      unread_ = log::in_either(unread_, {{begin, end}});
  }
  read();
}

void RivalReader::read() {
  reader_.reset();
  if (unread_.empty()) return std::exchange(done_, {})(std::move(rivals_));
  reader_ = log_.read({.stream = stream_,
                       .from = unread_.front().begin,
                       .on_gone = [this](const std::string& /*cause*/) { give_up_stretch(); },
                       .background = true},
                      std::bind_front(&RivalReader::take, this));
}

void RivalReader::take(const log::Delivery& entry) {
  on_step_();
  std::optional<Commit> commit = decode<Commit>(entry.head);
  if (!commit || commit->format > kCommitFormat) return give_up_stretch();
  Frame frame = std::move(commit->frame).value_or(Frame());
  for (Gaps& gaps : frame.gaps | std::views::values) {
    for (auto& [name, told] : gaps.late_rivals) {
      told.take_before(order_.pulses.begin);
      const Rivals own = told.take_before(order_.pulses.end);
      if (!own.empty() && order_.late_doubts.contains(name)) rivals_[name].add(own);
    }
  }
  unread_.front().begin = entry.offset + 1;
  if (unread_.front().begin < unread_.front().end) return;
  unread_.erase(unread_.begin());
  read();
}

void RivalReader::give_up_stretch() {
  const auto is_lost = [lost = unread_.front()](const auto& told) {
    return told.first < lost.end && lost.begin < told.second;
  };
  for (const auto& [name, doubt] : order_.late_doubts) {
    if (std::ranges::none_of(doubt.told_in, is_lost)) continue;
    for (const PulseRange& pulses : doubt.pulses) rivals_[name].add(pulses, kAnyValue);
  }
  unread_.erase(unread_.begin());
  read();
}

}  // namespace halvard::reduction
