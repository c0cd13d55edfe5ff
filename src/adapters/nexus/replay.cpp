#include "adapters/nexus/replay.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>
#include <set>
#include <thread>

#include "adapters/nexus/beam.hpp"
#include "adapters/nexus/feed.hpp"
#include "adapters/nexus/fit.hpp"
#include "adapters/nexus/played_masks.hpp"
#include "adapters/nexus/present_instrument.hpp"
#include "base/error.hpp"
#include "base/wall_clock.hpp"
#include "model/instrument/motors.hpp"
#include "sdk/client/send_command.hpp"
#include "sdk/source/vacancy.hpp"

namespace halvard::nexus {
namespace {

constexpr Duration kWatchInterval = 200ms;
/// A fast replay waits for every source this often, so that none runs far ahead of the others.
constexpr uint64_t kLeadPulses = 60;
/// How long one that is ending early waits for its last acknowledgements.
constexpr Duration kWindDown = 5s;

PresentMasks masks_to_go_by(const Recording& recording, const MaskPlan& plan,
                            const ReplayOptions& options) {
  const bool needed = !plan.empty() || (!options.ignore_masks && vetoes_any(recording));
  return needed ? options.ask_masks() : PresentMasks();
}

class Replay {
 public:
  Replay(const cluster::Cluster& cluster, const ReplayOptions& options, const Note& note,
         const std::function<bool(const ReplayProgress&)>& watch)
      : cluster_(cluster),
        options_(options),
        note_(note),
        watch_(watch),
        instrument_(present_instrument(cluster, options.instrument, note)),
        recording_(open_recording(options.read, &instrument_, note)),
        router_(instrument_, recording_, options, note),
        mask_plan_(plan_masks(instrument_, recording_, options, router_.absent_banks())),
        masks_(masks_to_go_by(recording_, mask_plan_, options)),
        played_masks_(mask_plan_, masks_),
        readings_(fit_readings(instrument_, recording_, note)),
        next_reading_(readings_.size()) {
    progress_.planned_pulses = recording_.length;
    check_fit(instrument_, recording_, options, masks_.veto_mask, note);
    if (played_masks_.changes_any()) {
      note(fmt::format("the mask of {} is widened for the file's pulses, and put back afterwards",
                       instrument_.name));
    }
  }

  ReplayProgress run() {
    try {
      join();
      play();
      flush();
      restore_mask();
      for (const auto& source : sources_) send(*source, {.sign_off = true});
      flush();
    } catch (const Error&) {
      leave();
      restore_mask();
      throw;
    }
    if (clamped_ > 0) {
      note_(fmt::format(
          "{} times of flight were beyond 2.147 s or not numbers, and were sent as 2.147 s",
          clamped_));
    }
    return progress_;
  }

 private:
  void join() {
    Pulse& first = progress_.first_pulse;
    std::vector<SourceIndex> all(instrument_.sources.size());
    std::iota(all.begin(), all.end(), SourceIndex{0});
    const source::Vacancy vacancy(cluster_, instrument_, {all, options_.displace, options_.run});
    for (const SourceIndex index : all) {
      sources_.push_back(
          std::make_unique<Source>(cluster_, instrument_.name, instrument_.sources[index].name,
                                   vacancy.for_joining(index, {.follow_timing = false})));
      const Standing& standing = sources_.back()->standing();
      first =
          std::max(first, standing.open.empty() ? standing.closed : standing.open.back().pulse + 1);
    }
    // Or the skipped IDs could count as time, by following an earlier pulse closely.
    if (recording_.begins_with_gap) first = first + std::llround(std::ceil(instrument_.pulse_hz));
    first = Pulse{(first.value / instrument_.window_pulses + 1) * instrument_.window_pulses};
    // A run of the user's own may also have the IDs before the file's, and must have one mask.
    if (!options_.run && played_masks_.changes_at(0)) widen_mask(0, std::nullopt);
    const std::optional<Band>& band = instrument_.band;
    std::vector<PulseRange> eventless;
    if (band) {
      const Pulse free =
          std::exchange(first, first_pulse_under(*band, first, recording_, options_));
      set_earlier_motors(free);
      eventless = declare_earlier_pulses();
    }
    jump(eventless);
    if (!options_.run) return;
    Command start{.kind = Command::Kind::kStartRun, .name = options_.read.file.filename()};
    // A run with no stated start would wait for the first pulse that is declared.
    const bool begins_skipped = recording_.pulses.front().pulse.value > 0;
    if (begins_skipped) start.at = first + instrument_.window_pulses;
    if (band) start.at = first;
    const CommandReply started = command(std::move(start));
    if (!started.error.empty()) throw Error("cannot start a run: {}", started.error);
    progress_.run = started.run;
    const bool moved = std::exchange(first, started.at) != started.at;
    if (begins_skipped && !band && !recording_.begins_with_gap) declare_pulse_before();
    if (moved) jump();
    stop_run(progress_.planned_pulses);
  }

  /// A source that has never sent anything has no values to take back.
  bool is_new(SourceIndex source) const {
    const Standing& standing = sources_[source]->standing();
    return standing.era == 0 && standing.closed == Pulse{} && standing.open.empty();
  }

  /// Without a reading, the earlier pulses' flights could be of any length. That is right unless
  /// the motor stood still, so none keeps the value that an earlier replay left.
  void set_earlier_motors(Pulse from) {
    const std::vector<std::string> steady = steady_motors(recording_);
    std::set<std::string> unwrapping;
    for (const NamedMotor& one : motors_in(instrument_)) {
      if (one.motor.unwraps) unwrapping.insert(one.name);
    }
    for (SourceIndex source = 0; source < sources_.size(); ++source) {
      Batch batch{.closed = from + 1, .jump = true};
      for (const Reading& opening : readings_[source].opening) {
        if (opening.valid && std::ranges::count(steady, opening.name) > 0) {
          batch.readings.push_back({from, opening.name, opening.value});
        } else if (unwrapping.contains(opening.name) && !is_new(source)) {
          batch.readings.push_back({.pulse = from, .name = opening.name, .valid = false});
        }
      }
      if (!batch.readings.empty()) send(*sources_[source], std::move(batch));
    }
  }

  /// Returns their span. The file lacks the events that came during it, so no bank has its charge.
  std::vector<PulseRange> declare_earlier_pulses() {
    Batch batch{.closed = progress_.first_pulse, .jump = true};
    for (const PulseInfo& info : pulses_before(progress_.first_pulse, recording_)) {
      PulseInfo& declared = batch.pulses.emplace_back(declaration(info, 0));
      declared.pulse = info.pulse;
      declared.time_ns = time_before(progress_.first_pulse - info.pulse);
    }
    std::vector<PulseRange> span;
    if (!batch.pulses.empty())
      span = {{std::ranges::min(batch.pulses, {}, &PulseInfo::pulse).pulse, batch.closed}};
    send(*sources_[kTimingSource], std::move(batch));
    return span;
  }

  /// That of the pulse this many IDs before the file's first.
  int64_t time_before(uint64_t ids) const {
    const PulseInfo& next = recording_.pulses.front();
    const int64_t earlier_ns =
        std::llround(static_cast<double>(next.pulse.value + ids) * 1e9 / instrument_.pulse_hz);
    return next.time_ns > earlier_ns ? next.time_ns - earlier_ns : system_ns();
  }

  /// Skipped IDs count as time only after a pulse, as the exported run had. This one is in no run,
  /// and has no charge.
  void declare_pulse_before() {
    const Pulse pulse{progress_.first_pulse.value - 1};
    send(*sources_[kTimingSource],
         {.pulses = {{pulse, time_before(1)}}, .closed = pulse + 1, .jump = true});
  }

  /// The sensors are set just before the first pulse, so that no earlier reading is in force at it.
  void jump(const std::vector<PulseRange>& eventless = {}) {
    for (SourceIndex source = 0; source < sources_.size(); ++source) {
      Batch batch{
          .readings = readings_[source].opening, .closed = progress_.first_pulse, .jump = true};
      if (is_new(source)) std::erase_if(batch.readings, std::not_fn(&Reading::valid));
      for (Reading& reading : batch.readings)
        place(reading, Pulse{progress_.first_pulse.value - 1});
      if (instrument_.sources[source].has_events()) batch.lost = eventless;
      send(*sources_[source], std::move(batch));
    }
    flush();
  }

  CommandReply command(Command order) const {
    return send_command(cluster_, instrument_, "replay", std::move(order));
  }

  void stop_run(uint64_t pulses) {
    if (progress_.run == kNoRun) return;
    const CommandReply stopped = command({.kind = Command::Kind::kStopRun,
                                          .at = progress_.first_pulse + pulses,
                                          .run = progress_.run});
    if (stopped.in_doubt) throw Error("cannot stop run {}: {}", progress_.run, stopped.error);
  }

  /// Returns why it was not obeyed, if it was not.
  std::string change_mask(const Command& order) {
    const CommandReply reply = command(order);
    // If it did not take effect after all, the order to restore is refused for its version.
    if (reply.error.empty() || reply.in_doubt) played_masks_.note_obeyed(order);
    return reply.error;
  }

  void widen_mask(uint64_t index, std::optional<Pulse> at) {
    Command order = played_masks_.order_at(index);
    order.at = at;
    if (const std::string cause = change_mask(order); !cause.empty())
      throw Error("cannot mask the pixels that the file has no counts for: {}", cause);
  }

  /// Timing has sent every pulse before this one, so the change takes effect at once. The first is
  /// ordered even if `join` has done so, since another's plan may have replaced it meanwhile.
  void play_mask(uint64_t index) {
    if (!played_masks_.changes_at(index)) return;
    flush();
    widen_mask(index, progress_.first_pulse + index);
  }

  void restore_mask() {
    const std::optional<Command> order = played_masks_.order_to_restore();
    if (!order) return;
    if (const std::string cause = change_mask(*order); !cause.empty()) {
      note_(fmt::format("the mask of {} was not put back, and may still have the file's pixels: {}",
                        instrument_.name, cause));
    }
  }

  /// So that no run or window waits for pulses that will not come.
  void leave() {
    try {
      if (!give_up_at_ || std::chrono::steady_clock::now() < *give_up_at_)
        stop_run(progress_.pulses);
      for (const auto& source : sources_) std::ignore = source->sign_off(1s);
    } catch (const Error& error) {
      note_(fmt::format("could not sign off: {}", error.what()));
    }
  }

  void play() {
    const Instant start = std::chrono::steady_clock::now();
    const Duration start_wall(system_ns());
    const auto since_start = [&](uint64_t pulses) {
      return Duration(std::llround(static_cast<double>(pulses) * 1e9 / instrument_.pulse_hz));
    };
    Feed feed(instrument_, recording_, router_, progress_.first_pulse);
    auto declared = recording_.pulses.begin();
    for (uint64_t& index = progress_.pulses; index < progress_.planned_pulses; ++index) {
      if (!report({})) return stop_run(index);
      if (!options_.fast) std::this_thread::sleep_until(start + since_start(index + 1));
      if (options_.fast && index % kLeadPulses == 0) flush();
      const Pulse pulse = progress_.first_pulse + index;
      Batch timing{.closed = pulse + 1};
      if (declared != recording_.pulses.end() && declared->pulse.value == index)
        timing.pulses = {declaration(*declared++, (start_wall + since_start(index)).count())};
      // The run's last IDs count as time only if a pulse follows. This one has no run or charge.
      if (timing.pulses.empty() && index + 1 == recording_.length && !recording_.ends_with_gap)
        timing = {.pulses = {{pulse + 1, time_after_end()}}, .closed = pulse + 2};
      play_mask(index);
      play_events(feed, pulse);
      play_readings(index);
      send(*sources_[kTimingSource], std::move(timing));
    }
  }

  int64_t time_after_end() const {
    const PulseInfo& last = recording_.pulses.back();
    if (last.time_ns == kBadTime) return system_ns();
    const auto periods = static_cast<double>(recording_.length - last.pulse.value);
    return last.time_ns + std::llround(periods * 1e9 / instrument_.pulse_hz);
  }

  /// A pulse that the file vetoes gets a bit that the instrument vetoes, if it has none.
  PulseInfo declaration(PulseInfo info, int64_t nominal_ns) const {
    const uint32_t vetoing = masks_.veto_mask;
    if (options_.ignore_masks) {
      info.veto_bits = 0;
      info.held = 0;
    } else if (info.vetoed && (info.veto_bits & vetoing) == 0) {
      info.veto_bits |= std::bit_floor(vetoing);
    }
    if (options_.ignore_charge) info.charge_uah = 0;
    info.pulse = progress_.first_pulse + info.pulse.value;
    if (info.time_ns == kBadTime) info.time_ns = nominal_ns;
    return info;
  }

  /// Makes `batch` the source's last of the pulse.
  void close(Batch& batch, SourceIndex source, Pulse pulse) const {
    const Gaps& gaps = router_.gaps_of(source);
    if (contains(gaps.not_live, Pulse{progress_.pulses})) batch.lost = {{pulse, pulse + 1}};
    if (progress_.pulses == 0) batch.left_out = gaps.left_out;
    if (progress_.pulses + 1 == recording_.length) batch.omission = router_.omission_of(source);
    batch.closed = pulse + 1;
  }

  void play_events(Feed& feed, Pulse pulse) {
    for (bool ended = false; !ended;) {
      Feed::Helping helping = feed.next();
      ended = helping.ends_pulse;
      for (SourceIndex source = 0; source < sources_.size(); ++source) {
        if (!instrument_.sources[source].has_events()) continue;
        std::vector<Batch>& batches = helping.batches[source];
        if (ended) close(batches.back(), source, pulse);
        for (Batch& batch : batches) {
          if (ended || !batch.blocks.empty()) send(*sources_[source], std::move(batch));
        }
      }
      progress_.events += helping.events;
      clamped_ += helping.clamped;
    }
  }

  /// The bounds of its range are signed distances from the first pulse.
  void place(Reading& reading, Pulse pulse) const {
    reading.pulse = pulse;
    if (!reading.has_range()) return;
    for (Pulse* bound : {&reading.earliest, &reading.latest}) {
      const auto id = static_cast<int64_t>(progress_.first_pulse.value + bound->value);
      *bound = std::min(Pulse{static_cast<uint64_t>(std::max<int64_t>(id, 0))}, kPulseLimit - 1);
    }
  }

  void play_readings(uint64_t index) {
    const Pulse pulse = progress_.first_pulse + index;
    for (SourceIndex source = 0; source < readings_.size(); ++source) {
      if (instrument_.sources[source].kind != SourceKind::kSensors) continue;
      const std::vector<Reading>& readings = readings_[source].later;
      Batch batch;
      for (size_t& next = next_reading_[source];
           next < readings.size() && readings[next].pulse.value == index; ++next) {
        if (batch.readings.size() == kMaxBatchItems)
          send(*sources_[source], std::exchange(batch, {}));
        place(batch.readings.emplace_back(readings[next]), pulse);
      }
      close(batch, source, pulse);
      send(*sources_[source], std::move(batch));
    }
  }

  void send(Source& source, Batch batch) {
    while (source.try_send(batch, kWatchInterval) == 0) report(source.trouble());
  }

  void flush() {
    for (const auto& source : sources_) {
      while (!source->flush(kWatchInterval)) report(source->trouble());
    }
  }

  /// Returns false once the replay is to end early.
  bool report(std::string trouble) {
    progress_.trouble = std::move(trouble);
    const Instant now = std::chrono::steady_clock::now();
    if (!watch_(progress_) && !give_up_at_) give_up_at_ = now + kWindDown;
    if (give_up_at_ && now > *give_up_at_)
      throw Error("interrupted before everything sent was acknowledged");
    return !give_up_at_;
  }

  const cluster::Cluster& cluster_;
  const ReplayOptions& options_;
  const Note& note_;
  const std::function<bool(const ReplayProgress&)>& watch_;
  const Instrument instrument_;
  const Recording recording_;
  const Router router_;
  const MaskPlan mask_plan_;
  const PresentMasks masks_;
  PlayedMasks played_masks_;
  const std::vector<SourceReadings> readings_;
  std::vector<size_t> next_reading_;
  std::vector<std::unique_ptr<Source>> sources_;
  uint64_t clamped_ = 0;
  ReplayProgress progress_;
  std::optional<Instant> give_up_at_;
};

}  // namespace

ReplayProgress replay(const cluster::Cluster& cluster, const ReplayOptions& options,
                      const Note& note, const std::function<bool(const ReplayProgress&)>& watch) {
  return Replay(cluster, options, note, watch).run();
}

}  // namespace halvard::nexus
