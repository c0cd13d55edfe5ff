#include "pipeline/reduction/coordinator.hpp"

#include "base/error.hpp"
#include "formats/slices.hpp"
#include "model/instrument/axis_unit.hpp"
#include "model/instrument/reach.hpp"
#include "model/instrument/spelling.hpp"
#include "pipeline/reduction/late_reader.hpp"

namespace halvard::reduction {
namespace {

/// No more jobs are planned while so many replies wait to be added.
constexpr size_t kMostUnadded = 16;

/// Refuses an order that is most likely a mistake. It may read pixel files.
void check_intent(const Instrument& described, const ReductionOrder& order) {
  std::vector<std::string_view> sensors;
  for (const SourceSpec& source : described.sources) {
    for (const Sensor& sensor : source.sensors) sensors.emplace_back(sensor.name);
  }
  for (const SensorRange& range : order.filter.sensors) {
    if (std::ranges::count(sensors, range.sensor) > 0) continue;
    throw Error("there was no sensor '{}' at the first of these pulses; {}", range.sensor,
                suggest(range.sensor, sensors));
  }
  if (const auto cause = check_reach(described, order.histogram)) throw Error("{}", *cause);
}

/// Refuses an order that would get wrong times under one description. It may read pixel files.
void check_times(const Instrument& first, const Instrument& described,
                 const ReductionOrder& order) {
  if (const auto cause = check_time_origin(first, described, order.histogram))
    throw Error("{}. For past pulses, give a reduction the part 'band'", *cause);
  if (const auto cause = order.parts.empty() ? std::nullopt : check_lags(described))
    throw Error("{}", *cause);
}

}  // namespace

Coordinator::Coordinator(Host& host, const Instrument& instrument, Request request,
                         std::function<void(Outcome)> done)
    : host_(host),
      instrument_(instrument),
      request_(std::move(request)),
      done_(std::move(done)),
      settings_(host.env, *host.log, instrument, order_, [this] { plan(); }) {
  request_.order ? begin(*request_.order) : read_order();
}

void Coordinator::read_order() {
  const auto on_entry = [this](const log::Delivery& entry) {
    std::optional<ReductionOrder> order = decode<ReductionOrder>(Bytes::join(entry.parts));
    order ? begin(std::move(*order)) : fail("its order cannot be decoded");
  };
  reader_ = host_.log->read({.stream = instrument_.catalogue_stream(),
                             .from = request_.order_at,
                             .slice = {.whole = true},
                             .on_gone = std::bind_front(&Coordinator::fail, this)},
                            on_entry);
}

void Coordinator::begin(ReductionOrder order) {
  order_ = std::move(order);
  if (order_.late_doubts.empty()) return make_planner({});
  rival_reader_.emplace(
      *host_.log, instrument_.frame_stream(), order_, [this] { ++progress_.steps; },
      std::bind_front(&Coordinator::make_planner, this));
  reader_.reset();
}

void Coordinator::make_planner(SensorRivals late_rivals) {
  const auto& layouts = host_.pieces.roster().layouts;
  std::vector<uint32_t> stripes(instrument_.sources.size(), 1);
  for (SourceIndex source = 0; source < stripes.size(); ++source) {
    const auto layout = layouts.find(instrument_.stream_of(source));
    if (layout != layouts.end() && !layout->second.stripes.empty())
      stripes[source] = static_cast<uint32_t>(layout->second.stripes.size());
  }
  planner_ = std::make_unique<Planner>(instrument_, order_, request_.late, std::move(stripes),
                                       std::move(late_rivals));
  read_late_from(0);
}

void Coordinator::read_late_from(SourceIndex first) {
  const auto next = request_.late.sources.lower_bound(first);
  if (next == request_.late.sources.end() || next->first >= instrument_.sources.size())
    return read_frames();
  const SourceIndex source = next->first;
  reader_ = std::make_unique<LateReader>(
      host_.env, *host_.log,
      log::ReadOptions{.stream = instrument_.stream_of(source), .background = true}, next->second,
      [this, source](Offset entry, const Record& record, const auto& /*body*/) {
        ++progress_.steps;
        if (order_.pulses.contains(record.pulse)) planner_->add_late(source, entry, record);
      },
      [this, source] { read_late_from(source + 1); });
}

void Coordinator::read_frames() {
  dealer_ = std::make_unique<Dealer>(host_, instrument_, order_,
                                     std::bind_front(&Coordinator::add, this));
  reader_ = host_.log->read({.stream = instrument_.frame_stream(),
                             .from = pulses_to_read(order_).begin,
                             .on_gone = std::bind_front(&Coordinator::fail, this),
                             .background = true},
                            std::bind_front(&Coordinator::take, this));
  advance();
}

void Coordinator::take(const log::Delivery& entry) {
  ++progress_.steps;
  std::optional<Commit> commit = decode<Commit>(entry.head);
  if (!commit || commit->format > kCommitFormat) {
    return fail(
        fmt::format("entry {} of {} cannot be decoded", entry.offset, instrument_.frame_stream()));
  }
  unplanned_.push_back(std::move(*commit));
  plan();
}

bool Coordinator::describe_flight(Frame& frame) {
  Window& window = frame.window;
  const PulseRange wanted = pulses_to_read(order_);
  if (order_.parts.empty() || window.end <= wanted.begin || window.begin >= wanted.end) return true;
  if (!flight_plans_.contains(window.settings_version)) {
    const std::shared_ptr<const Settings> settings = settings_.of(window);
    if (!settings) return false;
    const Instrument described = revised(instrument_, settings->revision.parts);
    flight_plans_[window.settings_version] = {flight_plan(described, settings->revision.parts),
                                              motors_in(described)};
  }
  const auto& [plan, motors] = flight_plans_[window.settings_version];
  window.flight.suppose(plan);
  for (const NamedMotor& motor : motors) note_stray(motor, frame);
  return true;
}

void Coordinator::plan() try {
  if (ending_.waiting()) return;
  for (; !unplanned_.empty() && !planner_->has_all_frames(); unplanned_.pop_front()) {
    Commit& commit = unplanned_.front();
    if (commit.frame && !describe_flight(*commit.frame)) break;
    for (auto& [jobs, windows] : planner_->add(commit)) {
      for (const Window& window : windows) note_version(window);
      dealer_->add(std::move(jobs), std::move(windows));
    }
  }
  check_order();
  advance();
} catch (const Error& error) {
  fail(error.what());
}

void Coordinator::note_version(const Window& window) {
  if (std::exchange(newest_version_, window.settings_version) == window.settings_version) return;
  const bool matters = !request_.order || converts_times(order_.histogram);
  if (matters && window.begin < order_.filter.pulses.end) unchecked_.push_back(window);
}

void Coordinator::check_order() try {
  for (; !unchecked_.empty(); unchecked_.pop_front()) {
    const std::shared_ptr<const Settings> settings = settings_.of(unchecked_.front());
    if (!settings) return;
    ++progress_.steps;
    const Instrument described = revised(instrument_, settings->revision.parts);
    axis_unit_ = described_axis_unit(described, order_.histogram);
    if (std::exchange(needs_check_, false))
      offload(std::bind_front(check_intent, described, order_));
    offload(std::bind_front(check_times, instrument_, described, order_));
  }
} catch (const Error& error) {
  fail(error.what());
}

void Coordinator::add(const Job& job, JobReply reply) {
  if (!reply.failure.empty()) return fail(reply.failure);
  ++progress_.steps;
  progress_.events += reply.counts.tallies.saved;
  planner_->note_reply(job, reply.counts.tallies);
  offload([sums = sums_, counts = std::move(reply.counts), late = job.late.has_value()] {
    if (!(late ? sums->late : sums->on_time).add(counts)) throw Error("its counts are malformed");
  });
  advance();
}

void Coordinator::offload(std::function<void()> work) {
  const auto failure = std::make_shared<std::string>();
  const auto attempt = [work = std::move(work), failure] {
    try {
      work();
    } catch (const Error& error) {
      *failure = error.what();
    }
  };
  offloaded_.push_back(host_.threads.run(host_.threads.count, attempt, [this, failure] {
    offloaded_.pop_front();
    failure->empty() ? advance() : fail(*failure);
  }));
}

void Coordinator::advance() try {
  if (ending_.waiting()) return;
  if (!planner_->has_all_frames())
    return reader_->set_paused(!unplanned_.empty() || dealer_->is_full() ||
                               offloaded_.size() > kMostUnadded);
  reader_.reset();
  if (!unchecked_.empty() || !dealer_->is_idle() || !offloaded_.empty()) return;
  if (std::exchange(is_summed_, true))
    return end({{}, progress_.events, sums_->result, axis_unit_});
  offload([sums = sums_, result = planner_->result()]() mutable {
    result.counts = sums->on_time.to_counts();
    result.late_counts = sums->late.to_counts();
    sums->result = encode(result);
    if (sums->result.size() > log::kMaxEntryBytes / 4 * 3) throw Error("its counts are too large");
  });
} catch (const Error& error) {
  fail(error.what());
}

void Coordinator::fail(const std::string& cause) {
  end({cause, progress_.events});
}

void Coordinator::end(Outcome outcome) {
  if (ending_.waiting()) return;
  ending_ = host_.env.after({}, [done = done_, outcome = std::move(outcome)] { done(outcome); });
  if (reader_) reader_->set_paused(true);
}

}  // namespace halvard::reduction
