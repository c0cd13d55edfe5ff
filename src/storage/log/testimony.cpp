#include "storage/log/testimony.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>
#include <ranges>

namespace halvard::log {
namespace {

using Testimonies = std::map<Address, Testimony>;

/// Whether a segment that a disk holds, committed up to `end`, fits beside a present one.
bool fits(const Segment& saved, Offset end, const Segment& present, Offset present_end) {
  if (saved.epoch == present.epoch) {
    return saved.writer == present.writer || saved.writer == 0 || present.writer == 0;
  }
  if (end <= saved.begin) return true;
  return saved.epoch < present.epoch ? end <= present.begin : present_end <= saved.begin;
}

/// The chain with its past put back among its segments.
Chain with_past(Chain chain) {
  chain.segments.insert(chain.segments.begin(), chain.past.begin(), chain.past.end());
  return chain;
}

bool can_be_compared(const Chain& earlier, const Chain& later) {
  return later.segments.empty() || later.segments.front().epoch <= earlier.open_epoch();
}

/// A boot belongs to one history, so chains that name the same one do too.
bool share_a_boot(const Chain& one, const Chain& other) {
  auto members = other.quorums | std::views::join;
  return std::ranges::any_of(one.quorums | std::views::join, [&](const Member& member) {
    return std::ranges::count(members, member) > 0;
  });
}

/// Whether any disk but that of `owner` shows that its chain is of the common history.
bool is_vouched_for(const Chain& chain, const Address& owner, const Testimonies& testimonies) {
  return std::ranges::any_of(testimonies, [&](const auto& witness) {
    if (witness.first == owner) return false;
    const auto has_had = [&](const Member& member) {
      return std::ranges::count(witness.second.boots, member.boot) > 0;
    };
    return std::ranges::any_of(chain.quorums | std::views::join, has_had) ||
           std::ranges::any_of(witness.second.views | std::views::values, [&](const View& view) {
             return share_a_boot(view.chain, chain) ||
                    (view.chain.stream == chain.stream && can_be_compared(view.chain, chain));
           });
  });
}

/// Whether `test` holds for a view of one disk, and the other's chain of it that is no older.
bool any_later_chain(const Testimony& one, const Testimony& other,
                     const std::function<bool(const View&, const Chain&)>& test) {
  return std::ranges::any_of(one.views, [&](const auto& item) {
    const auto& [stream, view] = item;
    const auto found = other.views.find(stream);
    return found != other.views.end() && !view.chain.newer_than(found->second.chain) &&
           test(view, found->second.chain);
  });
}

/// By node, those whose disks contradict its own.
std::map<Address, std::set<Address>> find_conflicts(const Testimonies& testimonies) {
  const auto contradicts = [](const View& view, const Chain& later) {
    return !contradiction(view, later).empty();
  };
  std::map<Address, std::set<Address>> conflicts;
  for (const auto& [node, testimony] : testimonies) {
    conflicts[node];
    if (testimony.views.empty()) continue;
    for (const auto& [other, theirs] : testimonies) {
      if (!any_later_chain(testimony, theirs, contradicts)) continue;
      spdlog::debug("the disk of {} speaks against that of {}", node, other);
      conflicts[node].insert(other);
      conflicts[other].insert(node);
    }
  }
  return conflicts;
}

/// A disk whose chain no other knows anything of, and the members that it lists. Either they are
/// all old or it is from another history, so only an operator can choose.
std::set<Address> find_doubt(const Testimonies& testimonies) {
  for (const auto& [owner, theirs] : testimonies) {
    std::set<Address> nodes{owner};
    for (const auto& [node, testimony] : testimonies) {
      const auto is_unheard_of = [&](const View& view, const Chain& later) {
        return later.lists(node) && !can_be_compared(view.chain, later) &&
               !is_vouched_for(later, owner, testimonies);
      };
      if (any_later_chain(testimony, theirs, is_unheard_of)) nodes.insert(node);
    }
    if (nodes.size() > 1) return nodes;
  }
  return {};
}

/// The chain as it was before the takeovers that have sealed nothing.
void withdraw_claim(Chain& chain) {
  if (!chain.recovering()) return;
  chain.version -= std::min(chain.version, chain.claimed.value - chain.open_epoch().value);
  chain.claimed = chain.open_epoch();
  chain.owner = chain.segments.empty() ? 0 : chain.segments.back().writer;
}

/// So that its epoch is not used again.
void renew_claim(Chain& chain, const Chain& claiming) {
  if (claiming.claimed <= chain.open_epoch() || !claiming.newer_than(chain)) return;
  chain.version = std::max(chain.version, claiming.version);
  chain.claimed = claiming.claimed;
  chain.owner = claiming.owner;
}

bool has_unknown_claim(const Chain& saved, const Chain& present) {
  return saved.claimed > present.claimed ||
         (saved.claimed == present.claimed && saved.owner != present.owner && saved.owner != 0 &&
          present.owner != 0);
}

}  // namespace

View without_forgotten_claim(View saved, const Chain& present) {
  if (has_unknown_claim(saved.chain, present)) withdraw_claim(saved.chain);
  return saved;
}

std::string contradiction(const View& saved, const Chain& present) {
  const Chain chain = with_past(saved.chain);
  if (has_unknown_claim(chain, present) || chain.open_epoch() > present.open_epoch()) {
    return fmt::format("it knows of a writer of {} that this cluster never had", chain.stream);
  }
  const Chain whole = with_past(present);
  for (const Segment& segment : chain.segments) {
    const Offset end = std::min(chain.end_of(segment), saved.committed);
    for (const Segment& other : whole.segments) {
      if (fits(segment, end, other, whole.end_of(other))) continue;
      return fmt::format("it has other entries of {} than this cluster, from about entry {} on",
                         chain.stream, std::max(segment.begin, other.begin));
    }
  }
  return {};
}

Verdict weigh(const std::map<Address, Testimony>& heard) {
  Testimonies testimonies = heard;
  for (Testimony& testimony : testimonies | std::views::values) {
    for (View& view : testimony.views | std::views::values) withdraw_claim(view.chain);
  }
  std::map<Address, std::set<Address>> conflicts = find_conflicts(testimonies);
  const auto count = [](const auto& item) { return item.second.size(); };
  while (!conflicts.empty()) {
    const auto [worst, against] = *std::ranges::max_element(conflicts, {}, count);
    if (against.empty()) break;
    for (const Address& other : against) {
      if (conflicts[other].size() == against.size()) return {.rivals = {worst, other}};
    }
    for (const Address& other : against) conflicts[other].erase(worst);
    conflicts.erase(worst);
    testimonies.erase(worst);
  }
  Verdict verdict{.rivals = find_doubt(testimonies)};
  if (!verdict.rivals.empty()) return verdict;
  for (const Testimony& testimony : testimonies | std::views::values) {
    for (const auto& [stream, view] : testimony.views) verdict.views[stream].merge(view);
  }
  for (const Address& node : testimonies | std::views::keys) {
    for (const auto& [stream, view] : heard.at(node).views) {
      renew_claim(verdict.views[stream].chain, view.chain);
    }
  }
  return verdict;
}

}  // namespace halvard::log
