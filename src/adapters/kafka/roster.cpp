#include "adapters/kafka/roster.hpp"

#include <algorithm>
#include <cmath>

#include "formats/batch.hpp"

namespace halvard::kafka {
namespace {

/// All producers' tallies share so many stretches of the cursor.
constexpr size_t kMostStretches = 256;
/// And so many partitions. Any beyond those are not waited for.
constexpr size_t kMostPartitions = 768;
/// An operator gives up only those that have been silent for this long, which is also reported.
constexpr int64_t kNoticedSilenceNs = Duration(2s).count();
constexpr size_t kMostLossesAhead = 8;
constexpr size_t kMostBlanks = 1024;
constexpr size_t kRememberedDrops = 8;

/// The least that it has reached on any partition that it has sent two messages to.
int64_t partitions_ns(const ProducerState& producer, int64_t Reach::*mark = &Reach::sure_ns) {
  int64_t least_ns = kNeverNs;
  for (const auto& [number, stay] : producer.partitions) {
    if (stay.reach.sure_ns != 0) least_ns = std::min(least_ns, stay.reach.*mark);
  }
  return least_ns;
}

/// It has left a partition if it sent all its messages there, and since then has sent them
/// elsewhere for longer than the disorder. One that it used beside others may only be stalled.
void forget_left_partition(std::map<int32_t, Stay>& partitions, int64_t disorder_ns) {
  const auto oldest =
      std::ranges::min_element(partitions, {}, [](const auto& one) { return one.second.first_ns; });
  bool has_settled = false;
  for (const auto& [number, stay] : partitions) {
    if (number == oldest->first) continue;
    if (stay.first_ns < oldest->second.reach.last_ns) return;
    has_settled = has_settled || stay.reach.sure_ns - stay.first_ns > disorder_ns;
  }
  if (has_settled) partitions.erase(oldest);
}

/// Whether it stands for the first producer, while none is known.
bool is_stand_in(const ProducerKey& key) {
  return key.topic.empty();
}

Tally::Verdict add_to(Tally& tally, const Stamp& stamp, const Tally::Terms& terms) {
  if (stamp.is_first) return tally.add(stamp.id, stamp.time_ns, terms);
  tally.extend(stamp.id, stamp.first_ns, stamp.time_ns);
  return Tally::kNew;
}

void add_loss(std::vector<TimeRange>& all, TimeRange times) {
  all.insert(std::ranges::upper_bound(all, times.from_ns, {}, &TimeRange::from_ns), times);
  for (size_t index = all.size() - 1; index > 0; --index) {
    if (all[index].from_ns > all[index - 1].until_ns && index < kMostLossesAhead) continue;
    all[index - 1].until_ns = std::max(all[index - 1].until_ns, all[index].until_ns);
    all.erase(all.begin() + static_cast<ptrdiff_t>(index));
  }
}

}  // namespace

Roster::Roster(const Instrument& instrument, const Config& config, Checkpoint& checkpoint)
    : instrument_(instrument),
      config_(config),
      places_(checkpoint.places),
      progress_(checkpoint.progress) {}

Producers::value_type* Roster::find(ProducerKey key, size_t place, bool is_new) {
  auto found = producers_.find(key);
  int64_t forgotten_ns = progress_.forgotten_ns;
  if (found != producers_.end() && found->second.is_split) {
    forgotten_ns = std::max(forgotten_ns, found->second.tally.heard().last_ns);
    key.partition = places_[place].partition.number;
    found = producers_.find(key);
  }
  if (found == producers_.end()) {
    if (!is_new || producers_.size() >= kMaxProducers) return nullptr;
    found = producers_.emplace(key, ProducerState{Tally(forgotten_ns)}).first;
  }
  return &*found;
}

void Roster::note(const Stamp& stamp, size_t place) {
  if (stamp.producer == nullptr) return;
  std::map<int32_t, Stay>& partitions = stamp.producer->second.partitions;
  const int32_t number = places_[place].partition.number;
  if (!partitions.contains(number)) {
    size_t all = 0;
    for (const auto& [key, producer] : producers_) all += producer.partitions.size();
    if (all >= kMostPartitions) return;
  }
  partitions.try_emplace(number, Stay{stamp.time_ns}).first->second.reach.add(stamp.time_ns);
}

void Roster::learn(const Stamp& stamp, SourceIndex source) const {
  if (stamp.producer == nullptr) return;
  std::vector<std::string>& known = stamp.producer->second.sources;
  const std::string& name = instrument_.sources[source].name;
  const auto position = std::ranges::lower_bound(known, name);
  if (position == known.end() || *position != name) known.insert(position, name);
}

void Roster::compare(const Stamp& stamp, size_t place, std::span<const uint8_t> message) {
  if (stamp.producer == nullptr || stamp.producer->second.tally.ignores_ids()) return;
  const ProducerKey& key = stamp.producer->first;
  const int32_t partition = places_[place].partition.number;
  if (stamp.first_ns == 0) return namesakes_.follow(key, partition, stamp.id, std::nullopt);
  // Ids of 0 and 1 make a repeat only if the producer is taken to count.
  if (stamp.id <= 1 && !stamp.producer->second.tally.counts() && !terms_of(key).is_stated)
    return namesakes_.follow(key, partition, stamp.id, stamp.first_ns);
  namesakes_.watch(key, partition, stamp.id, stamp.first_ns, message);
}

Incident Roster::tell_apart(const ProducerKey& key, bool shares_a_partition) {
  namesakes_.forget(key);
  const Incident told{
      {0, -1},
      "shared_name",
      fmt::format("several producers have the name '{}', so {}", key.name,
                  shares_a_partition ? "their missing or repeated messages go unseen"
                                     : "from now on they are told apart by their partitions")};
  ProducerState& producer = producers_[key];
  if (shares_a_partition || producer.tally.first_ns() != 0) progress_.notes.push_back(told.cause);
  // One's messages may have been taken for repeats of another's.
  if (producer.tally.first_ns() != 0) lose_events(producer, {0, progress_.closed_ns});
  producer.tally.ignore_ids();
  if (!shares_a_partition) producer = {.tally = producer.tally, .is_split = true};
  return told;
}

Roster::Entry* Roster::events_beside(const ProducerKey& key) {
  const auto found = producers_.find({key.topic, key.name, false, key.partition});
  return !key.of_timing || found == producers_.end() || found->second.is_split ? nullptr : &*found;
}

Tally::Terms Roster::terms_of(const ProducerKey& key) const {
  const auto listed = config_.producers.find(key);
  return {config_.disorder.count(), std::max<size_t>(kMostStretches / producers_.size(), 2),
          listed != config_.producers.end() && listed->second.is_numbered};
}

Tally::Verdict Roster::admit(const Stamp& stamp) {
  if (stamp.producer == nullptr) return Tally::kNew;
  auto& [key, producer] = *stamp.producer;
  if (stamp.is_first &&
      std::ranges::count(producer.dropped, std::pair(stamp.id, stamp.first_ns)) > 0) {
    return Tally::kRepeat;
  }
  if (Entry* events = events_beside(key)) {
    events->second.tally.add_header(stamp.id, stamp.time_ns, terms_of(events->first));
    if (events->second.tally.counts_headers()) producer.tally.ignore_ids();
  }
  Tally::Verdict verdict = add_to(producer.tally, stamp, terms_of(key));
  if (verdict == Tally::kNoRoom && key.of_timing) {
    // Its pulse is being numbered, so the holes before it have been marked.
    producer.tally.settle(kNeverNs, kNeverNs, terms_of(key));
    verdict = add_to(producer.tally, stamp, terms_of(key));
  }
  if (verdict == Tally::kNoRoom) producer.put_off_ns = std::min(producer.put_off_ns, stamp.time_ns);
  return verdict;
}

void Roster::end_step() {
  int64_t newest_ns = progress_.closed_ns;
  for (const auto& [key, producer] : producers_) {
    for (const auto& [number, stay] : producer.partitions)
      newest_ns = std::max(newest_ns, stay.reach.last_ns);
  }
  for (auto& [key, producer] : producers_) {
    producer.tally.keep_blanks(kMostBlanks / producers_.size(),
                               newest_ns + config_.disorder.count());
    if (producer.partitions.size() == 1) producer.partitions.begin()->second.first_ns = 0;
  }
}

bool Roster::note_dropped(const Stamp& stamp) {
  if (stamp.producer == nullptr || stamp.producer->second.tally.ignores_ids()) return false;
  ProducerState& producer = stamp.producer->second;
  if (stamp.id <= 1 && !producer.tally.counts()) return false;
  const std::pair name(stamp.id, stamp.first_ns);
  if (std::ranges::count(producer.dropped, name) > 0) return true;
  if (producer.dropped.size() == kRememberedDrops) producer.dropped.erase(producer.dropped.begin());
  producer.dropped.push_back(name);
  return false;
}

void Roster::spoil(const Stamp& stamp) {
  if (stamp.producer == nullptr) return;
  const int64_t disorder_ns = config_.disorder.count();
  lose_events(stamp.producer->second, {stamp.first_ns - disorder_ns, stamp.first_ns + disorder_ns});
}

void Roster::lose_events(const ProducerState& producer, TimeRange times) {
  for (const std::string& name : producer.sources) {
    const auto source = instrument_.find_source(name);
    if (source && instrument_.sources[*source].has_events())
      add_loss(progress_.of(instrument_.sources[*source]).lost, times);
  }
}

bool Roster::is_put_off(const Stamp& stamp) const {
  if (stamp.producer == nullptr || stamp.first_ns < stamp.producer->second.put_off_ns) return false;
  Tally tally = stamp.producer->second.tally;
  const Tally::Verdict verdict =
      tally.add(stamp.id, stamp.first_ns, terms_of(stamp.producer->first));
  return tally.counts() && (verdict == Tally::kNew || verdict == Tally::kNoRoom);
}

Review Roster::review(const Reckoning& reckoning, const std::vector<Stamp>& held) {
  expect_producers();
  std::vector<Outlook> outlooks = look_ahead(reckoning, held);
  assign_sources(outlooks);
  Review review{.is_all_given_up = true};
  for (Outlook& outlook : outlooks) {
    // No pulse is numbered beyond a hole in timing, so that is judged among the held messages.
    if (outlook.entry->first.of_timing) settle(outlook, outlook.tally, reckoning.horizon_ns);
    follow(outlook, reckoning, review);
  }
  if (config_.uses(&TopicUse::timing))
    review.timed_ns = progress_.of(instrument_.sources[kTimingSource]).complete_ns;
  for (const Outlook& outlook : outlooks) {
    ProducerState& producer = outlook.entry->second;
    producer.is_retired = producer.is_given_up && outlook.listed == nullptr &&
                          (producer.is_retired || has_successor(outlook, outlooks));
  }
  make_room(outlooks);
  return review;
}

void Roster::expect_producers() {
  for (const auto& [key, listed] : config_.producers) {
    Tally& tally = producers_.try_emplace(key, ProducerState{Tally(progress_.forgotten_ns)})
                       .first->second.tally;
    if (!listed.is_numbered) tally.ignore_ids();
  }
  const ProducerKey stand_in{.of_timing = config_.uses(&TopicUse::timing)};
  const bool is_needed = std::ranges::none_of(producers_, [&](const Entry& entry) {
    const auto use = config_.topics.find(entry.first.topic);
    return use != config_.topics.end() && entry.first.of_timing == stand_in.of_timing;
  });
  if (is_needed) producers_.try_emplace(stand_in);
  // No message of a topic that is no longer read is held.
  std::erase_if(producers_, [&](const Entry& entry) {
    const ProducerKey& key = entry.first;
    if (is_stand_in(key)) return !is_needed || key != stand_in;
    const auto use = config_.topics.find(key.topic);
    return use == config_.topics.end() ||
           !(key.of_timing ? use->second.timing : use->second.detectors || use->second.monitors);
  });
}

std::vector<Roster::Outlook> Roster::look_ahead(const Reckoning& reckoning,
                                                const std::vector<Stamp>& held) {
  std::vector<Outlook> outlooks;
  std::map<const Entry*, std::pair<size_t, Tally::Terms>> positions;
  for (Entry& entry : producers_) {
    if (entry.second.is_split) continue;
    if (!entry.second.tally.counts())
      forget_left_partition(entry.second.partitions, config_.disorder.count());
    const auto listed = config_.producers.find(entry.first);
    Tally::Terms terms = terms_of(entry.first);
    terms.room = SIZE_MAX;
    positions[&entry] = {outlooks.size(), terms};
    outlooks.push_back({&entry, entry.second.tally,
                        listed == config_.producers.end() ? nullptr : &listed->second});
  }
  for (const Stamp& stamp : held) {
    if (stamp.producer == nullptr) continue;
    const auto& [position, terms] = positions.at(stamp.producer);
    outlooks[position].holds = true;
    if (stamp.time_ns > reckoning.credible_ns) continue;
    add_to(outlooks[position].tally, stamp, terms);
    const Entry* events = events_beside(stamp.producer->first);
    if (events == nullptr) continue;
    const auto& [beside, its_terms] = positions.at(events);
    outlooks[beside].tally.add_header(stamp.id, stamp.time_ns, its_terms);
  }
  for (Outlook& one : outlooks) {
    const Entry* events = events_beside(one.entry->first);
    if (events == nullptr) continue;
    const Tally& both = outlooks[positions.at(events).first].tally;
    if (both.counts_headers()) one.tally = both;
  }
  return outlooks;
}

bool Roster::feeds(const Outlook& outlook, const SourceSpec& source) const {
  const auto has = [&](const std::vector<std::string>& names) {
    return std::ranges::binary_search(names, source.name);
  };
  if (outlook.listed != nullptr && outlook.listed->sources.empty()) return false;
  return has(outlook.entry->second.sources) ||
         (outlook.listed != nullptr && has(outlook.listed->sources));
}

/// A source waits for the first of these groups that has anyone:
///  1. those that feed it, if they are listed or have sent two messages;
///  2. for a detector, all such producers of other detectors, since its bank may just be quiet;
///  3. those that have sent it one message, or have sent only empty ones.
/// With none, it is not live. One that speaks only to veto does not feed timing, since its silence
/// never ends. Timing is then presumed.
void Roster::assign_sources(std::vector<Outlook>& outlooks) {
  const auto is_known = [](const Outlook& one) {
    return one.listed != nullptr || one.entry->second.reached_ns != 0 ||
           one.tally.reached().sure_ns != 0;
  };
  const auto has_detectors = [&](const Outlook& one) {
    const auto& [key, producer] = *one.entry;
    return !key.of_timing && !is_stand_in(key) && config_.topics.at(key.topic).detectors &&
           !find_monitor(instrument_, config_.name_of(key.name));
  };
  for (SourceIndex index = 0; index < instrument_.sources.size(); ++index) {
    const SourceSpec& spec = instrument_.sources[index];
    if (!has_producers(config_, spec)) continue;
    SourceProgress& source = progress_.of(spec);
    source.is_presumed = index == kTimingSource && std::ranges::any_of(outlooks, [&](auto& one) {
                           return one.entry->first.of_timing && !feeds(one, spec);
                         });
    source.complete_ns = kNeverNs;
    const auto wait_for = [&](const auto& is_member) {
      bool has_any = false;
      for (Outlook& one : outlooks) {
        const ProducerState& producer = one.entry->second;
        const bool is_gone =
            producer.is_retired && one.tally.heard().sure_ns <= producer.reached_ns;
        if (is_gone || !is_member(one)) continue;
        has_any = true;
        one.sources.push_back(index);
        source.is_presumed = source.is_presumed || one.listed == nullptr || !feeds(one, spec) ||
                             !(one.tally.counts() || one.listed->is_numbered) ||
                             one.tally.ignores_ids();
      }
      return has_any;
    };
    const auto may_feed = [&](const Outlook& one) {
      return spec.kind == SourceKind::kDetector && is_known(one) && has_detectors(one);
    };
    const auto has_had_events = [](const Outlook& one) {
      return one.listed != nullptr || !one.entry->second.sources.empty();
    };
    source.is_fed =
        wait_for([&](const Outlook& one) { return is_known(one) && feeds(one, spec); }) ||
        wait_for([&](const Outlook& one) { return may_feed(one) && has_had_events(one); }) ||
        wait_for([&](const Outlook& one) { return may_feed(one) || feeds(one, spec); }) ||
        (index == kTimingSource &&
         wait_for([](const Outlook& one) { return one.entry->first.of_timing; }));
  }
}

/// A missing message may be on its way to any partition of its producer's, until that has sent
/// later ones there. An earlier life sends nothing more.
std::vector<Hole> Roster::settle(const Outlook& outlook, Tally& tally, int64_t numbered_ns) {
  const auto& [key, producer] = *outlook.entry;
  const int64_t lives_ns = producer.is_given_up ? kNeverNs : numbered_ns;
  const int64_t passed_ns =
      producer.is_given_up ? kNeverNs : std::min(numbered_ns, partitions_ns(producer));
  std::vector<Hole> holes = tally.settle(passed_ns, lives_ns, terms_of(key));
  for (const Hole& hole : holes) {
    const TimeRange times{hole.from_ns - config_.disorder.count(),
                          hole.until_ns + config_.disorder.count()};
    lose(outlook, times);
    if (key.of_timing) add_loss(progress_.of(instrument_.sources[kTimingSource]).lost, times);
  }
  return holes;
}

void Roster::report_holes(const Outlook& outlook, Review& review) {
  auto& [key, producer] = *outlook.entry;
  for (const Hole& hole : settle(outlook, producer.tally, progress_.closed_ns)) {
    if (!hole.messages) producer.partitions.clear();
    const int64_t time_ns = hole.from_ns;
    review.incidents.push_back(
        hole.messages
            ? incident(key, "missing", fmt::format("lacks {} messages", *hole.messages), time_ns)
            : incident(key, "restarted", "began its count of messages again", time_ns));
    // Its pulses did not wait for it.
    if (key.of_timing && outlook.sources.empty())
      progress_.notes.push_back(review.incidents.back().cause);
  }
}

void Roster::note_progress(const Outlook& outlook, const Reckoning& reckoning) {
  ProducerState& producer = outlook.entry->second;
  const Tally& tally = outlook.tally;
  const auto reached_by = [&](int64_t Reach::*mark) {
    return std::min(tally.reached().*mark,
                    tally.counts() ? kNeverNs : partitions_ns(producer, mark));
  };
  // Its last message alone may be wild, but is believed before its pulses would be crowded out.
  const int64_t sure_ns = reached_by(&Reach::sure_ns);
  const int64_t last_ns = reached_by(&Reach::last_ns);
  const double open_ns = kMaxOpenPulses * 1e9 / instrument_.pulse_hz;
  const bool is_pressed = sure_ns != 0 && last_ns <= progress_.closed_ns &&
                          static_cast<double>(last_ns - sure_ns) > open_ns / 4 &&
                          static_cast<double>(progress_.closed_ns - sure_ns) > open_ns * 3 / 4;
  const int64_t reached_ns = is_pressed ? last_ns : sure_ns;
  if (tally.counts()) producer.tally.note_that_it_counts();
  // Nothing tells whether it was running before its first message.
  if (outlook.listed != nullptr && tally.counts() && producer.reached_ns == 0 && reached_ns != 0) {
    const int64_t margin_ns = tally.is_from_the_start() ? -std::llround(1e9 / instrument_.pulse_hz)
                                                        : config_.disorder.count();
    lose(outlook, {0, tally.first_ns() + margin_ns});
  }
  // One that is back may well have a hole before its new messages.
  const bool has_moved =
      (producer.is_given_up ? tally.heard().sure_ns : reached_ns) > producer.reached_ns;
  if (has_moved || producer.moved_at_ns == 0) {
    producer.moved_at_ns = reckoning.now_ns;
    producer.moved_horizon_ns = 0;
    producer.is_given_up = producer.is_retired = producer.is_noticed = false;
  }
  producer.reached_ns = std::max(producer.reached_ns, reached_ns);
  if (!producer.is_given_up && producer.reached_ns >= reckoning.unread_from_ns)
    producer.moved_at_ns = reckoning.now_ns;
  if (!is_date(producer.moved_horizon_ns))
    producer.moved_horizon_ns = std::max(producer.reached_ns, reckoning.horizon_ns);
}

std::optional<std::string> Roster::overdue(const Outlook& outlook,
                                           const Reckoning& reckoning) const {
  const auto& [key, producer] = *outlook.entry;
  const int64_t silent_ns = std::max(
      reckoning.is_caught_up ? reckoning.now_ns - producer.moved_at_ns : 0,
      is_date(producer.moved_horizon_ns) ? reckoning.horizon_ns - producer.moved_horizon_ns : 0);
  if (silent_ns > config_.give_up.count()) return "give_up_ms has passed";
  const auto is_closed = [&](SourceIndex source) {
    return std::ranges::count(reckoning.closed_sources, instrument_.sources[source].name) > 0;
  };
  if (silent_ns > kNoticedSilenceNs && (std::ranges::any_of(outlook.sources, is_closed) ||
                                        (is_stand_in(key) && is_closed(kTimingSource)))) {
    return "an operator has ended the wait";
  }
  const bool fills_memory =
      key.of_timing ? producer.reached_ns < reckoning.horizon_ns : producer.put_off_ns != kNeverNs;
  if (reckoning.is_full && fills_memory) return "no more messages can be held for it";
  return std::nullopt;
}

void Roster::follow(const Outlook& outlook, const Reckoning& reckoning, Review& review) {
  auto& [key, producer] = *outlook.entry;
  const int64_t disorder_ns = config_.disorder.count();
  note_progress(outlook, reckoning);
  const bool matters = !outlook.sources.empty() || is_stand_in(key);
  const auto why = producer.is_given_up ? std::nullopt : overdue(outlook, reckoning);
  if (why) {
    producer.is_given_up = true;
    // Any of them may be the one that it is stuck on.
    producer.partitions.clear();
    lose(outlook, {producer.reached_ns - disorder_ns, outlook.tally.heard().sure_ns});
    const Incident told = incident(key, "given_up", "is given up: " + *why, producer.reached_ns);
    if (matters) review.incidents.push_back(told);
    if (matters && key.of_timing) progress_.notes.push_back(told.cause);
    // What it has sent beyond a hole was no silence.
    const int64_t beyond_ns =
        std::max<int64_t>(outlook.tally.heard().sure_ns - producer.reached_ns, 0);
    if (producer.reached_ns != 0)
      producer.moved_at_ns = std::min(reckoning.now_ns, producer.moved_at_ns + beyond_ns);
    producer.reached_ns += beyond_ns;
  }
  report_holes(outlook, review);
  const int64_t silent_ns = reckoning.is_caught_up ? reckoning.now_ns - producer.moved_at_ns : 0;
  if (producer.is_given_up) {
    // The next step may number any pulse that the others have reached.
    const int64_t until_ns =
        std::max({reckoning.horizon_ns, progress_.last_pulse_ns, producer.reached_ns + silent_ns});
    for (const SourceIndex source : outlook.sources)
      progress_.of(instrument_.sources[source]).is_fed = false;
    return lose(outlook, {producer.reached_ns - disorder_ns, until_ns});
  }
  review.is_all_given_up = false;
  // A pulse exactly `disorder` behind may still come.
  const int64_t complete_ns = producer.reached_ns - disorder_ns - 1;
  for (const SourceIndex index : outlook.sources) {
    SourceProgress& source = progress_.of(instrument_.sources[index]);
    source.complete_ns = std::min(source.complete_ns, complete_ns);
  }
  if (matters && silent_ns > kNoticedSilenceNs + disorder_ns &&
      !std::exchange(producer.is_noticed, true))
    review.incidents.push_back(incident(key, "waiting", "is waited for", producer.reached_ns));
}

/// A learnt producer may have been renamed, and a source with a listed one needs no other.
bool Roster::has_successor(const Outlook& outlook, const std::vector<Outlook>& outlooks) const {
  return std::ranges::all_of(outlook.sources, [&](SourceIndex source) {
    return std::ranges::any_of(outlooks, [&](const Outlook& other) {
      return &other != &outlook && std::ranges::count(other.sources, source) > 0 &&
             (other.listed != nullptr || (!other.entry->second.is_given_up &&
                                          other.tally.first_ns() > outlook.tally.heard().last_ns));
    });
  });
}

void Roster::make_room(const std::vector<Outlook>& outlooks) {
  for (const Outlook& outlook : outlooks) {
    if (producers_.size() < kMaxProducers) return;
    if (!outlook.entry->second.is_retired || outlook.holds) continue;
    progress_.forgotten_ns = std::max(progress_.forgotten_ns, outlook.tally.heard().last_ns);
    namesakes_.forget(outlook.entry->first);
    producers_.erase(ProducerKey(outlook.entry->first));
  }
}

void Roster::lose(const Outlook& outlook, TimeRange times) {
  if (is_stand_in(outlook.entry->first)) return;
  for (const SourceIndex source : outlook.sources) {
    add_loss(progress_.of(instrument_.sources[source]).lost, times);
  }
}

Incident Roster::incident(const ProducerKey& key, std::string kind, const std::string& what,
                          int64_t time_ns) const {
  const auto place = std::ranges::find_if(places_, [&](const Place& one) {
    const TopicUse& use = config_.topics.at(one.partition.topic);
    return is_stand_in(key) ? (key.of_timing ? use.timing : use.has_pulses())
                            : one.partition.topic == key.topic;
  });
  const char* role = key.of_timing ? "producer of timing" : "producer";
  return {{place == places_.end() ? 0 : static_cast<size_t>(place - places_.begin()), -1},
          std::move(kind),
          is_stand_in(key) ? fmt::format("the first {} {}", role, what)
                           : fmt::format("the {} '{}' {}", role, key.name, what),
          time_ns};
}

}  // namespace halvard::kafka
