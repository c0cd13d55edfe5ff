#include "storage/log/testimony.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

namespace halvard::log {
namespace {

/// Whether a segment that a disk holds, committed up to `end`, fits beside a present one.
bool fits(const Segment& saved, Offset end, const Segment& present, Offset present_end) {
  if (saved.epoch == present.epoch) {
    return saved.writer == present.writer || saved.writer == 0 || present.writer == 0;
  }
  if (end <= saved.begin) return true;
  return saved.epoch < present.epoch ? end <= present.begin : present_end <= saved.begin;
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
bool is_vouched_for(const Chain& chain, const Address& owner,
                    const std::map<Address, Testimony>& testimonies) {
  return std::ranges::any_of(testimonies, [&](const auto& witness) {
    return witness.first != owner &&
           std::ranges::any_of(witness.second.views | std::views::values, [&](const View& view) {
             return share_a_boot(view.chain, chain) ||
                    (view.chain.stream == chain.stream && can_be_compared(view.chain, chain));
           });
  });
}

/// Whether the disk of `node` speaks against a chain of `other` that is no older than its own.
bool speaks_against(const Address& node, const Address& other,
                    const std::map<Address, Testimony>& testimonies) {
  const std::map<std::string, View>& theirs = testimonies.at(other).views;
  return std::ranges::any_of(testimonies.at(node).views, [&](const auto& item) {
    const auto& [stream, view] = item;
    const auto found = theirs.find(stream);
    if (found == theirs.end() || view.chain.newer_than(found->second.chain)) return false;
    const Chain& later = found->second.chain;
    // One member may have missed a chain, but not everybody.
    const bool unheard_of = later.lists(node) && !can_be_compared(view.chain, later) &&
                            !is_vouched_for(later, other, testimonies);
    return unheard_of || !contradiction(view, later).empty();
  });
}

}  // namespace

std::string contradiction(const View& saved, const Chain& present) {
  const Chain& chain = saved.chain;
  if (chain.claimed > present.claimed || chain.open_epoch() > present.open_epoch() ||
      (chain.claimed == present.claimed && chain.owner != present.owner)) {
    return fmt::format("it knows of a writer of {} that this cluster never had", chain.stream);
  }
  for (const Segment& segment : chain.segments) {
    const Offset end = std::min(chain.end_of(segment), saved.committed);
    for (const Segment& other : present.segments) {
      if (fits(segment, end, other, present.end_of(other))) continue;
      return fmt::format("it has other entries of {} than this cluster, from about entry {} on",
                         chain.stream, std::max(segment.begin, other.begin));
    }
  }
  return {};
}

Verdict weigh(const std::map<Address, Testimony>& testimonies) {
  std::map<Address, std::set<Address>> conflicts;
  for (const Address& node : testimonies | std::views::keys) {
    conflicts[node];
    for (const Address& other : testimonies | std::views::keys) {
      if (!speaks_against(node, other, testimonies)) continue;
      spdlog::debug("the disk of {} speaks against that of {}", node, other);
      conflicts[node].insert(other);
      conflicts[other].insert(node);
    }
  }
  const auto count = [](const auto& item) { return item.second.size(); };
  while (!conflicts.empty()) {
    const auto [worst, against] = *std::ranges::max_element(conflicts, {}, count);
    if (against.empty()) break;
    for (const Address& other : against) {
      if (conflicts[other].size() == against.size()) return {.rivals = {worst, other}};
    }
    for (const Address& other : against) conflicts[other].erase(worst);
    conflicts.erase(worst);
  }
  Verdict verdict;
  for (const Address& node : conflicts | std::views::keys) {
    for (const auto& [stream, view] : testimonies.at(node).views) verdict.views[stream].merge(view);
  }
  return verdict;
}

}  // namespace halvard::log
