// Which of a stream's events belong to each of its pulses.

#include <fmt/format.h>

#include <algorithm>
#include <limits>

#include "adapters/nexus/recording.hpp"

namespace halvard::nexus {
namespace {

constexpr int64_t kIndexWrap = int64_t{1} << 32;
/// With this many pulses, it is no chance if all of many events are in the last.
constexpr size_t kManyPulses = 10;
/// No more than this may well have come in a long run's last pulse alone.
constexpr uint64_t kLoneEvents = 1;

bool is_unset(int64_t entry) {
  return entry < 0 || entry == std::numeric_limits<int64_t>::max();
}

/// An index of 32 bits wraps round in a stream of more events than it can count.
void unwrap_index(std::vector<int64_t>& index, int64_t events) {
  const auto is_narrow = [](int64_t entry) { return entry >= INT32_MIN && entry < kIndexWrap; };
  if (events <= INT32_MAX || !std::ranges::all_of(index, is_narrow)) return;
  int64_t last = 0;
  for (int64_t& entry : index) {
    const int64_t step = static_cast<uint32_t>(entry - last);
    if (step <= INT32_MAX && last + step <= events && entry != -1) entry = last += step;
  }
}

/// An entry that was never set is taken for an empty pulse, unless the pulse before would then hold
/// the events of several. Returns how many there were. `index` ends with the number of events.
size_t fill_unset(const Node& field, std::vector<int64_t>& index) {
  int64_t fullest = 0;
  for (size_t at = 0; at + 1 < index.size(); ++at) {
    if (!is_unset(index[at]) && !is_unset(index[at + 1]))
      fullest = std::max(fullest, index[at + 1] - index[at]);
  }
  const size_t unset = std::ranges::count_if(index, is_unset);
  if (is_unset(index[0])) index[0] = 0;
  for (size_t at = 0, next = 1; next < index.size(); at = next++) {
    while (is_unset(index[next])) ++next;
    const int64_t events = index[next] - index[at];
    if (next > at + 1 && events > 0 && (fullest == 0 || (events - 5) / 2 > fullest)) {
      field.fail(fmt::format("entries {} to {} are unset, so {} events are in no known pulse",
                             at + 1, next - 1, events));
    }
    for (size_t between = at + 1; between < next; ++between) index[between] = index[next];
  }
  return unset;
}

/// An entry that alone is out of order is taken for an empty pulse. Returns how many there were.
size_t mend_order(std::vector<int64_t>& index) {
  size_t mended = 0;
  for (size_t at = 0; at + 1 < index.size(); ++at) {
    const int64_t before = at == 0 ? 0 : index[at - 1];
    const int64_t after = index[at + 1];
    if (before > after || after > index.back() || (index[at] >= before && index[at] <= after))
      continue;
    index[at] = at == 0 ? 0 : after;
    ++mended;
  }
  return mended;
}

}  // namespace

void slice_by_index(EventStream& stream, bool exported, const Note& note) {
  const Node field = required_field(stream.group, "event_index");
  std::vector<int64_t> index = field.read<int64_t>();
  std::vector<int64_t>& times = stream.times_ns;
  const auto size = static_cast<int64_t>(stream.size);
  unwrap_index(index, size);
  if (stream.group.is_being_written()) {
    // The last pulse whose first event is here may not be whole. It only ends the one before.
    index.resize(std::min(index.size(), times.size()));
    while (!index.empty() && (index.back() > size || index.back() < 0)) index.pop_back();
    times.resize(index.size());
    if (!index.empty()) index.push_back(index.back());
  } else if (index.size() == times.size()) {
    if (size > 0) field.require_stored();
    // An export keeps events apart by their pulses' vetoes and masks, which is not by chance.
    const bool is_spread = !exported && index.size() >= kManyPulses && stream.size > kLoneEvents;
    if (is_spread && std::ranges::max(index) == 0)
      field.fail("every entry is 0, so the events are in no known pulse");
    index.push_back(size);
  } else if (index.size() != times.size() + 1 || index.back() != size) {
    field.fail(fmt::format("it has {} entries for {} pulse times", index.size(), times.size()));
  }
  if (index.empty()) return;
  const size_t unset = fill_unset(field, index);
  if (const size_t mended = unset + mend_order(index); mended > 0 && size > 0) {
    note(fmt::format("{}: {} entries are unset or out of order, so their pulses are taken as empty",
                     field.path(), mended));
  }
  for (size_t pulse = 0; pulse < times.size(); ++pulse) {
    if (index[pulse] > index[pulse + 1]) {
      field.fail(fmt::format(
          "entry {} is {}, past the next entry or the {} events; the file may be cut short", pulse,
          index[pulse], size));
    }
    const auto first = static_cast<uint64_t>(index[pulse]);
    const auto count = static_cast<uint64_t>(index[pulse + 1]) - first;
    if (count > 0) stream.slices.push_back({pulse, first, count});
  }
  if (index.front() == 1)
    field.fail("it begins at 1, so either it counts from 1 or some events are in no pulse");
  stream.before_pulses = static_cast<uint64_t>(index.front());
  if (index.front() > 0) {
    note(fmt::format("{}: the first {} events are in no pulse, and are left out", field.path(),
                     index.front()));
  }
}

}  // namespace halvard::nexus
