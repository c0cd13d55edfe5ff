#include "log/verdict.hpp"

#include <algorithm>
#include <set>

#include "base/planted.hpp"
#include "log/ranges.hpp"

namespace halvard::log {
namespace {

enum class Word {
  kPresent,
  /// It has not answered, or it acknowledged the entry and has lost it.
  kUnknown,
  /// A later boot does not have it, but its disk may be empty or old.
  kAbsentFromDisk,
  /// The member's own boot never acknowledged it, and is now fenced.
  kAbsent,
};

Word word_of(const Member& member, const Chain& chain, const Answers& answers, Offset offset) {
  const auto found = answers.find(member.address);
  const Holdings* answer = found == answers.end() ? nullptr : &found->second;
  if (answer != nullptr && contains(answer->held, offset)) return Word::kPresent;
  const bool given_up = std::ranges::any_of(chain.orders, [&](const Order& order) {
    return order.epoch == chain.open_epoch() && order.node == member.address;
  });
  if (answer == nullptr || contains(answer->acknowledged, offset)) {
    return given_up ? Word::kAbsentFromDisk : Word::kUnknown;
  }
  const bool trusted = answer->boot == member.boot || planted(Bug::kTrustedEmptyDisk);
  return trusted ? Word::kAbsent : Word::kAbsentFromDisk;
}

}  // namespace

bool never_committed(const Chain& chain, const Answers& answers, Offset offset) {
  return std::ranges::all_of(chain.quorums, [&](const Quorum& quorum) {
    size_t absent = 0;
    size_t absent_from_disk = 0;
    for (const Member& member : quorum) {
      const Word word = word_of(member, chain, answers, offset);
      absent += word == Word::kAbsent ? 1 : 0;
      absent_from_disk += word == Word::kAbsentFromDisk ? 1 : 0;
    }
    // Too few are left to have committed it; or none has it, and only one disk may lose it.
    return quorum.size() - absent < kSyncsToCommit || absent + absent_from_disk == quorum.size();
  });
}

std::vector<Address> undecided_members(const Chain& chain, const Answers& answers, Offset offset) {
  std::set<Address> undecided;
  for (const Quorum& quorum : chain.quorums) {
    for (const Member& member : quorum) {
      if (word_of(member, chain, answers, offset) == Word::kUnknown) {
        undecided.insert(member.address);
      }
    }
  }
  return {undecided.begin(), undecided.end()};
}

}  // namespace halvard::log
