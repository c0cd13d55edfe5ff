#include "kafka/outlet.hpp"

#include <spdlog/spdlog.h>

#include "base/error.hpp"
#include "ingest/ingest.hpp"
#include "kafka/batches.hpp"

namespace halvard::kafka {
namespace {

constexpr Duration kLongWait = 5s;

bool plays(const Config& config, SourceKind kind) {
  if (kind == SourceKind::kDetector) return config.uses(&TopicUse::detectors);
  if (kind == SourceKind::kMonitor) return config.uses(&TopicUse::monitors);
  return kind == SourceKind::kTiming || config.uses(&TopicUse::readings);
}

}  // namespace

Outlet::Outlet(const cluster::Cluster& cluster, const Instrument& instrument, const Config& config,
               const std::atomic<bool>& stop)
    : instrument_(instrument),
      stop_(stop),
      env_("bridge", cluster.network()),
      commands_(make_command_client(env_, ingest_addresses(instrument))) {
  // Timing is first. Once it has joined, no earlier bridge can save another step.
  for (SourceIndex index = 0; index < instrument.sources.size(); ++index) {
    const SourceSpec& spec = instrument.sources[index];
    if (!plays(config, spec.kind)) continue;
    sources_[index] = std::make_unique<Source>(cluster, instrument.name, spec.name,
                                               Source::Options{.follow_timing = false});
    if (const std::string& by = sources_[index]->standing().closed_by; !by.empty()) {
      spdlog::warn("{} closed {}. What it had not saved of the pulses before {} is left out.", by,
                   spec.name, sources_[index]->standing().closed);
    }
  }
}

Pulse Outlet::first_free() const {
  Pulse first{1};
  for (const auto& [index, source] : sources_) {
    const Standing& standing = source->standing();
    first = std::max(first, standing.closed);
    if (!standing.open.empty()) first = std::max(first, standing.open.back().pulse + 1);
  }
  return first;
}

void Outlet::save(const Cursor& cursor) {
  flush_all();
  Source& timing = *sources_.at(kTimingSource);
  send(timing, {.cursor = encode(cursor)});
  flush(timing);
}

std::vector<Incident> Outlet::deliver(const Cursor& cursor, const Yield& yield) {
  Source& timing = *sources_.at(kTimingSource);
  std::vector<Batch> pulses =
      batches_for(instrument_, kTimingSource, timing.standing(), yield.pulses);
  // An order must come before its pulse is closed, so a step with closed pulses has given them all.
  const bool begun =
      !yield.pulses.empty() && yield.pulses.front().info.pulse < timing.standing().closed;
  std::vector<Incident> refusals;
  if (yield.orders.empty() && !pulses.empty()) {
    flush_all();
    pulses.front().cursor = encode(cursor);
  } else {
    save(cursor);
  }
  for (const auto& [origin, command] : begun ? std::vector<RunOrder>() : yield.orders) {
    const CommandReply reply = give(command);
    if (!reply.error.empty()) refusals.push_back({origin, "run", reply.error});
  }
  // One at a time, so that nothing follows a refused cursor.
  for (Batch& batch : pulses) {
    send(timing, std::move(batch));
    flush(timing);
  }
  for (const auto& [index, source] : sources_) {
    if (index == kTimingSource) continue;
    for (Batch& batch : batches_for(instrument_, index, source->standing(), yield.pulses)) {
      send(*source, std::move(batch));
    }
  }
  return refusals;
}

void Outlet::sign_off() {
  // Timing is last, so that no window that it cuts waits for the others.
  for (auto source = sources_.rbegin(); source != sources_.rend(); ++source) {
    send(*source->second, {.sign_off = true});
    flush(*source->second);
  }
}

uint64_t Outlet::saved_events() const {
  uint64_t events = 0;
  for (const auto& [index, source] : sources_) events += source->totals().saved_events;
  return events;
}

void Outlet::send(Source& source, Batch batch) {
  while (source.try_send(batch, kLongWait) == 0) keep_waiting(source.trouble());
}

void Outlet::flush(Source& source) {
  while (!source.flush(kLongWait)) keep_waiting(source.trouble());
}

void Outlet::flush_all() {
  for (const auto& [index, source] : sources_) flush(*source);
}

void Outlet::keep_waiting(const std::string& trouble) {
  if (stop_) throw Interrupted{};
  spdlog::warn("Waiting for {}. {}", instrument_.name, trouble);
}

CommandReply Outlet::give(const Command& command) {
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
