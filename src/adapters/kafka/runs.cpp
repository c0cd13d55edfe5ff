#include "adapters/kafka/runs.hpp"

#include <strings.h>

#include <algorithm>

namespace halvard::kafka {
namespace {

constexpr size_t kRememberedStarts = 32;

bool have_ids(const Job& one, const Job& other) {
  return !one.id.empty() && !other.id.empty();
}

/// A name may be used again, so it matches only a run that starts by the stop's time.
bool stops(const Job& stop, const Job& run) {
  if (have_ids(stop, run)) return stop.id == run.id;
  return stop.name == run.name && run.start_ns <= stop.stop.time_ns;
}

uint64_t hash_of(const Job& start) {
  return checksum(encode(std::pair(start.name, start.id)).span(), start.start_ns);
}

/// The newer stop wins, unless the older had taken effect when it was written. That way a backlog
/// gives the same run as live data does.
bool replaces(const RunStop& newer, const RunStop& older, int64_t clock_lead_ns) {
  const bool planned_in_hindsight =
      older.planned && older.time_ns <= older.written_ns + clock_lead_ns;
  return std::min(newer.time_ns, newer.written_ns + clock_lead_ns) < older.time_ns ||
         planned_in_hindsight;
}

Incident of_another_instrument(Origin origin, const std::string& name, int64_t time_ns) {
  return {origin, "other_instrument", fmt::format("it starts a run of '{}'", name), time_ns};
}

}  // namespace

std::optional<Incident> Runs::take(const Record& record, const RunMessage& message,
                                   bool restoring) {
  const int64_t stated = message.starts ? message.start_ns : message.stop_ns;
  const int64_t written_ns = record.written_ns + lead_ns();
  const int64_t shift_ns = message.clock_lead_ns ? 0 : lead_ns();
  const int64_t time_ns = stated == 0 ? written_ns : stated + shift_ns;
  const std::string own = config_.instrument_name.value_or(instrument_.name);
  const bool names_this = strcasecmp(message.instrument.c_str(), own.c_str()) == 0;
  const std::string other = names_this ? "" : message.instrument;
  // Only a topic that instruments share has starts with no run's name.
  if (!other.empty() && (config_.instrument_name || message.name.empty())) {
    return of_another_instrument(record.origin, other, time_ns);
  }
  // A stop may be as far ahead as it likes.
  if (!is_date(time_ns) && (message.starts || time_ns < written_ns)) {
    return Incident{record.origin, "bad_time", "a run's time is not in milliseconds since 1970",
                    time_ns,       0,          kTimingSource};
  }
  Job job{message.name, message.job, time_ns, {time_ns, written_ns, message.starts}};
  if (!message.starts) {
    stops_[{written_ns, record.origin}] = {std::move(job), message.clock_lead_ns.has_value(),
                                           message.aborts};
    return std::nullopt;
  }
  job.stop.time_ns = message.stop_ns + shift_ns >= time_ns ? message.stop_ns + shift_ns : kNeverNs;
  if (!restoring || time_ns > progress_.closed_ns) {
    const std::string& unnamed = message.file.empty() ? message.job : message.file;
    starts_[{time_ns, record.origin}] = {job,
                                         job.name.empty() ? unnamed : job.name,
                                         other,
                                         names_this,
                                         message.clock_lead_ns,
                                         message.periods};
  }
  return std::nullopt;
}

void Runs::take(const Record& record, const VetoMaskMessage& message, bool is_past) {
  const bool dated =
      is_date(message.time_ns) && message.time_ns - kMaxClockLeadNs <= record.written_ns;
  const Key key{(dated ? message.time_ns : record.written_ns) + lead_ns(), record.origin};
  if (is_past) {
    std::erase_if(masks_, [&](const auto& mask) {
      const auto [time_ns, origin] = mask.first;
      if (origin.partition != record.origin.partition || time_ns > key.first) return false;
      held_.skip(origin);
      return true;
    });
  }
  masks_[key] = message.mask;
}

bool Runs::is_awaited(const Job& stop) const {
  return std::ranges::any_of(starts_, [&](const auto& start) {
    const Job& run = start.second.job;
    return stops(stop, run) && (have_ids(stop, run) || run.start_ns < stop.stop.time_ns);
  });
}

bool Runs::is_a_successors(const Job& stop) const {
  return std::ranges::any_of(starts_, [&](const auto& start) {
    const Job& run = start.second.job;
    return stops(stop, run) && run.start_ns < stop.stop.time_ns &&
           run.stop.written_ns <= stop.stop.written_ns;
  });
}

bool Runs::is_repeat(const Job& job) {
  std::vector<uint64_t>& begun = progress_.begun;
  const uint64_t hash = hash_of(job);
  if (std::ranges::count(begun, hash) > 0) return true;
  if (begun.size() == kRememberedStarts) begun.erase(begun.begin());
  begun.push_back(hash);
  return false;
}

void Runs::cancel(const Job& run, int64_t written_ns) {
  std::erase(progress_.begun, hash_of(run));
  std::erase_if(starts_, [&](const auto& start) {
    const Job& job = start.second.job;
    const bool cancelled = hash_of(job) == hash_of(run) && job.stop.written_ns <= written_ns;
    if (cancelled) held_.skip(start.first.second);
    return cancelled;
  });
}

void Runs::match_stops() {
  std::optional<Job>& open = progress_.run;
  for (auto entry = stops_.begin(); open && entry != stops_.end();) {
    auto& [stop, by_pulse_clock, aborts] = entry->second;
    if (!stops(stop, *open) || (have_ids(stop, *open) ? is_a_successors(stop) : is_awaited(stop))) {
      ++entry;
      continue;
    }
    const int64_t further_ns = progress_.run_clock_lead_ns;
    if (!by_pulse_clock) stop.stop.time_ns += further_ns;
    if (replaces(stop.stop, open->stop, further_ns)) {
      open->stop = stop.stop;
      progress_.run_aborted = aborts;
    }
    if (stop.stop.time_ns <= open->start_ns) cancel(*open, stop.stop.written_ns);
    held_.skip(entry->first.second);
    entry = stops_.erase(entry);
  }
}

int64_t Runs::next_ns() const {
  return std::min(
      {progress_.run ? progress_.run->stop.time_ns : kNeverNs,
       starts_.empty() ? kNeverNs : starts_.begin()->first.first,
       masks_.empty() ? kNeverNs : masks_.begin()->first.first + progress_.run_clock_lead_ns});
}

std::optional<std::pair<int64_t, Origin>> Runs::start_after(size_t earlier) const {
  if (starts_.size() <= earlier) return std::nullopt;
  return std::next(starts_.begin(), static_cast<ptrdiff_t>(earlier))->first;
}

void Runs::pass(Yield& yield) {
  const int64_t time_ns = next_ns();
  std::optional<Job>& open = progress_.run;
  if (open && open->stop.time_ns == time_ns) {
    const auto runs = std::ranges::find_if(
        places_, [&](const Place& place) { return config_.topics.at(place.partition.topic).runs; });
    stop({runs == places_.end() ? 0 : static_cast<size_t>(runs - places_.begin()), -1}, time_ns,
         yield);
    return;
  }
  if (starts_.empty() || starts_.begin()->first.first != time_ns) return set_mask(yield);
  const auto entry = starts_.extract(starts_.begin());
  const Origin origin = entry.key().second;
  const auto& [job, title, other_instrument, names_this, clock_lead_ns, periods] = entry.mapped();
  // If it is passed over, no pulse is cut here, and so its time does not say that it is done with.
  held_.skip(origin);
  progress_.named = progress_.named || names_this;
  if (progress_.named && !other_instrument.empty()) {
    yield.incidents.push_back(of_another_instrument(origin, other_instrument, time_ns));
    return;
  }
  const bool going_on = open && have_ids(*open, job) && open->id == job.id;
  if (recovers(job)) {
    std::ignore = is_repeat(job);
    open = job;
    progress_.run_aborted = false;
  } else if (!going_on && !is_repeat(job)) {
    if (open) stop(origin, time_ns, yield);
    start(origin, entry.mapped(), yield);
  }
  match_stops();
}

bool Runs::recovers(const Job& job) const {
  const std::optional<Job>& open = progress_.run;
  return open && progress_.run_aborted && job.name == open->name &&
         job.start_ns == open->start_ns && std::ranges::count(progress_.begun, hash_of(job)) == 0;
}

void Runs::start(Origin origin, const Start& start, Yield& yield) {
  const int64_t time_ns = start.job.start_ns;
  progress_.run = start.job;
  progress_.run_clock_lead_ns = start.clock_lead_ns.value_or(lead_ns()) - lead_ns();
  order(Command::Kind::kStartRun, origin, time_ns, start.title, yield);
  if (start.periods <= 1) return;
  const auto cause =
      fmt::format("the run has {} periods, which its totals add together", start.periods);
  yield.incidents.push_back({origin, "run", cause, time_ns});
  yield.omissions.push_back({kTimingSource, progress_.next_pulse, 0, cause});
}

void Runs::set_mask(Yield& yield) {
  const auto entry = masks_.extract(masks_.begin());
  const auto [time_ns, origin] = entry.key();
  held_.skip(origin);
  if (time_ns + progress_.run_clock_lead_ns <= progress_.last_pulse_ns) {
    yield.incidents.push_back({origin, "late",
                               "a veto mask came too late to take effect at its time", time_ns, 0,
                               kTimingSource});
  }
  const Bytes identity = encode(std::pair(time_ns, std::pair(origin.offset, entry.mapped())));
  yield.orders.push_back({origin,
                          {.kind = Command::Kind::kSetVetoMask,
                           .id = checksum(identity.span(), progress_.next_pulse.value) | 1U,
                           .by = "kafka",
                           .at = progress_.next_pulse,
                           .veto_mask = entry.mapped()}});
}

void Runs::stop(Origin origin, int64_t time_ns, Yield& yield) {
  order(Command::Kind::kStopRun, origin, time_ns, "", yield);
  if (std::exchange(progress_.run_aborted, false)) yield.orders.back().command.by = "kafka (abort)";
  progress_.run.reset();
}

/// The id follows from the step, so an order that is given again has no second effect.
void Runs::order(Command::Kind kind, Origin origin, int64_t time_ns, const std::string& title,
                 Yield& yield) {
  progress_.closed_ns = std::max(progress_.closed_ns, time_ns);
  if (time_ns <= progress_.last_pulse_ns) {
    const auto cause = fmt::format("the run's {} came {:.1f} s too late to take effect at its time",
                                   kind == Command::Kind::kStartRun ? "start" : "stop",
                                   to_seconds(Duration(progress_.last_pulse_ns - time_ns)));
    yield.incidents.push_back({origin, "late", cause, time_ns});
    const Pulse inside = progress_.next_pulse - (kind == Command::Kind::kStartRun ? 0 : 1);
    yield.omissions.push_back({kTimingSource, inside, 0, cause});
  }
  const Bytes identity =
      encode(std::pair(progress_.run, std::pair(kind, progress_.next_pulse.value)));
  const uint64_t id = checksum(identity.span(), yield.orders.size()) | 1U;
  yield.orders.push_back(
      {origin, {.kind = kind, .id = id, .by = "kafka", .at = progress_.next_pulse, .name = title}});
}

void Runs::expire_stops(int64_t horizon_ns, Yield& yield) {
  std::erase_if(stops_, [&](const auto& entry) {
    const auto& [written_ns, origin] = entry.first;
    const Job& stop = entry.second.job;
    if (std::min(written_ns, stop.stop.time_ns) > horizon_ns || is_awaited(stop)) return false;
    const auto cause = fmt::format("'{}' is not running", stop.name.empty() ? stop.id : stop.name);
    yield.incidents.push_back({origin, "run", cause, stop.stop.time_ns});
    held_.skip(origin);
    return true;
  });
}

void Runs::list(std::vector<HeldTime>& times) const {
  for (const auto& [key, start] : starts_) times.push_back({key.second, key.first, key.first});
  for (const auto& [key, stop] : stops_) {
    times.push_back({key.second, stop.job.stop.time_ns, stop.job.stop.time_ns});
  }
  for (const auto& [key, mask] : masks_) times.push_back({key.second, key.first, key.first});
}

}  // namespace halvard::kafka
