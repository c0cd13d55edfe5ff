#include "windows/assembler.hpp"

#include <utility>

#include "base/planted.hpp"
#include "windows/record_reader.hpp"
#include "windows/watermarks.hpp"

namespace halvard {

Assembler::Assembler(Context& context, const ShareSet& shares, Pulse from,
                     std::function<void()> on_change, const AssemblerOptions& options)
    : source_(shares.source),
      has_events_(context.instrument.sources[source_].has_events()),
      share_total_(shares.shares.size()),
      window_pulses_(context.instrument.window_pulses),
      buffer_bytes_(options.buffer_bytes),
      from_(from),
      on_change_(std::move(on_change)),
      timing_(
          context, from, options.resume ? std::optional(options.resume->timing) : std::nullopt,
          [this] {
            throttle();
            on_change_();
          },
          {}, options.on_gone) {
  log::ReadOptions reading{.stream = context.instrument.stream_of(source_),
                           .from = from,
                           .slice = {shares.count, shares.shares},
                           .lazy = true,
                           .on_gone = options.on_gone};
  if (options.resume) reading.from = options.resume->stream;
  reader_ = read_records(*context.log, std::move(reading),
                         [this](Offset offset, Record record, std::vector<Bytes> parts) {
                           absorb(offset, std::move(record), std::move(parts));
                           throttle();
                           on_change_();
                         });
}

void Assembler::absorb(Offset offset, Record record, std::vector<Bytes> parts) {
  if (record.events > 0 && record.pulse >= from_ && share_total_ > 0) {
    for (const Bytes& part : parts) buffered_bytes_ += part.size();
    pulses_[record.pulse].entries.push_back(std::move(parts));
  }
  for (Reading& reading : record.readings) {
    if (reading.pulse >= from_) pulses_[reading.pulse].readings.push_back(std::move(reading));
  }
  for (const PulseRange& range : std::exchange(record.gaps.not_live, {})) {
    add_range(not_live_, {std::max(range.begin, from_), range.end});
  }
  if (record.gaps.has_tallies() && record.gaps_at >= from_) {
    pulses_[record.gaps_at].gaps.add(record.gaps);
  }
  if (record.barrier && record.barrier->cut > from_) {
    barriers_[record.barrier->cut] =
        planted(Bug::kReplayFromWrongOffset) ? offset : record.barrier->resume_at;
  }
  closed_ = record.closed;
  signed_off_ = record.signed_off;
  received_ns_ = record.received_ns;
}

bool Assembler::has_closed(const Window& window) const {
  return halvard::has_closed(window, source_, closed_, signed_off_);
}

std::optional<WindowInput> Assembler::take() {
  if (timing_.front() == nullptr || !has_closed(timing_.front()->window)) return std::nullopt;
  TimedWindow timed = timing_.pop();
  WindowInput input{.window = std::move(timed.window),
                    .settings = std::move(timed.settings),
                    .ingested_ns = std::max(received_ns_, timed.received_ns)};
  input.blocks.resize(share_total_);
  input.gaps.not_live = take_not_live(input.window);
  from_ = input.window.end;
  while (!pulses_.empty() && pulses_.begin()->first < from_) {
    move_pulse(pulses_.begin()->first, pulses_.begin()->second, input);
    pulses_.erase(pulses_.begin());
  }
  buffered_bytes_ -= input.bytes;
  if (const auto barrier = barriers_.find(from_); barrier != barriers_.end()) {
    input.barrier = ResumePoint{from_, barrier->second, timed.offset};
  }
  barriers_.erase(barriers_.begin(), barriers_.upper_bound(from_));
  throttle();
  return input;
}

// Pulses beyond the watermark of a source that has signed off are listed by its next join, so the
// answer is the same whether or not that has been read yet.
PulseRanges Assembler::take_not_live(const Window& window) {
  PulseRanges not_live = take_before(not_live_, window.end);
  add_range(not_live, {std::max(closed_, window.begin), window.end});
  if (!window.records_gaps || !has_events_) not_live.clear();
  return not_live;
}

void Assembler::move_pulse(Pulse pulse, PulseData& data, WindowInput& input) {
  const auto info = std::ranges::find(input.window.pulses, pulse, &PulseInfo::pulse);
  const bool declared = info != input.window.pulses.end();
  const bool vetoed = declared && info->vetoed;
  const bool undeclared = !declared && input.window.records_gaps;
  const bool not_live = contains(input.gaps.not_live, pulse);
  input.gaps.add(data.gaps);
  for (std::vector<Bytes>& parts : data.entries) {
    for (size_t share = 0; share < parts.size(); ++share) {
      input.bytes += parts[share].size();
      if (share < share_total_ && !parts[share].empty()) {
        input.blocks[share].push_back({std::move(parts[share]), vetoed, undeclared, not_live});
      }
    }
  }
  input.readings.insert(input.readings.end(), data.readings.begin(), data.readings.end());
}

void Assembler::throttle() {
  const bool full = buffered_bytes_ > buffer_bytes_ ||
                    pulses_.size() + barriers_.size() + not_live_.size() > kMaxBufferedPulses;
  const bool needed = timing_.front() != nullptr && !has_closed(timing_.front()->window);
  // A source's stream wakes its readers only at the usual ends of windows.
  reader_->set_lazy(!needed || timing_.front()->window.end.value % window_pulses_ == 0);
  if (paused_ == (full && !needed)) return;
  paused_ = !paused_;
  reader_->set_paused(paused_);
}

}  // namespace halvard
