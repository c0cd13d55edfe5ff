#include "model/shares/tree_plan.hpp"

#include <map>

#include "model/instrument/names.hpp"
#include "model/shares/stripe_layout.hpp"

namespace halvard::tree {
namespace {

uint32_t home_at(const Instrument& instrument, Level level, const ShareSet& set, Share share) {
  const ProcessCounts& counts = instrument.processes;
  const uint32_t node = node_of_worker(home_worker(instrument, set.source, set.count, share),
                                       counts.workers, counts.nodes);
  return level == Level::kNodes ? node : merger_of_node(counts, node);
}

/// First the other nodes of its stripe, whose hosts keep its pieces. Then a child that has the same
/// source, and so its tables at hand. Then children far away, which are less likely to share the
/// failed one's machine, and then everyone else.
std::vector<uint32_t> order_of_trying(uint32_t home, std::span<const std::vector<uint32_t>> stripes,
                                      uint32_t copies, uint32_t first, uint32_t last,
                                      uint32_t total) {
  std::vector<uint32_t> order{home};
  const auto add = [&](uint32_t child) {
    if (std::ranges::find(order, child % total) == order.end()) order.push_back(child % total);
  };
  for (const std::vector<uint32_t>& nodes : stripes) {
    const auto place = static_cast<size_t>(std::ranges::find(nodes, home) - nodes.begin());
    if (place == nodes.size()) continue;
    // Nodes alternate between two hosts, so the last of an odd number is beside the first.
    if (copies == pieces::kQuorum && place > 0 && place % 2 == 0 && place + 1 == nodes.size()) {
      add(nodes[place - 1]);
      continue;
    }
    for (size_t step = 1; step < std::min<size_t>(nodes.size(), copies); ++step) {
      add(nodes[(place + step) % nodes.size()]);
    }
  }
  // Those that are as far from the two ends are in different stripes.
  const uint32_t opposite = last - (home - first);
  add(opposite == home ? first : opposite);
  add(home + total / 2 + total % 2 + (total > 4 ? 1 : 0));
  add(home + total / 3);
  for (uint32_t step = 1; step < total; ++step) add(home + step);
  return order;
}

}  // namespace

uint32_t home_worker(const Instrument& instrument, SourceIndex source, uint32_t count,
                     Share share) {
  const SourceSpec& own = instrument.sources[source];
  uint64_t before = 0;
  uint64_t total = 0;
  for (SourceIndex other = 0; other < instrument.sources.size(); ++other) {
    if (instrument.sources[other].kind != own.kind) continue;
    total += instrument.sources[other].shares;
    if (other < source) before = total;
  }
  const uint64_t position = before + uint64_t{share.value} * own.shares / count;
  return static_cast<uint32_t>(position * instrument.processes.workers / total);
}

std::vector<Route> routes(const Instrument& instrument, const ShareSet& set, Level level,
                          std::span<const std::vector<uint32_t>> stripes, uint32_t copies) {
  std::map<uint32_t, std::vector<Share>> by_home;
  for (const Share share : set.shares) {
    by_home[home_at(instrument, level, set, share)].push_back(share);
  }
  const bool nodes = level == Level::kNodes;
  if (!nodes) stripes = {};
  const uint32_t total = nodes ? instrument.processes.nodes : instrument.processes.mergers;
  const uint32_t first = home_at(instrument, level, set, Share{0});
  const uint32_t last = home_at(instrument, level, set, Share{set.count - 1});
  std::vector<Route> result;
  for (auto& [home, shares] : by_home) {
    Route& route = result.emplace_back(Route{set.with(std::move(shares))});
    for (const uint32_t child : order_of_trying(home, stripes, copies, first, last, total)) {
      route.children.push_back(
          address_in(instrument.name, nodes ? node_name(child) : process_name("merger", child)));
    }
  }
  return result;
}

bool is_valid(const Instrument& instrument, const ShareSet& set) {
  return set.source < instrument.sources.size() && instrument.sources[set.source].shares > 0 &&
         !set.shares.empty() && set.shares.back().value < set.count &&
         std::ranges::adjacent_find(set.shares, std::greater_equal<>()) == set.shares.end();
}

}  // namespace halvard::tree
