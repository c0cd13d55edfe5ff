// Numbering pulses and passing run boundaries, in order of time.

#include <algorithm>
#include <cmath>
#include <set>
#include <utility>

#include "adapters/kafka/assembler.hpp"
#include "adapters/kafka/sealing.hpp"
#include "adapters/kafka/unreadable.hpp"
#include "pipeline/ingest/checks/admission.hpp"

namespace halvard::kafka {
namespace {

/// Two pu00s whose times differ by no more than this, and an eighth of a period, are one pulse's.
constexpr int64_t kMaxRepeatNs = Duration(1ms).count();
/// The rate is judged after each stretch of so many pulses, and measured over up to the second.
constexpr int64_t kRatePulses = 16;
constexpr int64_t kMostRatePulses = 1024;
/// A source that follows the mains strays by less than one part in so many. Jitter adds a period.
constexpr int64_t kRateParts = 200;
/// The rest of a long silence is filled by later steps.
constexpr size_t kMostStepPulses = size_t{1} << 16;
/// With more numbers than this in `Place::held`, the cursor is on its way to being too large.
constexpr size_t kMaxHeldNumbers = 2000;

template <class Map>
int64_t first_time(const Map& held) {
  return held.empty() ? kNeverNs : std::get<0>(held.begin()->first);
}

uint64_t events_in(const std::vector<Piece>& pieces) {
  uint64_t events = 0;
  for (const Piece& piece : pieces) events += piece.events;
  return events;
}

/// The times and charges of the pu00s of one numbered pulse, without near repeats.
using Charges = std::vector<std::pair<int64_t, double>>;

/// Pulses that come too fast go on evenly into a neighbour. If these are several producers' times
/// for one pulse, the next begins a period after the first of them, and the one before had its last
/// pu00 a period before the last of them, or earlier, whichever producers missed it.
bool are_several_pulses(const Charges& charges, int64_t last_header_ns, int64_t to_next_ns,
                        int64_t period_ns) {
  if (charges.size() < 2) return false;
  const int64_t nearest_ns = std::min(charges.back().first - last_header_ns, to_next_ns);
  const int64_t span_ns = charges.back().first - charges.front().first;
  const int64_t even_ns = span_ns + (span_ns / (std::ssize(charges) - 1));
  return nearest_ns < (even_ns + period_ns) / 2;
}

/// Jitter would part two producers' times that were so far apart, so these are of two pulses.
bool span_half_a_period(const Charges& charges, int64_t period_ns) {
  return !charges.empty() &&
         charges.back().first - charges.front().first > (period_ns / 2) - (period_ns / 32);
}

}  // namespace

Yield Assembler::close(Step step) {
  for (size_t partition = 0; partition < state_.places.size(); ++partition) {
    Place& place = state_.places[partition];
    place.next = step.ends[partition];
    // One fast clock must not hide a successor's messages.
    const int64_t present_ns = std::max(step.now_ns, progress_.last_pulse_ns);
    if (place.written_ns - kMaxClockLeadNs > present_ns) place.written_ns = present_ns;
  }
  note_losses();
  clocks_.begin(step);
  readings_.begin(yield_.incidents);
  for (const auto& [key, shares_a_partition] : step.shared) tell_apart(key, shares_a_partition);
  for (const std::string& note : std::exchange(progress_.notes, {}))
    yield_.omissions.push_back(
        {kTimingSource, progress_.next_pulse, 0, note, progress_.next_pulse - 1});
  add_to_numbered_pulses();
  runs_.match_stops();
  numbered_written_ns_ = 0;
  while (true) {
    const auto pulse_ns = next_pulse_time(step);
    const int64_t due_ns = std::min(step.horizon_ns, pulse_ns.value_or(step.horizon_ns));
    if (runs_.next_ns() <= std::max(due_ns, progress_.closed_ns)) {
      runs_.pass(yield_);
    } else if (pulse_ns && *pulse_ns <= step.horizon_ns) {
      number_pulse(step, *pulse_ns);
      if (yield_.pulses.size() >= kMostStepPulses) step.horizon_ns = *pulse_ns;
    } else {
      break;
    }
  }
  runs_.expire_stops(step.horizon_ns, yield_);
  drop_wild_times(step);
  unpin(step);
  roster_.end_step();
  progress_.takes_over = false;
  for (Place& place : state_.places) place.recall_from = kNoOffset;
  for (Place& place : state_.places) forget_unreadable(place, progress_.closed_ns);
  drop_repeated_reports();
  sum_up_omissions();
  // No pulse is closed for a part that is put off.
  const int64_t held_ns = first_time(put_off_) - period_ns_;
  std::vector<int64_t> limits_ns(instrument_.sources.size(), kNeverNs);
  for (const auto& [key, part] : put_off_) {
    for (const Piece& piece : part.pieces) limits_ns[piece.source] = held_ns;
  }
  seal({instrument_, config_, times_, step, limits_ns}, progress_, yield_);
  yield_.passed_ns = std::max(progress_.closed_ns, step.horizon_ns);
  times_.save();
  return std::exchange(yield_, {});
}

void Assembler::tell_apart(const ProducerKey& key, bool shares_a_partition) {
  report(roster_.tell_apart(key, shares_a_partition));
  parts_.merge(put_off_);
  for (auto& [position, part] : parts_) {
    if (part.stamp.producer == nullptr || !part.stamp.producer->second.is_split) continue;
    const size_t place = std::get<Origin>(position).partition;
    part.stamp.producer = roster_.find(key, place, true);
    roster_.note(part.stamp, place);
    for (const Piece& piece : part.pieces) roster_.learn(part.stamp, piece.source);
    if (part.header && !part.header->is_only_veto()) roster_.learn(part.stamp, kTimingSource);
  }
}

void Assembler::note_losses() {
  for (size_t partition = 0; partition < state_.places.size(); ++partition) {
    Place& place = state_.places[partition];
    const Origin origin{partition, -1};
    if (const auto times = settle_unreadable(place, config_.disorder))
      lose_open(use_of(origin), times->from_ns, times->until_ns);
    if (!std::exchange(place.newly_lost, false)) continue;
    const auto cause = fmt::format("Kafka lost messages of '{}' that may not have been read",
                                   place.partition.topic);
    report(Incident{origin, "lost", cause, 0, 0, source_of(origin)});
    if (place.lost_margin_ns == 0) continue;
    if (use_of(origin).readings) readings_.interrupt();
    // Pulses may have been kept open for the very messages that are lost.
    lose_open(use_of(origin), 0, place.lost_until_ns - period_ns_);
  }
}

void Assembler::lose_open(const TopicUse& use, int64_t from_ns, int64_t until_ns) {
  if (from_ns > progress_.closed_ns) return;
  const auto first = times_.find_or_earlier(from_ns);
  const auto last = times_.find_or_earlier(std::min(until_ns, progress_.closed_ns));
  const auto lose = [&](Pulse open, PulseRange& lost) {
    const Pulse begin = std::max(open, first.value_or(open));
    lost = {lost.empty() ? begin : std::min(lost.begin, begin),
            std::max(lost.end, last ? *last + 1 : open)};
  };
  if (use.detectors) lose(progress_.open.detectors, yield_.lost_open.detectors);
  if (use.monitors) lose(progress_.open.monitors, yield_.lost_open.monitors);
}

Assembler::Part Assembler::extract_part(std::map<Key, Part>::iterator entry) {
  Part part = std::move(parts_.extract(entry).mapped());
  for (const Piece& piece : part.pieces) event_bytes_ -= piece.blocks.size();
  return part;
}

std::optional<std::pair<Origin, Assembler::Part>> Assembler::release_part() {
  const Origin origin = std::get<Origin>(parts_.begin()->first);
  const Stamp stamp = parts_.begin()->second.stamp;
  Tally::Verdict verdict = Tally::kRepeat;
  if (put_off_messages_.contains(origin)) {
    verdict = Tally::kNoRoom;
  } else if (parts_.begin()->second.may_be_reread && stamp.producer != nullptr &&
             !stamp.producer->second.tally.has_heard_before(stamp.time_ns)) {
    verdict = Tally::kInDoubt;
  } else if (!held_.is_skipped(origin)) {
    verdict = roster_.admit(stamp);
  }
  if (verdict == Tally::kNoRoom) {
    put_off_.insert(parts_.extract(parts_.begin()));
    put_off_messages_.insert(origin);
    return std::nullopt;
  }
  Part part = extract_part(parts_.begin());
  if (part.is_recalled) return std::nullopt;
  if (verdict == Tally::kRepeat) {
    // Its later pulses go with it, also for a new bridge.
    if (part.has_siblings) held_.skip(origin);
    if (!stamp.is_first || part.may_be_reread || stamp.producer == nullptr) return std::nullopt;
    const auto cause =
        fmt::format("'{}' sent its message {} again", stamp.producer->first.name, stamp.id);
    report(Incident{origin, "repeated", cause, stamp.time_ns});
    return std::nullopt;
  }
  const bool is_counted = stamp.producer != nullptr && stamp.producer->second.tally.counts();
  if (part.may_be_reread && (!is_counted || verdict == Tally::kInDoubt)) {
    if (is_counted && part.has_siblings) held_.skip(origin);
    leave_out_reread(origin, part);
    return std::nullopt;
  }
  if (verdict == Tally::kInDoubt && !part.pieces.empty()) {
    // The events are saved, so none are left out.
    report(Incident{origin, "maybe_repeated",
                    "events are older than the bridge's memory, and may repeat counted ones",
                    stamp.time_ns, 0, part.pieces.front().source});
  }
  return std::pair(origin, std::move(part));
}

/// Nothing tells whether it was saved before, so its pulse is not live if that is still open.
void Assembler::leave_out_reread(Origin origin, const Part& part) {
  const int64_t time_ns = part.stamp.time_ns;
  const auto pulse = times_.find(time_ns);
  for (const Piece& piece : part.pieces) {
    if (pulse && *pulse >= progress_.open_of(instrument_.sources[piece.source]))
      return lose_open(use_of(origin), time_ns, time_ns);
  }
}

void Assembler::add_to_numbered_pulses() {
  parts_.merge(put_off_);
  put_off_messages_.clear();
  added_periods_.clear();
  for (auto& [key, producer] : progress_.producers) producer.put_off_ns = kNeverNs;
  while (first_time(parts_) < progress_.closed_ns) {
    auto released = release_part();
    if (!released) continue;
    auto& [origin, part] = *released;
    const int64_t time_ns = part.stamp.time_ns;
    if (part.header) {
      const auto cause = fmt::format(
          "a pu00 came after its pulse at {} ns was closed, with {} uAh and the vetoes {:#x}",
          time_ns, part.header->charge_uah.value_or(0), part.header->veto_bits);
      report(Incident{origin, "late", cause, time_ns, 0, kTimingSource});
    }
    if (part.pieces.empty()) continue;
    const auto pulse = times_.find(time_ns);
    if (!pulse) {
      report(Incident{origin, "late", "events came late, for a time that has no pulse", time_ns,
                      events_in(part.pieces)});
      std::ranges::move(part.pieces, std::back_inserter(yield_.unplaced));
      continue;
    }
    uint64_t late_events = 0;
    for (Piece& piece : part.pieces) {
      const bool late = *pulse < progress_.open_of(instrument_.sources[piece.source]);
      late_events += late ? piece.events : 0;
      yield_.additions.push_back({*pulse, std::move(piece), late});
    }
    if (late_events > 0)
      report(Incident{origin, "late", "its pulse was already closed", time_ns, late_events});
  }
}

/// Empty pulses are counted from the last real one, so that the period's drift never adds up. They
/// are made only on the way to something that a message tells of.
std::optional<int64_t> Assembler::next_pulse_time(const Step& step) const {
  const int64_t last_ns = progress_.last_pulse_ns;
  const bool fills = last_ns != 0;
  const int64_t real_ns = first_time(parts_);
  // A producer that is still waited for may have events for any pulse of the silence.
  if (fills && real_ns - last_ns <= std::max(kMaxEmptyNs, config_.give_up.count())) {
    const int64_t periods = (real_ns - last_ns + (period_ns_ / 2)) / period_ns_;
    return last_ns + ((real_ns - last_ns) / std::max<int64_t>(periods, 1));
  }
  const int64_t boundary_ns = runs_.next_ns();
  if (fills && boundary_ns <= step.horizon_ns && boundary_ns - last_ns <= kMaxEmptyNs) {
    return last_ns + period_ns_;
  }
  // Before the first pulse, readings wait for it unless they are too many.
  const int64_t reading_ns = std::max(readings_.first_ns(), progress_.closed_ns);
  if ((fills || readings_.size() > ingest::kMaxPulseReadings) &&
      reading_ns <= std::min(step.horizon_ns, real_ns - period_ns_)) {
    return fills && reading_ns - last_ns <= kMaxEmptyNs ? last_ns + period_ns_ : reading_ns;
  }
  return parts_.empty() ? std::nullopt : std::optional(real_ns);
}

/// Producers' times for one pulse may differ, so it takes all within half a period.
void Assembler::number_pulse(const Step& step, int64_t time_ns) {
  const Anchor previous{progress_.next_pulse - 1, progress_.last_pulse_ns};
  phasing_.prepare(time_ns, first_time(parts_) < time_ns + (period_ns_ / 2), yield_);
  // Across a leap, IDs do not stand for periods.
  const bool leaps =
      time_ns - previous.time_ns > kMaxEmptyNs || progress_.next_pulse != previous.pulse + 1;
  if (leaps) progress_.rate_from = {};
  NumberedPulse pulse{.info = {.pulse = times_.number(time_ns), .time_ns = time_ns},
                      .declared = !config_.uses(&TopicUse::timing)};
  progress_.closed_ns = std::max(progress_.closed_ns, time_ns + (period_ns_ / 2));
  if (compares_topics_) check_shared_pixels();
  std::optional<Origin> first;
  Charges charges;
  const int64_t repeat_ns = std::min(kMaxRepeatNs, period_ns_ / 8);
  while (first_time(parts_) < progress_.closed_ns) {
    if (!first) first = std::get<Origin>(parts_.begin()->first);
    auto released = release_part();
    if (!released) continue;
    Part& part = released->second;
    numbered_written_ns_ = std::max(numbered_written_ns_, part.written_ns);
    if (part.header) {
      pulse.info.veto_bits |= part.header->veto_bits;
      pulse.info.period = std::max(pulse.info.period, part.header->period);
    }
    if (part.header && part.header->charge_uah) {
      // A repeated header must not add its charge again.
      if (charges.empty() || part.header->time_ns - charges.back().first > repeat_ns) {
        charges.emplace_back(part.header->time_ns, 0);
      }
      charges.back().second = std::max(charges.back().second, *part.header->charge_uah);
      pulse.declared = true;
    }
    std::ranges::move(part.pieces, std::back_inserter(pulse.pieces));
  }
  const bool merged = are_several_pulses(charges, progress_.last_header_ns,
                                         first_time(parts_) - time_ns, period_ns_) ||
                      span_half_a_period(charges, period_ns_);
  if (!charges.empty()) progress_.last_header_ns = charges.back().first;
  for (double& sum = pulse.info.charge_uah; const auto& [header_ns, charge_uah] : charges) {
    sum = merged ? sum + charge_uah : std::max(sum, charge_uah);
  }
  pulse.lost = lost_at(time_ns, first.has_value());
  check_rate(pulse.info, merged, first.value_or(Origin{0, -1}));
  if (first && !pulse.declared) {
    report(Incident{*first, "no_timing",
                    "its pulse has no pu00 with a charge, so it is tallied apart", time_ns});
  }
  const int64_t from_ns = previous.time_ns == 0 ? 0 : previous.time_ns + period_ns_;
  const int64_t until_ns = std::min(time_ns + period_ns_, first_time(parts_));
  clocks_.mark(pulse.info, yield_);
  readings_.release({step, pulse, yield_.incidents, std::min(from_ns, time_ns), until_ns});
  yield_.pulses.push_back(std::move(pulse));
}

ByKind<bool> Assembler::lost_at(int64_t time_ns, bool has_messages) const {
  ByKind<bool> lost;
  for (const Place& place : state_.places) {
    const bool unread = place.lost_from_ns != 0 && time_ns - (period_ns_ / 2) > place.lost_from_ns;
    const bool is_missing = time_ns + (period_ns_ / 2) < place.lost_until_ns &&
                            (!has_messages || place.surely_lost || unread);
    const auto covers = [&](const UnreadableTimes& times) {
      return times.from_ns < time_ns + (period_ns_ / 2) &&
             time_ns - (period_ns_ / 2) < times.until_ns;
    };
    if (!is_missing && std::ranges::none_of(place.unreadable, covers)) continue;
    const TopicUse& use = config_.topics.at(place.partition.topic);
    lost = {lost.detectors || use.detectors, lost.monitors || use.monitors};
  }
  return lost;
}

void Assembler::check_rate(const PulseInfo& pulse, bool merged, Origin origin) {
  Anchor& from = progress_.rate_from;
  const auto pulses = static_cast<int64_t>(pulse.pulse - from.pulse);
  bool too_fast = merged;
  bool too_slow = false;
  if (from.time_ns == 0) {
    from = {pulse.pulse, pulse.time_ns};
  } else if (pulses % kRatePulses == 0) {
    const int64_t excess_ns = pulse.time_ns - from.time_ns - (pulses * period_ns_);
    const int64_t allowed_ns = period_ns_ + (pulses * period_ns_ / kRateParts);
    too_fast = too_fast || excess_ns < -allowed_ns;
    too_slow = excess_ns > allowed_ns;
    if (too_fast || too_slow || pulses >= kMostRatePulses) from = {pulse.pulse, pulse.time_ns};
  }
  if (!too_fast && !too_slow) return;
  const auto cause =
      fmt::format("pulses come {} than pulse_hz, which is {}, so {}seconds are wrong",
                  too_fast ? "faster" : "slower", instrument_.pulse_hz,
                  too_fast ? "some may be joined and " : "");
  report(Incident{origin, "pulse_rate", cause, pulse.time_ns, 0, kTimingSource});
}

/// One pixel in two topics' events of a pulse is a sign of detectors that each number their own.
void Assembler::check_shared_pixels() {
  std::map<std::string_view, const Part*> firsts;
  for (const auto& [key, part] : parts_) {
    const auto& [time_ns, id, origin, index] = key;
    if (time_ns >= progress_.closed_ns) return;
    const std::string& topic = state_.places[origin.partition].partition.topic;
    if (part.sample.empty() || firsts.contains(topic)) continue;
    for (const auto& [other, first] : firsts) {
      std::vector<uint32_t> shared;
      std::ranges::set_intersection(part.sample, first->sample, std::back_inserter(shared));
      if (shared.empty()) continue;
      const auto cause = fmt::format(
          "the topics '{}' and '{}' have the same pixel ids, which are added together: if they are "
          "two detectors, give [pixel_offsets]",
          other, topic);
      return report(Incident{origin, "pixel_ids", cause, time_ns, 0, part.pieces.front().source});
    }
    firsts[topic] = &part;
  }
}

/// A time in the future is held, and not refused, since any clock may be slow. It is wild only once
/// the stream itself contradicts it: a message that was written no earlier has a far earlier pulse.
void Assembler::drop_wild_times(const Step& step) {
  if (numbered_written_ns_ == 0) return;
  for (const HeldTime& held : data_times()) {
    const int64_t present_ns = std::max({progress_.last_pulse_ns, held.written_ns, step.now_ns});
    if (held.time_ns - kMaxClockLeadNs > present_ns && held.written_ns <= numbered_written_ns_) {
      drop(held, "a message's time is far ahead of later messages'");
    }
  }
}

/// Behind a held message, the cursor lists each that was dropped. Before that list is too long to
/// save, those that are held for a time in the future go too.
void Assembler::unpin(const Step& step) {
  readings_.sum_up_validity();
  const int64_t present_ns = std::max(progress_.last_pulse_ns, step.now_ns);
  for (size_t partition = 0; partition < state_.places.size(); ++partition) {
    if (2 * held_.skipped_in(partition) <= kMaxHeldNumbers) continue;
    held_.update(held_times(), state_.places);
    if (state_.places[partition].held.size() <= kMaxHeldNumbers) continue;
    for (const HeldTime& held : data_times()) {
      if (held.origin.partition == partition && held.time_ns - kMaxClockLeadNs > present_ns) {
        drop(held, "a message's time is far ahead, and it can be held no longer");
      }
    }
  }
}

/// Its events are saved with no pulse, so the bridge's clock never decides whether they are kept.
void Assembler::drop(const HeldTime& held, const std::string& cause) {
  if (held_.is_skipped(held.origin)) return;
  held_.skip(held.origin);
  const SourceIndex source = readings_.drop(held).value_or(source_of(held.origin));
  Incident incident{held.origin, "bad_time", cause, held.time_ns};
  std::optional<bool> is_repeat;
  for (auto entry = parts_.begin(); entry != parts_.end();) {
    const auto one = entry++;
    if (std::get<Origin>(one->first) != held.origin) continue;
    Part part = extract_part(one);
    if (!is_repeat) is_repeat = roster_.note_dropped(part.stamp);
    if (*is_repeat) continue;
    incident.events += events_in(part.pieces);
    std::ranges::move(part.pieces, std::back_inserter(yield_.unplaced));
  }
  if (is_repeat == true) return;
  if (incident.events > 0 &&
      held.origin.offset < state_.places[held.origin.partition].replaced_end) {
    report(Incident{held.origin, "maybe_repeated",
                    "events with no pulse may repeat ones from before their partition was replaced",
                    0, 0, source});
  }
  if (incident.events == 0) incident.omitted_from = source;
  report(incident);
}

/// What is true of a whole stream is told once in a step.
void Assembler::drop_repeated_reports() {
  std::ranges::stable_sort(yield_.incidents, {}, &Incident::origin);
  std::set<std::pair<size_t, std::string>> told;
  std::erase_if(yield_.incidents, [&](const Incident& one) {
    return (one.kind == "unknown_field" || one.kind == "clock") &&
           !told.emplace(one.origin.partition, one.cause).second;
  });
}

/// One that has no usable time is put where its partition has come to.
void Assembler::sum_up_omissions() {
  std::map<std::tuple<SourceIndex, Pulse, std::string>, Omission> sums;
  for (const Incident& incident : yield_.incidents) {
    if (!incident.omitted_from) continue;
    const bool usable = incident.kind != "bad_time" && is_date(incident.time_ns);
    const int64_t time_ns =
        usable ? incident.time_ns : state_.places[incident.origin.partition].pulse_ns;
    const Pulse pulse = time_ns < progress_.closed_ns
                            ? times_.find_or_earlier(time_ns).value_or(progress_.next_pulse)
                            : progress_.next_pulse;
    const Omission first{*incident.omitted_from, pulse, 0, incident.cause,
                         std::min(pulse, progress_.next_pulse - 1)};
    sums.try_emplace({first.source, pulse, incident.kind}, first).first->second.events +=
        incident.events;
  }
  for (const auto& [key, omission] : sums) yield_.omissions.push_back(omission);
  std::ranges::stable_sort(yield_.omissions, {}, &Omission::pulse);
  for (Omission& omission : yield_.omissions) {
    if (omission.source == kTimingSource) omission.source = first_played(instrument_, config_);
  }
}

}  // namespace halvard::kafka
