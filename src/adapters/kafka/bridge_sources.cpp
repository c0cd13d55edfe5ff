#include "adapters/kafka/bridge_sources.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <ranges>

#include "adapters/kafka/batches.hpp"
#include "adapters/kafka/decode.hpp"
#include "adapters/kafka/resume.hpp"
#include "base/error.hpp"
#include "cluster/access/cluster_file.hpp"
#include "model/instrument/joining.hpp"
#include "model/instrument/unit_conversion.hpp"
#include "pipeline/ingest/orders/command_client.hpp"

namespace halvard::kafka {
namespace {

constexpr Duration kLongWait = 5s;
/// Beyond so many, the furthest times are forgotten, as they may be wild.
constexpr size_t kMostReadTimes = size_t{1} << 18;

/// The reading is one of the step's, and may have been moved to a later pulse.
Origin origin_of(const Reading& reading, const Yield& yield) {
  const size_t count =
      std::min<size_t>(reading.pulse - yield.pulses.front().info.pulse + 1, yield.pulses.size());
  for (const NumberedPulse& pulse : std::span(yield.pulses).first(count) | std::views::reverse) {
    const auto found = std::ranges::find_if(pulse.readings, [&](const Reading& one) {
      return one.name == reading.name && one.time_ns == reading.time_ns;
    });
    if (found != pulse.readings.end()) return pulse.reading_origins[found - pulse.readings.begin()];
  }
  return {};
}

bool is_of_no_sensor(std::string_view refusal, const Reading& reading) {
  const std::string lacks = fmt::format("has no sensor '{}'", reading.name);
  return refusal.find(lacks + ';') != std::string::npos ||
         refusal.find(fmt::format("{} at pulse {},", lacks, reading.pulse)) != std::string::npos;
}

/// The sensor's unit, if this is the reading that was refused for having another.
std::optional<std::string> unit_in_force(std::string_view refusal, const Reading& reading) {
  const std::string opening = fmt::format("the sensor '{}' is in \"", reading.name);
  const size_t first = refusal.find(opening);
  const size_t end = refusal.find("\", but its reading is in ", first);
  if (!reading.unit || end == std::string::npos) return std::nullopt;
  // Release f716f8f8's ingests name no pulse.
  if (refusal.find(" at pulse ", end) != std::string::npos &&
      !refusal.ends_with(fmt::format(" at pulse {}", reading.pulse))) {
    return std::nullopt;
  }
  const std::string unit(refusal.substr(first + opening.size(), end - first - opening.size()));
  return unit == reading.unit ? std::nullopt : std::optional(unit);
}

/// A value for a sensor that had no unit was not converted, so it is in Kafka's, which is not known
/// here.
void convert(Reading& reading, const std::string& unit) {
  if (!reading.unit) return;
  const auto change = conversion(*reading.unit, unit);
  reading.valid = reading.valid && change && !reading.unit->empty() && !unit.empty() &&
                  std::isfinite((*change)(reading.value));
  reading.value = reading.valid && change ? (*change)(reading.value) : 0;
  reading.unit = unit;
}

/// Any reading leaves its pulse open or closes it, so it shows in the standing.
bool was_played_by_another(const Standing& standing) {
  if (standing.cursor.empty()) return false;
  const auto cursor = decode<SourceCursor>(standing.cursor);
  return !cursor || !standing.open.empty() ||
         cursor->left_at.value_or(standing.closed) != standing.closed;
}

}  // namespace

BridgeSources::BridgeSources(const cluster::Cluster& cluster, const Instrument& instrument,
                             const Config& config, const std::atomic<bool>& stop)
    : instrument_(instrument),
      notes_in_(first_played(instrument, config)),
      stop_(stop),
      env_("bridge", cluster::network_following_credentials(cluster)),
      commands_(make_command_client(env_, ingest_addresses(instrument))) {
  // Timing is first. Once it has joined, no earlier bridge can save another step.
  for (SourceIndex index = 0; index < instrument.sources.size(); ++index) {
    const SourceSpec& spec = instrument.sources[index];
    if (!plays(config, spec.kind)) continue;
    Source::Options options{.follow_timing = false, .resumes = true};
    // An earlier release's bridge must go on running, or find its sources as it left them.
    const auto check = [&instrument](const Standing& one) { read_cursor(instrument, one.cursor); };
    if (index == kTimingSource) {
      options.pulse_clock_lead_ns = instrument.pulse_clock_lead.count();
      options.check_predecessor = check;
    }
    sources_[index] = std::make_unique<Source>(cluster, instrument.name, spec.name, options);
    const Standing& standing = standings_[index] = sources_[index]->standing();
    if (index == kTimingSource) check(standing);
    if (spec.kind == SourceKind::kSensors && was_played_by_another(standing)) {
      readings_displaced_ = true;
    }
    if (!standing.closed_by.empty()) {
      closed_sources_.push_back(spec.name);
      spdlog::warn("{} closed {}. What it had not saved of the pulses before {} is late.",
                   standing.closed_by, spec.name, standing.closed);
    }
  }
  // Until a life has given a cursor, its death ends its sensors' values, and Kafka may be long in
  // answering or lack a topic.
  for (const auto& [index, standing] : standings_) {
    if (instrument.sources[index].kind != SourceKind::kSensors) continue;
    if (readings_displaced_ || standing.cursor.empty() || standing.closed == Pulse{}) continue;
    send(index, {.closed = standing.closed, .jump = true, .cursor = standing.cursor});
  }
  flush_all();
}

Pulse BridgeSources::first_free() const {
  Pulse first{1};
  for (const auto& [index, standing] : standings_) {
    first = std::max(first, standing.closed);
    if (!standing.open.empty()) first = std::max(first, standing.open.back().pulse + 1);
  }
  return first;
}

void BridgeSources::save(const Cursor& cursor, int64_t passed_ns) {
  flush_all();
  Batch batch{.cursor = encode(cursor), .closed_ns = passed_ns};
  if (passed_ns != 0) batch.closed = declared();
  send_timing({std::move(batch)});
  readings_displaced_ = false;
}

void BridgeSources::deliver(const Instrument& dealt, Cursor& cursor, const Yield& yield,
                            Delivery delivery, const Tell& tell) {
  Pulse sent = delivery == Delivery::kOrders ? Pulse::max() : declared();
  flush_all();
  // Each order goes between the pulses, so that a backlog's runs are not all planned at once.
  for (bool saved = delivery != Delivery::kAll;; saved = false) {
    const bool ordering = cursor.orders_given < yield.orders.size();
    const Pulse end = ordering ? *yield.orders[cursor.orders_given].command.at : Pulse::max();
    std::vector<Batch> batches = timing_batches(yield, sent, end);
    if (batches.empty() && !saved) batches.emplace_back();
    if (!saved) batches.front().cursor = encode(cursor);
    if (!ordering && yield.pulses.empty() && delivery == Delivery::kAll) {
      batches.back().closed = declared();
      batches.back().closed_ns = yield.passed_ns;
    }
    send_timing(std::move(batches));
    if (!ordering) break;
    sent = std::max(sent, end);
    const auto& [origin, command] = yield.orders[cursor.orders_given];
    const std::string refusal = give_next_order(cursor, command);
    if (!refusal.empty()) tell({origin, "run", refusal});
  }
  if (delivery == Delivery::kOrders) return;
  // Those of sensors come last, because each of their batches is waited for.
  for (const bool events : {true, false}) {
    if (events && delivery == Delivery::kAllButCursorAndEvents) continue;
    for (const auto& [index, standing] : standings_) {
      if (index == kTimingSource || instrument_.sources[index].has_events() != events) continue;
      const auto source = dealt.find_source(instrument_.sources[index].name);
      if (!source) continue;
      for (Batch& batch : batches_for(dealt, *source, standing, *cursor.step, yield)) {
        if (batch.readings.empty()) {
          send(index, std::move(batch));
        } else {
          send_readings(index, std::move(batch), yield, tell);
        }
      }
    }
  }
}

void BridgeSources::deliver_remainder(const Instrument& dealt, const Step& step, const Yield& yield,
                                      bool is_repeated, Pulse next, const Tell& tell) {
  bring_timing_to(next);
  for (const auto& [index, standing] : standings_) {
    const bool has_events = instrument_.sources[index].has_events();
    if (index == kTimingSource || (has_events && !is_repeated)) continue;
    const auto source = dealt.find_source(instrument_.sources[index].name);
    if (!source) continue;
    auto rest = remainder_for(dealt, *source, standing, step, yield, next);
    if (rest) send_readings(index, *std::move(rest), yield, tell);
  }
}

/// The description in force may lack a sensor that the bridge knows, or give it another unit. Only
/// the ingest knows from which pulse. A batch is refused whole, so it goes again with that sensor's
/// readings mended from the refused one on. Nothing follows it until it is saved.
void BridgeSources::send_readings(SourceIndex index, Batch batch, const Yield& yield,
                                  const Tell& tell) {
  while (true) {
    Reading refused;
    std::optional<std::string> unit;
    try {
      send(index, batch);
      return flush(*sources_.at(index));
    } catch (const Error& error) {
      const auto found = std::ranges::find_if(batch.readings, [&](const Reading& reading) {
        unit = unit_in_force(error.what(), reading);
        return unit || is_of_no_sensor(error.what(), reading);
      });
      if (found == batch.readings.end()) throw;
      refused = *found;
    }
    if (!unit) {
      leave_out(index, refused, batch, yield, tell);
      continue;
    }
    for (Reading& reading : batch.readings) {
      if (reading.name == refused.name && reading.pulse >= refused.pulse) convert(reading, *unit);
    }
    tell({.origin = origin_of(refused, yield),
          .kind = "unit",
          .cause = fmt::format("'{}' is now described in {:?}", refused.name, *unit),
          .time_ns = refused.time_ns,
          .refused_sensor = refused.name,
          .sensor_unit = unit});
  }
}

void BridgeSources::leave_out(SourceIndex index, const Reading& refused, Batch& batch,
                              const Yield& yield, const Tell& tell) {
  const auto cause = fmt::format("a reading of '{}' came while that was no sensor", refused.name);
  std::erase_if(batch.readings, [&](const Reading& reading) {
    if (reading.name != refused.name || reading.pulse < refused.pulse) return false;
    tell({.origin = origin_of(reading, yield),
          .kind = "unknown_source",
          .cause = cause,
          .time_ns = reading.time_ns,
          .refused_sensor = refused.name});
    return true;
  });
  send(index, {.omission = shortened(cause)});
}

/// One at a time, so that nothing follows a refused cursor.
void BridgeSources::send_timing(std::vector<Batch> batches) {
  for (Batch& batch : batches) {
    send(kTimingSource, std::move(batch));
    flush(*sources_.at(kTimingSource));
  }
}

/// A stop names the run that its start began, so it cannot end anyone else's.
std::string BridgeSources::give_next_order(Cursor& cursor, Command command) {
  ++cursor.orders_given;
  if (command.kind == Command::Kind::kSetVetoMask) return give(command).error;
  if (command.kind == Command::Kind::kStopRun) {
    if (!cursor.started) return "";
    command.run = *cursor.started;
    return give(command).error;
  }
  const CommandReply reply = give(command);
  cursor.started = reply.error.empty() ? std::optional(reply.run) : std::nullopt;
  if (!reply.error.empty() && notes_in_ != kTimingSource) {
    const auto cause = fmt::format("Kafka's run '{}' did not start: {}", command.name, reply.error);
    send(notes_in_, {.omission = shortened(cause)});
  }
  return reply.error;
}

/// Ingest holds any other source's leap until timing has made it. The first ID is no leap.
void BridgeSources::bring_timing_to(Pulse pulse) {
  if (pulse > std::max(declared(), Pulse{1})) send_timing({{.closed = pulse, .jump = true}});
}

void BridgeSources::declare_unsent(const Instrument& dealt, const Progress& progress) {
  bring_timing_to(progress.next_pulse);
  for (const auto& [index, standing] : standings_) {
    const Pulse closed = standing.closed;
    const Pulse open = progress.open_of(instrument_.sources[index]);
    if (open == Pulse::max()) continue;
    const bool is_new =
        standing.cursor.empty() || !dealt.find_source(instrument_.sources[index].name);
    const Pulse lost_end = is_new ? progress.next_pulse : open;
    const Bytes cursor = standing.cursor.empty() ? encode(SourceCursor{}) : standing.cursor;
    // A life begins with a bare watermark, so that it is live before its first event.
    if (closed != Pulse{}) send(index, {.closed = closed, .jump = true, .cursor = cursor});
    if (closed >= lost_end) continue;
    Batch batch{.closed = std::max(closed, open), .jump = true, .cursor = cursor};
    if (closed != Pulse{}) batch.lost = {{closed, lost_end}};
    send(index, std::move(batch));
  }
}

void BridgeSources::sign_off(const Progress& progress) {
  // Timing is last, so that no window that it cuts waits for the others.
  for (auto entry = sources_.rbegin(); entry != sources_.rend(); ++entry) {
    const auto& [index, source] = *entry;
    if (progress.open_of(instrument_.sources[index]) < progress.next_pulse) {
      continue;
    }
    send(index, {.sign_off = true});
    flush(*source);
  }
}

void BridgeSources::check() {
  for (const auto& [index, source] : sources_) std::ignore = source->flush({});
}

bool BridgeSources::was_closed_by_order() const {
  return !sources_.at(kTimingSource)->failed() &&
         std::ranges::any_of(sources_ | std::views::values, [](const auto& source) {
           return source->trouble().find("ordered this source closed") != std::string::npos;
         });
}

uint64_t BridgeSources::saved_events() const {
  uint64_t events = 0;
  for (const auto& [index, source] : sources_) events += source->totals().saved_events;
  return events;
}

std::vector<SourceIndex> BridgeSources::newly_suspended() {
  std::vector<SourceIndex> suspended;
  for (const auto& [index, source] : sources_) {
    const uint64_t times = source->totals().suspensions;
    if (std::exchange(suspensions_[index], times) != times) suspended.push_back(index);
  }
  return suspended;
}

void BridgeSources::send(SourceIndex index, Batch batch) {
  Standing& standing = standings_.at(index);
  standing.closed = std::max(standing.closed, batch.closed);
  if (batch.cursor && instrument_.sources[index].kind == SourceKind::kSensors) {
    SourceCursor cursor = decode<SourceCursor>(*batch.cursor).value_or(SourceCursor());
    // Until timing's cursor tells of another program's readings, this one must go on showing them.
    cursor.left_at = readings_displaced_ ? Pulse::max() : standing.closed;
    batch.cursor = encode(cursor);
  }
  if (batch.cursor) standing.cursor = *batch.cursor;
  Source& source = *sources_.at(index);
  const Instant given_at = env_.now() - age_of(batch);
  if (!batch.pulses.empty()) {
    first_read_.erase(first_read_.begin(), first_read_.upper_bound(batch.pulses.back().time_ns));
  }
  while (source.try_send(batch, kLongWait, given_at) == 0) keep_waiting(source.trouble());
}

void BridgeSources::note_read(int64_t time_ns) {
  first_read_.try_emplace(time_ns, env_.now());
  if (first_read_.size() > kMostReadTimes) first_read_.erase(std::prev(first_read_.end()));
}

/// A pulse is at least as old as its first message. Only a clock could say by how much more.
Duration BridgeSources::age_of(const Batch& batch) const {
  if (batch.pulses.empty() || batch.pulses.back().time_ns <= 0) return {};
  const int64_t time_ns = batch.pulses.back().time_ns;
  const auto read = first_read_.find(time_ns);
  return read == first_read_.end() ? Duration{} : env_.now() - read->second;
}

void BridgeSources::flush(Source& source) {
  while (!source.flush(kLongWait)) keep_waiting(source.trouble());
}

void BridgeSources::flush_all() {
  for (const auto& [index, source] : sources_) flush(*source);
}

void BridgeSources::keep_waiting(const std::string& trouble) {
  if (stop_) throw Interrupted{};
  spdlog::warn("Waiting for {}. {}", instrument_.name, trouble);
}

CommandReply BridgeSources::give(const Command& command) {
  while (true) {
    std::optional<CommandReply> reply;
    const Pending sending =
        commands_->send(command, [&](CommandReply answer) { reply = std::move(answer); });
    if (!env_.run_until([&] { return reply.has_value(); }) || !reply) continue;
    if (!reply->in_doubt) return *reply;
    keep_waiting(reply->error);
  }
}

}  // namespace halvard::kafka
