#include "log/history.hpp"

#include <fmt/format.h>

#include <random>

namespace halvard::log {

Entry History::make_entry(uint64_t previous, Pulse reach, uint64_t random) {
  std::minstd_rand pulse_random(static_cast<uint32_t>(random));
  const uint64_t number = made_.size() + 1;
  Entry entry{.reach = reach + pulse_random() % 3,
              .wakes = pulse_random() % 3 == 0,
              .head = encode(number),
              .state = encode(number),
              .phase = pulse_random()};
  std::vector<uint8_t> body;
  for (size_t blocks = pulse_random() % 6; blocks > 0; --blocks) {
    body.insert(body.end(), pulse_random() % 8, static_cast<uint8_t>(pulse_random()));
    entry.block_ends.push_back(static_cast<uint32_t>(body.size()));
  }
  entry.body = Bytes(std::move(body));
  // A few are huge, to fill the windows of writers and readers. They share one buffer.
  static const Bytes kBulk(std::vector<uint8_t>(size_t{6} << 20));
  if (pulse_random() % 400 == 0) {
    entry.body = kBulk;
    entry.block_ends.clear();
  }
  made_[number] = {entry, previous};
  return entry;
}

uint64_t History::number_of(const Bytes& head) {
  return decode<uint64_t>(head).value_or(0);
}

// An entry's being committed says that all its writer's earlier ones are too.
void History::saw(Offset offset, uint64_t number, const std::string& who) {
  while (true) {
    if (!made_.contains(number)) {
      throw Violation(fmt::format("{} saw at {} an entry that nobody wrote", who, offset));
    }
    const auto [known, is_new] = committed_.emplace(offset, number);
    if (known->second != number) {
      throw Violation(fmt::format("{} saw entry #{} at {}, where #{} was committed", who, number,
                                  offset, known->second));
    }
    if (!is_new || offset == Offset{}) return;
    offset = offset - 1;
    number = made_.at(number).previous;
  }
}

void History::saw(const Delivery& delivery, const Slice& slice, const std::string& who) {
  saw(delivery.offset, number_of(delivery.head), who);
  const Entry& entry = made_.at(number_of(delivery.head)).entry;
  std::vector<Bytes> expected;
  if (slice.whole) expected.push_back(entry.body);
  for (const Share share : entry.body.empty() ? std::vector<Share>() : slice.shares) {
    std::string part;
    uint32_t begin = 0;
    for (size_t block = 0; block < entry.block_ends.size(); begin = entry.block_ends[block++]) {
      const uint64_t count = slice.share_count;
      const uint64_t owner =
          ((block + 1) * count - 1 - entry.phase % count) / entry.block_ends.size();
      if (owner != share.value) continue;
      part += entry.body.text().substr(begin, entry.block_ends[block] - begin);
    }
    expected.push_back(Bytes::copy_of(part));
  }
  if (delivery.parts != expected) {
    throw Violation(fmt::format("{} got the wrong bytes of entry {}", who, delivery.offset));
  }
}

void History::saw_seek(Pulse pulse, Offset offset, const std::string& who) const {
  if (offset != Offset{} && made_.at(committed_.at(offset - 1)).entry.reach > pulse) {
    throw Violation(
        fmt::format("{} sought pulse {} and began too late, at {}", who, pulse, offset));
  }
}

Pulse History::reach() const {
  return committed_.empty() ? Pulse{} : made_.at(committed_.rbegin()->second).entry.reach;
}

}  // namespace halvard::log
