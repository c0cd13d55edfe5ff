#include "pipeline/root/tracer.hpp"

#include <spdlog/spdlog.h>

#include "formats/summary_stream.hpp"
#include "model/instrument/names.hpp"
#include "runtime/wall_clock_uses.hpp"
#include "storage/log/placement.hpp"

namespace halvard::root {
namespace {

constexpr std::array kSteps{"timing", "log", "source", "node", "fold", "root", "commit"};
/// Lateness is measured against the earliest of so many windows.
constexpr size_t kUsualWindows = 100;
/// More than this shows that a clock has changed, or that pulses are not played in real time.
constexpr Duration kMostLateness = 60s;
/// Times further apart than this are not from two clocks that run now, as in a replay.
constexpr Duration kMostClockError = std::chrono::hours(24);
/// Slow frames this near each other, with one cause, have one trace and one line in the log.
constexpr Duration kOneStall = 1s;

std::string step_metric(std::string_view step) {
  return fmt::format("slow_frames_total/{}", step);
}

std::vector<Address> own_logs_of(const log::Roster& roster, const std::string& stream) {
  std::vector<Address> nodes = log::preferred_nodes(roster, stream);
  nodes.resize(std::min(nodes.size(), log::kCopies));
  return nodes;
}

}  // namespace

Duration Tracer::Lateness::of(int64_t sent_ns, int64_t came_ns) {
  if (delays_ns_.size() == kUsualWindows) delays_ns_.pop_front();
  delays_ns_.push_back(time_between(sent_ns, came_ns));
  const Duration late(time_between(std::ranges::min(delays_ns_), delays_ns_.back()));
  const bool live = Duration(std::abs(delays_ns_.back())) < kMostClockError;
  return live && late < kMostLateness ? late : Duration{};
}

Tracer::Tracer(Env& env, const Instrument& instrument, const log::Roster& roster)
    : env_(env),
      instrument_(instrument),
      timing_logs_(own_logs_of(roster, instrument.stream_of(kTimingSource))),
      summary_logs_(own_logs_of(roster, summary_stream(instrument))) {}

void Tracer::lead(std::optional<uint32_t> former) {
  former_leader_.reset();
  if (former) former_leader_ = address_in(instrument_.name, process_name("root", *former));
  led_from_ = env_.now();
  appended_.clear();
}

void Tracer::note_window(const TimedWindow& timed) {
  const Window& window = timed.window;
  if (window.pulses.empty()) return;
  const int64_t known_ns = time_after(label_ns(env_), (timed.known_at - env_.now()).count());
  if (starts_.size() == kMaxOpen) starts_.erase(starts_.begin());
  starts_[window.begin] = {timing_lateness_.of(window.pulses.back().time_ns, timed.received_ns),
                           log_lateness_.of(timed.received_ns, known_ns),
                           timed.known_at + instrument_.close_delay};
}

void Tracer::note_append(const Frame& frame, uint64_t number, LastPart last) {
  const auto start = starts_.extract(frame.window.begin);
  if (!start) return;
  appended_.push_back({Offset{frame.seq}, number, start.mapped(), std::move(last), env_.now()});
}

void Tracer::on_published(Offset end) {
  for (; !appended_.empty() && appended_.front().end <= end; appended_.pop_front()) {
    SlowFrame frame = trace_of(appended_.front());
    if (frame.seconds() > to_seconds(kSlow)) keep(std::move(frame));
  }
}

SlowFrame Tracer::trace_of(const Appended& frame) const {
  const auto& [source, journey, children] = frame.last;
  const Instant closed = std::max(frame.start.due, journey.closed_at);
  const Instant gathered = std::max(closed, journey.gathered_at);
  const Instant appended = std::max(gathered, frame.at);
  const Duration folding = std::clamp(journey.folding, Duration{}, gathered - closed);
  const bool inherited = former_leader_ && gathered < led_from_;
  // For each step, how long it took and whom it waited for.
  const std::array<std::pair<Duration, std::vector<std::string>>, kSteps.size()> steps{{
      {frame.start.timing, {instrument_.sources[kTimingSource].name}},
      {frame.start.log, timing_logs_},
      {closed - frame.start.due, {instrument_.sources[source].name}},
      {gathered - closed - folding, children},
      {folding, children},
      {appended - gathered, {inherited ? *former_leader_ : env_.address()}},
      {std::max(env_.now(), appended) - appended, summary_logs_},
  }};
  SlowFrame trace{frame.number};
  for (size_t step = 0; step < steps.size(); ++step)
    trace.steps.emplace_back(kSteps.at(step), to_seconds(steps.at(step).first));
  trace.awaited =
      std::ranges::max_element(steps, {}, [](const auto& step) { return step.first; })->second;
  return trace;
}

void Tracer::keep(SlowFrame frame) {
  const Instant now = env_.now();
  const auto [step, seconds] = frame.longest_step();
  ++metrics_[step_metric(step)];
  for (const std::string& name : frame.awaited)
    ++metrics_[fmt::format("{}/{}", kAwaitedMetric, name)];
  if (now - logged_at_ > kOneStall) {
    logged_at_ = now;
    spdlog::info("frame {} took {:.0f} ms, {:.0f} of them in the step '{}', waiting for {}",
                 frame.number, 1e3 * frame.seconds(), 1e3 * seconds, step,
                 fmt::join(frame.awaited, ", "));
  }

  std::erase_if(traces_, [now](const Trace& trace) { return now - trace.at > kKeptFor; });
  for (Trace& trace : traces_) {
    if (now - trace.at > kOneStall || trace.frame.longest_step().first != step) continue;
    frame.frames = ++trace.frame.frames;
    if (frame.seconds() > trace.frame.seconds()) trace.frame = std::move(frame);
    trace.at = now;
    return;
  }
  traces_.push_back({std::move(frame), now});
  if (traces_.size() <= kMaxTraces) return;
  // The newest may be only the start of its stall.
  traces_.erase(std::ranges::min_element(traces_.begin(), traces_.end() - 1, {},
                                         [](const Trace& one) { return one.frame.seconds(); }));
}

void Tracer::add_to(Report& report) const {
  report.metrics.insert(metrics_.begin(), metrics_.end());
  for (const char* step : kSteps) report.metrics.try_emplace(step_metric(step));
  for (Trace trace : traces_) {
    if (env_.now() - trace.at > kKeptFor) continue;
    trace.frame.age_seconds = to_seconds(env_.now() - trace.at);
    report.parts.push_back(trace.frame.to_part());
  }
}

}  // namespace halvard::root
