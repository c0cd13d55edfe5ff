#include "storage/log/recovery_rule.hpp"

#include <algorithm>
#include <ranges>
#include <set>

#include "base/planted.hpp"
#include "storage/log/ranges.hpp"

namespace halvard::log {
namespace {

enum class Word {
  kPresent,
  /// It has not answered, or it acknowledged the entry and has lost it.
  kUnknown,
  /// A later boot does not have it, but its disk may be empty or old.
  kAbsentFromDisk,
  /// The member's own boot never acknowledged it, and is now fenced or has been succeeded.
  kAbsent,
};

bool speaks_for(const Holdings& answer, const Member& member, const Chain& chain, Offset offset) {
  const std::optional<Succession>& told = answer.succession;
  return answer.boot == member.boot || (told && told->writer == chain.segments.back().writer &&
                                        told->boot == member.boot && offset >= told->from);
}

Word word_of(const Member& member, const Chain& chain, const Answers& answers, Offset offset) {
  const auto found = answers.find(member.address);
  const Holdings* answer = found == answers.end() ? nullptr : &found->second;
  if (answer != nullptr && contains(answer->held, offset)) return Word::kPresent;
  const bool given_up = std::ranges::any_of(chain.orders, [&](const RecoveryOrder& order) {
    return order.epoch == chain.open_epoch() && order.node == member.address;
  });
  if (answer == nullptr || contains(answer->acknowledged, offset)) {
    return given_up ? Word::kAbsentFromDisk : Word::kUnknown;
  }
  const bool trusted =
      speaks_for(*answer, member, chain, offset) || planted(Bug::kTrustedEmptyDisk);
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

// An entry is on two nodes. So two boots that forget nothing include one that knows of it, and so
// do all three nodes, of which only one may lose its disk.
std::optional<Offset> end_bound(const View& view, const Answers& answers,
                                const std::vector<Address>& first_nodes) {
  const Chain& chain = view.chain;
  const bool all_answered =
      std::ranges::all_of(chain.segments.empty() ? first_nodes : chain.segments.back().nodes,
                          [&](const Address& node) { return answers.contains(node); });
  const auto heard = [&](const Quorum& quorum) {
    size_t answered = 0;
    size_t trusted = 0;
    for (const Member& member : quorum) {
      const auto found = answers.find(member.address);
      if (found == answers.end()) continue;
      ++answered;
      trusted += found->second.boot == member.boot ? 1 : 0;
    }
    return trusted >= kSyncsToCommit || (all_answered && answered == quorum.size());
  };
  if (chain.quorums.empty() ? !all_answered : !std::ranges::all_of(chain.quorums, heard)) {
    return std::nullopt;
  }
  Offset bound = view.committed;
  for (const Holdings& answer : answers | std::views::values) {
    if (answer.found > chain.open_epoch()) return std::nullopt;
    for (const Ranges* ranges : {&answer.held, &answer.acknowledged}) {
      if (!ranges->empty()) bound = std::max(bound, ranges->back().end);
    }
  }
  return bound;
}

}  // namespace halvard::log
