#include "adapters/kafka/repeats.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

namespace halvard::kafka {
namespace {

/// They take 64 MiB.
constexpr size_t kMostOldMessages = size_t{1} << 20;

int64_t last_time_of(const EventMessage& message) {
  int64_t time_ns = 0;
  for (const EventMessage::Part& part : message.parts) time_ns = std::max(time_ns, part.time_ns);
  return time_ns;
}

}  // namespace

Repeats::Repeats(Checkpoint& checkpoint, const PulseTimes& times, std::shared_ptr<OldMessages> old)
    : checkpoint_(checkpoint),
      times_(times),
      seen_(checkpoint.places.size()),
      first_old_(checkpoint.places.size()),
      old_(std::move(old)) {
  if (old_->from_ns == kNeverNs) old_->from_ns = times.open_from_ns();
  old_->from_ns = std::max(old_->from_ns, checkpoint.progress.forgotten_ns);
  const std::vector<uint64_t> handed_on = std::exchange(checkpoint.progress.handed_on, {});
  if (handed_on.empty()) return;
  old_->inherited = std::set(handed_on.begin(), handed_on.end());
  old_->inherited_before_ns = checkpoint.progress.closed_ns;
}

void Repeats::note_old(size_t partition, int64_t time_ns, int64_t offset) {
  int64_t& first =
      first_old_[partition].try_emplace(time_ns / times_.period_ns(), offset).first->second;
  first = std::min(first, offset);
}

bool Repeats::is_repeat(const Record& record, const EventMessage& message) {
  if (!message.is_counted()) return false;
  const auto [partition, offset] = record.origin;
  const int64_t time_ns = last_time_of(message);
  if (!is_date(time_ns)) return false;
  const Place& place = checkpoint_.places[partition];
  const std::pair key(time_ns, checksum(record.value, checksum(encode(place.partition).span())));
  if (time_ns >= place.repeats_from_ns) {
    const auto [first, is_new] = seen_[partition].try_emplace(key, offset);
    if (!is_new) again_.emplace(Origin{partition, first->second}, offset);
    return !is_new;
  }
  const bool was_seen = old_->seen.try_emplace(key, offset).first->second != offset;
  note_old(partition, time_ns, offset);
  // It is being restored, and an earlier step has listed it.
  if (offset < place.next) return was_seen;
  const uint64_t name = key.second + offset;
  if (expected_) return std::ranges::count(*expected_, name) > 0;
  if (!was_seen && !old_->inherited.contains(key.second)) return false;
  old_repeats_.push_back(name);
  return true;
}

void Repeats::recall(const Record& record, const EventMessage& message) {
  // Any other was given up, and must not be held again.
  if (last_time_of(message) < checkpoint_.places[record.origin.partition].repeats_from_ns)
    is_repeat(record, message);
}

void Repeats::end_step(Duration disorder) {
  old_repeats_.clear();
  expected_.reset();
  const Progress& progress = checkpoint_.progress;
  const bool some_are_open = progress.has_open_pulses();
  for (size_t partition = 0; partition < seen_.size(); ++partition) {
    Place& place = checkpoint_.places[partition];
    int64_t from_ns = progress.closed_ns;
    if (some_are_open) from_ns = std::min(from_ns, place.pulse_ns - disorder.count());
    place.repeats_from_ns = std::max(place.repeats_from_ns, from_ns);
    SeenMessages& seen = seen_[partition];
    while (!seen.empty() && seen.begin()->first.first < place.repeats_from_ns) {
      note_old(partition, seen.begin()->first.first, seen.begin()->second);
      again_.erase({partition, seen.begin()->second});
      old_->seen.insert(seen.extract(seen.begin()));
    }
    // It keeps one period more, since the cursor may round pulses' times.
    std::map<int64_t, int64_t>& firsts = first_old_[partition];
    const int64_t period =
        some_are_open ? (times_.open_from_ns() / times_.period_ns()) - 1 : kNeverNs;
    firsts.erase(firsts.begin(), firsts.lower_bound(period));
    place.recall_from = firsts.empty() ? kNoOffset : std::ranges::min(firsts | std::views::values);
  }
  for (SeenMessages& old = old_->seen; old.size() > kMostOldMessages; old.erase(old.begin()))
    old_->from_ns = std::max(old_->from_ns, old.begin()->first.first + 1);
}

std::vector<Origin> Repeats::forget(Origin origin) {
  std::erase_if(seen_[origin.partition],
                [&](const auto& entry) { return entry.second == origin.offset; });
  std::vector<Origin> repeats;
  while (const auto one = again_.extract(origin))
    repeats.push_back({origin.partition, one.mapped()});
  return repeats;
}

void Repeats::list(std::vector<HeldTime>& times) const {
  for (size_t partition = 0; partition < seen_.size(); ++partition) {
    if (seen_[partition].empty()) continue;
    times.push_back({{partition, std::ranges::min(seen_[partition] | std::views::values)}});
  }
}

std::vector<uint64_t> Repeats::to_hand_on(size_t most) const {
  if (!checkpoint_.progress.has_open_pulses()) return {};
  const int64_t from_ns = times_.open_from_ns() - times_.period_ns();
  std::set<uint64_t> sums;
  const auto add = [&](uint64_t sum) {
    if (sums.size() < most) sums.insert(sum);
  };
  if (from_ns < old_->inherited_before_ns) std::ranges::for_each(old_->inherited, add);
  for (auto one = old_->seen.lower_bound({from_ns, 0}); one != old_->seen.end(); ++one)
    add(one->first.second);
  return {sums.begin(), sums.end()};
}

}  // namespace halvard::kafka
