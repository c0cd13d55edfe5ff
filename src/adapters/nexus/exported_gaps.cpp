// Reads back what an export says of the pulses that timing or a source missed.

#include <algorithm>
#include <cmath>
#include <utility>

#include "adapters/nexus/beam.hpp"
#include "adapters/nexus/layout.hpp"
#include "adapters/nexus/recording.hpp"
#include "formats/batch.hpp"

namespace halvard::nexus {
namespace {

/// Longer stretches with no pulse and no event are shortened to this. They still count as outages.
constexpr double kLongestSilenceNs = 2e9;

std::vector<uint64_t> read_ids(const Node& field, size_t pulses) {
  if (field.size() != pulses) field.fail("it must have an ID for each pulse");
  return field.read<uint64_t>();
}

using Renumbering = decltype(Recording::renumbering);

/// Its IDs went at the rate that it states. Returns how many pulses at `pulse_hz` each one lasts.
uint64_t read_rate(Recording& recording, double pulse_hz) {
  const std::optional<Node> stated = recording.contents.entry.find("instrument/source/frequency");
  const double own_hz = stated && stated->size() == 1 ? stated->read<double>()[0] : 0;
  if (own_hz >= 0.1 && own_hz <= 1000) recording.period_ns = 1e9 / own_hz;
  if (pulse_hz == 0 || recording.period_ns == 0) return 1;
  const double pulses = recording.period_ns * pulse_hz / 1e9;
  recording.keeps_beat = are_one_rate(std::round(pulses), pulses);
  return recording.keeps_beat ? std::llround(pulses) : 1;
}

/// Adds the run's first and last IDs, which timing may have skipped.
void add_ends_of_run(const Node& entry, Renumbering& numbers) {
  for (const Node& period : stretches_of(entry)) {
    for (const uint64_t first : period.child("first_pulse").read<uint64_t>()) {
      if (first < numbers.begin()->first) numbers[first];
    }
    for (const uint64_t end : period.child("end_pulse").read<uint64_t>()) {
      if (end > numbers.rbegin()->first) numbers[end - 1];
    }
  }
}

/// The nearest of the recording's IDs, or else its end.
uint64_t id_within(const Recording& recording, uint64_t own_id) {
  const std::optional<int64_t> found = renumbered(recording, static_cast<int64_t>(own_id));
  return found ? static_cast<uint64_t>(std::max<int64_t>(*found, 0)) : recording.length;
}

void read_passing_masks(Recording& recording) {
  for (const Node& stretch : stretches_of(recording.contents.entry)) {
    const std::optional<Node> field = stretch.find("mask");
    const std::vector<uint32_t> rows = field ? field->read<uint32_t>() : std::vector<uint32_t>();
    std::vector<PixelRange> mask;
    for (size_t at = 0; at + 1 < rows.size(); at += 2) {
      if (rows[at] > rows[at + 1]) field.value().fail("a range runs backward");
      mask.push_back({rows[at], rows[at + 1]});
    }
    for (const uint64_t first : stretch.child("first_pulse").read<uint64_t>())
      recording.passing_masks[id_within(recording, first)] = mask;
  }
}

/// Whether its `duration` stops short of the IDs after its last pulse, as when it ended in a pause.
bool lacks_last_ids(const Recording& recording, const std::vector<uint64_t>& declared) {
  const std::optional<Node> duration = recording.contents.entry.find("duration");
  if (!duration || duration->size() != 1 || recording.period_ns == 0) return false;
  const double hz = 1e9 / recording.period_ns;
  uint64_t periods = 0;
  uint64_t next =
      recording.begins_with_gap ? declared.front() : recording.renumbering.begin()->first;
  for (const uint64_t id : declared) {
    const uint64_t skipped = id - std::exchange(next, id + 1);
    periods += 1 + (static_cast<double>(skipped) + 1e-6 < hz ? skipped : 0);
  }
  const double all = std::round(duration->read<double>()[0] * hz);
  return duration->attribute_number(kCountedPeriods).value_or(all) <= static_cast<double>(periods);
}

void read_losses(Recording& recording, const Renumbering& numbers) {
  const std::optional<Node> sources = recording.contents.entry.find(kSources);
  if (!sources) return;
  for (const std::string& name : sources->names()) {
    const Node source = sources->child(name);
    Loss loss{.source = name};
    if (const std::optional<Node> said = source.find(kLastOmission)) {
      loss.omission = said->text();
      if (loss.omission.size() > kMaxOmissionBytes)
        said->fail(fmt::format("it may have at most {} bytes", kMaxOmissionBytes));
    }
    if (!source.find(kBankIds)) {
      const std::optional<Node> unwatched = source.find(kUnwatched);
      if (unwatched) loss.not_live = read_pulse_rows(recording, *unwatched);
      if (unwatched || !loss.omission.empty()) recording.losses.push_back(std::move(loss));
      // Of the sources without events, only timing has these.
      if (const std::optional<Node> gaps = source.find(kNotLive); gaps && gaps->size() > 0) {
        const std::vector<uint64_t> rows = gaps->read<uint64_t>();
        recording.begins_with_gap = rows.front() <= numbers.begin()->first;
        recording.ends_with_gap = rows.back() > numbers.rbegin()->first;
      }
      continue;
    }
    loss.pixels = source.child(kBankIds).read<uint32_t>();
    loss.not_live = read_pulse_rows(recording, source.child(kNotLive));
    if (const std::optional<Node> deleted = source.find(kDeletedPulses)) {
      for (const PulseRange& range : read_pulse_rows(recording, *deleted))
        add_range(loss.not_live, range);
    }
    for (const char* tally : {"late", "left_out"}) {
      for (const uint64_t events : source.child(tally).read<uint64_t>()) loss.events += events;
    }
    recording.losses.push_back(std::move(loss));
  }
}

/// By the path of their group of events.
std::map<std::string, Node> lists_of_moved(const Node& entry) {
  std::map<std::string, Node> lists;
  const std::optional<Node> all = entry.find(kMovedEvents);
  // In an earlier export, a monitor may have that name.
  if (!all || all->attribute("NX_class") != "NXcollection") return lists;
  for (const std::string& name : all->names())
    lists.emplace(all->child(name).attribute(kMovedOf), all->child(name));
  return lists;
}

/// Gives the events that the export moved their own stamps and times again.
void move_back(EventStream& stream, const Node& list) {
  constexpr const char* kFault = "each row must name events of one pulse, in the file's order";
  const std::vector<int64_t> rows = list.read<int64_t>();
  std::vector<Slice> cut;
  size_t at = 0;
  for (Slice rest : stream.slices) {
    const uint64_t end = rest.first + rest.count;
    for (; at + kMovedColumns <= rows.size() && std::cmp_less(rows[at + 1], end);
         at += kMovedColumns) {
      const Slice own{static_cast<uint64_t>(rows[at]), static_cast<uint64_t>(rows[at + 1]),
                      static_cast<uint64_t>(rows[at + 2]), rows[at + 3]};
      if (own.pulse >= kPulseLimit.value || own.first < rest.first || own.first >= end ||
          own.count == 0 || own.count > end - own.first ||
          !std::in_range<int32_t>(own.earlier_ns / 2)) {
        list.fail(kFault);
      }
      if (own.first > rest.first) cut.push_back({rest.pulse, rest.first, own.first - rest.first});
      cut.push_back(own);
      rest.first = own.first + own.count;
    }
    if (rest.first < end) cut.push_back({rest.pulse, rest.first, end - rest.first});
  }
  if (at != rows.size()) list.fail(kFault);
  stream.slices = std::move(cut);
}

bool has_counted_events(const Recording& recording, const EventStream& stream, const Loss& of) {
  using enum EventStream::Kind;
  if (stream.kind == kMonitor || stream.kind == kMasked) return stream.name == of.source;
  const auto is_its_bank = [&](const Node& detector) {
    const std::optional<Node> numbers = pixel_numbers_of(detector);
    if (!numbers || !is_of(stream, detector)) return false;
    const std::vector<uint32_t> ids = numbers->read<uint32_t>();
    return std::ranges::find_first_of(ids, of.pixels) != ids.end();
  };
  return stream.kind == kDetector && std::ranges::any_of(recording.contents.detectors, is_its_bank);
}

/// Earlier exports do not say which events they moved. Those under a pulse that their source lost
/// were, and go to the ID at which the loss ended, where they count again.
void move_out_of_loss(Recording& recording, const Loss& loss) {
  const std::vector<PulseInfo>& pulses = recording.pulses;
  std::map<uint64_t, uint64_t> moves;
  for (const PulseRange& gap : loss.not_live) {
    const auto next = std::ranges::upper_bound(pulses, gap.end, {}, &PulseInfo::pulse);
    if (next == pulses.begin() || gap.end.value >= recording.length) continue;
    if (const Pulse listed = std::prev(next)->pulse; gap.contains(listed))
      moves[listed.value] = gap.end.value;
  }
  if (moves.empty()) return;
  const double id_ns = recording.period_ns / static_cast<double>(recording.stride);
  for (EventStream& stream : recording.streams) {
    if (!has_counted_events(recording, stream, loss)) continue;
    for (Slice& slice : stream.slices) {
      const auto move = moves.find(slice.pulse);
      if (move == moves.end()) continue;
      const double earlier_ns = static_cast<double>(move->second - move->first) * id_ns;
      slice.pulse = move->second;
      slice.earlier_ns = std::llround(std::fmin(earlier_ns, INT32_MAX));
    }
    std::ranges::stable_sort(stream.slices, {}, &Slice::pulse);
  }
}

}  // namespace

void read_exported_gaps(Recording& recording, double pulse_hz) {
  const uint64_t stride = recording.stride = read_rate(recording, pulse_hz);
  const Node log = recording.contents.entry.child("DASlogs").child(kPulseIdLog).child("value");
  const std::vector<uint64_t> declared = read_ids(log, recording.pulses.size());
  if (recording.length != declared.size()) log.fail("it does not match the events' pulses");
  if (std::ranges::adjacent_find(declared, std::greater_equal()) != declared.end())
    log.fail("the IDs must rise");
  Renumbering& numbers = recording.renumbering;
  for (const uint64_t id : declared) numbers[id];
  const std::map<std::string, Node> moved = lists_of_moved(recording.contents.entry);
  for (EventStream& stream : recording.streams) {
    const bool own = stream.kind == EventStream::Kind::kUndeclared;
    const std::vector<uint64_t> ids =
        own ? read_ids(stream.group.child(kPulseIdLog), stream.times_ns.size())
            : std::vector<uint64_t>();
    for (Slice& slice : stream.slices) slice.pulse = (own ? ids : declared)[slice.pulse];
    if (const auto rows = moved.find(stream.group.path()); rows != moved.end())
      move_back(stream, rows->second);
    for (const Slice& slice : stream.slices) numbers[slice.pulse];
    std::ranges::stable_sort(stream.slices, {}, &Slice::pulse);
  }
  add_ends_of_run(recording.contents.entry, numbers);
  const auto longest = static_cast<uint64_t>(
      2 + std::ceil(kLongestSilenceNs / (recording.period_ns > 0 ? recording.period_ns : 1e7)));
  // Under a band, a gap that is cut keeps the pulses' phase, and stays longer than any flight.
  const std::optional<Band> band = exported_band(recording);
  const uint64_t kept = band ? std::max<uint64_t>(longest, RecentPulses::kLags) : longest;
  for (auto last = numbers.begin(), next = std::next(last); next != numbers.end(); last = next++) {
    uint64_t step = next->first - last->first;
    if (step > kept) step = kept + (step - kept) % (band ? band->stride : 1);
    next->second = last->second + step * stride;
  }
  recording.length = numbers.rbegin()->second + 1;
  for (size_t at = 0; at < declared.size(); ++at)
    recording.pulses[at].pulse.value = numbers[declared[at]];
  for (EventStream& stream : recording.streams) {
    for (Slice& slice : stream.slices) slice.pulse = numbers[slice.pulse];
  }
  read_losses(recording, numbers);
  if (recording.contents.entry.find(kHolds) && lacks_last_ids(recording, declared))
    recording.ends_with_gap = true;
  read_passing_masks(recording);
  if (!band) return;
  for (const Loss& loss : recording.losses) move_out_of_loss(recording, loss);
}

PulseRanges read_pulse_rows(const Recording& recording, const Node& rows) {
  PulseRanges ranges;
  const std::vector<uint64_t> ids = rows.read<uint64_t>();
  for (size_t at = 0; at + 1 < ids.size(); at += 2) {
    add_range(ranges,
              {Pulse{id_within(recording, ids[at])}, Pulse{id_within(recording, ids[at + 1])}});
  }
  return ranges;
}

std::optional<int64_t> renumbered(const Recording& recording, int64_t own_id) {
  const Renumbering& numbers = recording.renumbering;
  const auto id = static_cast<uint64_t>(own_id);
  if (own_id < 0 || id < numbers.begin()->first) return -1;
  const auto next = numbers.lower_bound(id);
  if (next == numbers.end()) return std::nullopt;
  if (next->first == id) return static_cast<int64_t>(next->second);
  // A long stretch of skipped IDs is cut short.
  const auto [last_id, last] = *std::prev(next);
  const uint64_t room = (next->second - last) / recording.stride - 1;
  return static_cast<int64_t>(last + std::min(id - last_id, room) * recording.stride);
}

}  // namespace halvard::nexus
