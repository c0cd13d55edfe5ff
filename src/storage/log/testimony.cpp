#include "storage/log/testimony.hpp"

#include <fmt/format.h>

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

/// Whether the disk of `node` speaks against a chain of `other` that is no older than its own.
bool speaks_against(const Address& node, const Testimony& own, const Testimony& other) {
  return std::ranges::any_of(own.views, [&](const auto& item) {
    const auto& [stream, view] = item;
    const auto found = other.views.find(stream);
    if (found == other.views.end() || view.chain.newer_than(found->second.chain)) return false;
    const Chain& later = found->second.chain;
    // With no segment in common they cannot be compared, but a member would have known of it.
    const bool unheard_of = later.lists(node) && !later.segments.empty() &&
                            later.segments.front().epoch > view.chain.open_epoch();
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
  for (const auto& [node, own] : testimonies) {
    conflicts[node];
    for (const auto& [other, theirs] : testimonies) {
      if (!speaks_against(node, own, theirs)) continue;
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
