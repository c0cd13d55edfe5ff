#include "pipeline/windows/assembler.hpp"

#include <spdlog/spdlog.h>

#include <ranges>
#include <utility>

#include "base/planted.hpp"
#include "formats/log_slicing.hpp"
#include "formats/released_readings.hpp"
#include "model/instrument/sensor_generations.hpp"
#include "pipeline/windows/listed_readings.hpp"
#include "pipeline/windows/pulse_blocks.hpp"
#include "pipeline/windows/watermarks.hpp"

namespace halvard {
namespace {

/// What it takes to hold or send anything at all, so that many tiny batches count too.
constexpr size_t kItemOverheadBytes = 64;
/// Named bytes pass through no message and no node, so a part may have this many times more.
constexpr size_t kNamedBytesPerByte = 4;
/// Of one share in one window.
constexpr size_t kUsualRuns = 8;

size_t held_bytes(const EventReader::Parts& parts) {
  size_t bytes = kItemOverheadBytes * parts.size();
  for (const Shelved& blocks : parts | std::views::join) {
    bytes += blocks.bytes.size() + blocks.place.size / kNamedBytesPerByte;
  }
  return bytes;
}

size_t held_bytes(const Reading& reading) {
  return kItemOverheadBytes + reading.text_bytes();
}

EventReader::Pieces way_to_pieces(const Instrument& instrument, const AssemblerOptions& options) {
  if (options.background) return EventReader::Pieces::kFetchedInBackground;
  const bool folded_soon = instrument.window_period() + instrument.close_delay <= kShelfLife / 2;
  return options.by_name && folded_soon ? EventReader::Pieces::kNamed
                                        : EventReader::Pieces::kFetched;
}

}  // namespace

Assembler::Assembler(Context& context, const ShareSet& shares, Pulse from,
                     std::function<void()> on_change, const AssemblerOptions& options)
    : context_(context),
      shares_(shares),
      has_events_(context.instrument.sources[shares.source].has_events()),
      on_gone_(options.on_gone),
      pieces_(way_to_pieces(context.instrument, options)),
      buffer_bytes_(options.buffer_bytes),
      from_(from),
      on_change_(std::move(on_change)),
      timing_(
          context, from, options.resume ? std::optional(options.resume->timing) : std::nullopt,
          [this] {
            throttle();
            on_change_();
          },
          [on_table = options.on_table, on_run_end = options.on_run_end](Offset offset,
                                                                         const Record& record) {
            for (const RunPlan& plan : record.runs) {
              if (on_run_end && plan.end) on_run_end(*plan.end);
            }
            if (on_table && record.section && record.section->begin == 0) {
              on_table(record.section->part, offset);
            }
          },
          options.on_gone) {
  if (!options.on_table) timing_.need_tables_of(shares.source);
  options.resume ? read(options.resume->stream) : read(from);
}

void Assembler::read(std::variant<Offset, Pulse> from) {
  dropped_from_ = Pulse::max();
  closed_ = {};
  signed_off_ = 0;
  paused_ = false;
  log::ReadOptions options{.stream = context_.instrument.stream_of(shares_.source),
                           .from = from,
                           .slice = {shares_.count, shares_.shares},
                           .lazy = true,
                           .on_gone = on_gone_};
  reader_ = std::make_unique<EventReader>(
      context_, std::move(options), from_,
      [this](Offset offset, Record record, EventReader::Parts parts) {
        absorb(offset, std::move(record), std::move(parts));
        throttle();
        on_change_();
      },
      pieces_);
}

void Assembler::tell_of_deletion() {
  if (std::exchange(told_of_deletion_, true)) return;
  const std::string sentence =
      fmt::format("Events of pulse {} of stream {} were deleted.", deleted_from_,
                  context_.instrument.stream_of(shares_.source));
  on_gone_ ? on_gone_(sentence) : spdlog::error("{}", sentence);
}

void Assembler::absorb(Offset offset, Record record, EventReader::Parts parts) {
  const auto wanted = [this](Pulse pulse) { return from_ <= pulse && pulse < dropped_from_; };
  const auto room_in = [this](Pulse pulse, size_t bytes) -> PulseData& {
    PulseData& data = pulses_[pulse];
    data.bytes += bytes;
    buffered_bytes_ += bytes;
    return data;
  };
  if (record.events > 0 && wanted(record.pulse) && !shares_.shares.empty()) {
    if (parts.empty()) deleted_from_ = std::min(deleted_from_, record.pulse);
    PulseData& data = room_in(record.pulse, held_bytes(parts));
    data.entries.push_back(std::move(parts));
    data.width = std::max(data.width, log::width_of(record.listing.phase, shares_.count));
  }
  if (record.interrupted_at)
    record.readings.insert(record.readings.begin(), Reading{*record.interrupted_at});
  for (Reading& reading : record.readings) {
    if (!wanted(reading.pulse)) continue;
    PulseData& data = room_in(reading.pulse, held_bytes(reading));
    if (reading.read_ns == 0) reading.read_ns = readings_given_ns(record);
    data.readings.push_back(std::move(reading));
  }
  for (const PulseRange& range : std::exchange(record.gaps.not_live, {})) {
    add_range(not_live_, {std::max(range.begin, from_), range.end});
  }
  for (const PulseRange& range : std::exchange(record.gaps.presumed, {})) {
    add_range(presumed_, {std::max(range.begin, from_), range.end});
  }
  for (const auto& [name, ranges] : record.doubts) {
    if (record.rivals.contains(name)) continue;
    for (const PulseRange& range : ranges) record.rivals[name].add(range, kAnyValue);
  }
  for (auto& [name, rivals] : record.rivals) {
    rivals.take_before(from_);
    rivals_[name].add(rivals);
  }
  if (record.gaps.has_tallies() && wanted(record.gaps_at)) {
    if (record.gaps.late > 0) record.gaps.late_by_pulse = {{record.pulse, record.gaps.late}};
    pulses_[record.gaps_at].gaps.add(record.gaps);
  }
  if (record.barrier && record.barrier->cut > from_) {
    barriers_[record.barrier->cut] =
        planted(Bug::kReplayFromWrongOffset) ? offset : record.barrier->resume_at;
  }
  closed_ = record.closed;
  signed_off_ = record.signed_off;
  if (closed_ >= most_closed_ && signed_off_ >= most_signed_off_) unwatched_ = record.unwatched;
  most_closed_ = std::max(most_closed_, closed_);
  most_signed_off_ = std::max(most_signed_off_, signed_off_);
  received_ns_ = record.received_ns;
  if (closed_ns_.size() < kMaxBufferedPulses) closed_ns_.emplace(closed_, received_ns_);
  if (const TimedWindow* next = timing_.front()) drop_latest(next->window);
}

bool Assembler::has_closed(const Window& window) const {
  return halvard::has_closed(window, shares_.source, closed_, signed_off_);
}

Pulse Assembler::settled_end(const Window& window) const {
  return halvard::has_closed(window, shares_.source, most_closed_, most_signed_off_) ? window.end
                                                                                     : most_closed_;
}

void Assembler::drop_latest(const Window& window) {
  while (buffered_bytes_ > kMaxBufferedParts * context_.part_bytes &&
         pulses_.rbegin()->first >= settled_end(window)) {
    const auto latest = pulses_.extract(std::prev(pulses_.end()));
    buffered_bytes_ -= latest.mapped().bytes;
    dropped_from_ = latest.key();
  }
}

/// Whether all before the dropped pulses has been read, and the first of them could now be used.
bool Assembler::must_read_again(const Window& window) const {
  return dropped_from_ < settled_end(window) && (closed_ >= dropped_from_ || has_closed(window));
}

bool Assembler::has_part(const Window& window) const {
  if (must_read_again(window)) return true;
  if (buffered_bytes_ < context_.part_bytes) return false;
  const Pulse end = settled_end(window);
  size_t bytes = 0;
  for (auto next = pulses_.begin(); next != pulses_.end() && next->first < end; ++next) {
    bytes += next->second.bytes;
    if (bytes >= context_.part_bytes) return true;
  }
  return false;
}

bool Assembler::is_at_loss() const {
  const TimedWindow* next = timing_.front();
  if (next == nullptr) return timing_.is_at_loss();
  return told_of_deletion_ ||
         (reader_->is_at_loss() && !has_closed(next->window) && !has_part(next->window));
}

std::optional<WindowInput> Assembler::take() {
  const TimedWindow* next = timing_.front();
  if (next == nullptr || !(has_closed(next->window) || has_part(next->window))) return std::nullopt;
  if (deleted_from_ < next->window.end) {
    tell_of_deletion();
    return std::nullopt;
  }
  closed_ns_.erase(closed_ns_.begin(), closed_ns_.lower_bound(next->window.end));
  const int64_t closed_ns = closed_ns_.empty() ? received_ns_ : closed_ns_.begin()->second;
  WindowInput input{.window = next->window,
                    .settings = next->settings,
                    .ingested_ns = std::max(closed_ns, next->received_ns),
                    .part = parts_++};
  fill(input);
  if (!input.more) {
    finish(input);
  } else if (pulses_.empty() && must_read_again(input.window)) {
    from_ = dropped_from_;
    read(from_);
  }
  throttle();
  // A part without shares holds nothing.
  return input.more && shares_.shares.empty() ? std::nullopt : std::optional(std::move(input));
}

void Assembler::fill(WindowInput& input) {
  input.blocks.resize(shares_.shares.size());
  input.named.resize(shares_.shares.size());
  const Pulse end = settled_end(input.window);
  const auto any_left = [&] { return !pulses_.empty() && pulses_.begin()->first < end; };
  while (any_left() && input.bytes < context_.part_bytes) {
    move_pulse(pulses_.begin()->first, pulses_.begin()->second, input);
    if (pulses_.begin()->second.entries.empty()) pulses_.erase(pulses_.begin());
  }
  thin_readings();
  input.more = any_left() || !has_closed(input.window) || dropped_from_ < input.window.end;
}

void Assembler::finish(WindowInput& input) {
  const Offset window_at = timing_.pop().offset;
  from_ = input.window.end;
  parts_ = 0;
  input.width = std::exchange(width_, 1);
  input.readings = std::exchange(readings_, {});
  describe_sensors(input.settings->revision);
  input.sensors = sensors_;
  input.gaps = std::exchange(tallies_, {});
  text_room_ = 0;
  input.gaps.unlisted = std::exchange(readings_seen_, 0) - input.readings.size() +
                        std::ranges::count_if(input.readings, is_interruption);
  input.gaps.not_live = take_not_live(input.window);
  // Share 0 carries the source's pulses.
  if (const auto first = std::ranges::find(shares_.shares, Share{0});
      first != shares_.shares.end()) {
    std::ranges::move(exposure_marks(input.window, input.gaps.not_live),
                      std::back_inserter(input.blocks[first - shares_.shares.begin()]));
  }
  input.gaps.presumed = take_before(presumed_, input.window.end);
  for (auto& [name, rivals] : rivals_) {
    if (Rivals own = rivals.take_before(input.window.end); !own.empty())
      input.rivals[name] = std::move(own);
  }
  std::erase_if(rivals_, [](const auto& one) { return one.second.empty(); });
  if (const auto barrier = barriers_.find(from_); barrier != barriers_.end()) {
    input.barrier = ResumePoint{from_, barrier->second, window_at};
  }
  barriers_.erase(barriers_.begin(), barriers_.upper_bound(from_));
}

void Assembler::describe_sensors(const Revision& revision) {
  if (has_events_ || std::exchange(described_, revision.version) == revision.version) return;
  sensors_ =
      sensors_by_name(with_sensors_of(context_.instrument, revision).sources[shares_.source]);
}

// Pulses beyond the watermark of a source that has signed off are listed by its next join, so the
// answer is the same whether or not that has been read yet.
PulseRanges Assembler::take_not_live(const Window& window) {
  PulseRanges not_live = take_before(not_live_, window.end);
  if (has_events_ || unwatched_)
    add_range(not_live, {std::max(most_closed_, window.begin), window.end});
  if (!window.records_gaps) not_live.clear();
  return not_live;
}

void Assembler::move_pulse(Pulse pulse, PulseData& data, WindowInput& input) {
  const PulseBlocks facts =
      facts_of(input.window, pulse, pulse >= most_closed_ || contains(not_live_, pulse));
  tallies_.add(std::exchange(data.gaps, {}));
  width_ = std::max(width_, data.width);
  size_t moved = 0;
  auto entry = data.entries.begin();
  for (; entry != data.entries.end() && input.bytes + moved < context_.part_bytes; ++entry) {
    moved += held_bytes(*entry);
    for (size_t share = 0; share < input.blocks.size(); ++share) {
      std::vector<PulseBlocks>& blocks = input.blocks[share];
      for (Shelved& run : (*entry)[share]) {
        blocks.reserve(kUsualRuns);
        if (run.bytes.empty()) {
          input.named[share].reserve(kUsualRuns);
          input.named[share].emplace_back(static_cast<uint32_t>(blocks.size()), run.place);
        }
        blocks.emplace_back(facts).blocks = std::move(run.bytes);
      }
    }
  }
  data.entries.erase(data.entries.begin(), entry);
  input.bytes += moved;
  text_room_ += room_for(data.readings) - data.readings.size();
  for (Reading& reading : std::exchange(data.readings, {})) {
    if (!is_interruption(reading)) ++readings_seen_;
    moved += held_bytes(reading);
    readings_.push_back(std::move(reading));
  }
  data.bytes -= moved;
  buffered_bytes_ -= moved;
}

void Assembler::thin_readings() {
  if (readings_.empty()) return;
  std::ranges::stable_sort(readings_, {}, &Reading::pulse);
  if (readings_seen_ + text_room_ > kMaxWindowReadings) keep_last_readings(readings_);
}

void Assembler::throttle() {
  const TimedWindow* next = timing_.front();
  const bool full = buffered_bytes_ > buffer_bytes_ ||
                    pulses_.size() + barriers_.size() + not_live_.size() > kMaxBufferedPulses;
  const bool needed = next != nullptr && !has_closed(next->window) && !has_part(next->window);
  // A source's stream wakes its readers only at the usual ends of windows.
  reader_->set_lazy(!needed || id_of(next->window.end) % context_.instrument.window_pulses == 0);
  if (paused_ == (full && !needed)) return;
  paused_ = !paused_;
  reader_->set_paused(paused_);
}

}  // namespace halvard
