#include "storage/pieces/plan.hpp"

#include <algorithm>
#include <ranges>

#include "model/instrument/names.hpp"
#include "model/shares/tree_plan.hpp"
#include "storage/log/placement.hpp"

namespace halvard::pieces {
namespace {

/// With so many to choose from, a source finds three quick hosts though several are slow.
constexpr size_t kLeastHosts = 8;

/// The third keeper is one of this many. So a log node passes pieces to few others, and a host that
/// joins changes few stripes.
constexpr size_t kThirdKeepers = 8;

/// A batch goes inline below this much for each of its source's shares, which is about a quarter of
/// what workers are sized for. Pieces cost more messages, and pay once ingest's port would fill.
constexpr uint64_t kInlineBytesPerShare = 2560;

/// A source spreads its batches once each of its stripes has more than an even part of this, which
/// is a little over twice the bytes of 40 M events a second.
constexpr double kSpreadBytesPerSecond = 280e6;

template <class T>
void add_once(std::vector<T>& list, const T& item) {
  if (std::ranges::count(list, item) == 0) list.push_back(item);
}

/// A source counts each of its `hosts` as a copy, so those have one log node of a machine. Returns
/// the one of this node's machine.
Address add_host(Layout& layout, const log::Roster& roster, const Address& node) {
  const auto machine = [&](const Address& one) { return log::site_of(roster, one).host; };
  const auto known = std::ranges::find(layout.hosts, machine(node), machine);
  if (known != layout.hosts.end()) return *known;
  layout.racks.push_back(log::site_of(roster, node).rack);
  return layout.hosts.emplace_back(node);
}

void add_stripe(Layout& layout, const log::Roster& roster, Share first, size_t home, size_t turn) {
  Stripe stripe{first};
  for (const size_t log : keepers_from(home, roster, turn)) {
    add_once(stripe.keepers, add_host(layout, roster, roster.logs[log]));
  }
  layout.stripes.push_back(std::move(stripe));
}

/// They follow `seat` in the ring, with their keepers close together, so that the source needs few
/// links. The first round passes over hosts that relay one of its stripes already.
void add_spare_stripes(Layout& layout, const log::Roster& roster, size_t seat, size_t count,
                       size_t turn) {
  const std::vector<size_t> ring = log::ring_of(roster);
  for (size_t step = 1; layout.stripes.size() < count; ++step) {
    const size_t home = ring[(seat + step) % ring.size()];
    const auto is_there = [&](const Stripe& stripe) {
      return stripe.keepers.front() == roster.logs[home];
    };
    if (step > ring.size() || std::ranges::none_of(layout.stripes, is_there))
      add_stripe(layout, roster, Share{layout.shares}, home, turn % 2);
  }
}

/// Leaves them out unless each of the source's nodes is beside one of the layout's hosts.
void add_folding_hosts(Layout& layout, const log::Roster& roster, const Instrument& instrument,
                       SourceIndex source, std::span<const std::optional<size_t>> beside) {
  for (Share share; share.value < layout.shares; ++share) {
    const uint32_t node = home_node(instrument, source, share);
    const std::optional<size_t> log = node < beside.size() ? beside[node] : std::nullopt;
    if (!log || std::ranges::count(layout.hosts, roster.logs[*log]) == 0)
      return layout.folding.clear();
    if (layout.folding.empty() || layout.folding.back().host != roster.logs[*log])
      layout.folding.push_back({share, roster.logs[*log]});
  }
}

}  // namespace

// The first two keep the archive's copies. They are neighbours in the ring, so that of all pairs of
// machines only a few share anything for good. The third keeps a piece for seconds.
std::array<size_t, kCopies> keepers_from(size_t home, const log::Roster& roster, size_t turn) {
  const size_t choices = std::min(kThirdKeepers, log::ring_of(roster).size() - 2);
  return log::copies_from(roster, home, turn % 2 == 0, 2 + turn / 2 % choices);
}

uint32_t detector_shares(const Instrument& instrument) {
  uint32_t shares = 0;
  for (const SourceSpec& source : instrument.sources) {
    if (source.kind == SourceKind::kDetector) shares += source.shares;
  }
  return shares;
}

uint32_t home_node(const Instrument& instrument, SourceIndex source, Share share) {
  const uint32_t worker =
      tree::home_worker(instrument, source, instrument.sources[source].shares, share);
  return node_of_worker(worker, instrument.processes.workers, instrument.processes.nodes);
}

std::vector<Share> stripe_starts(const Instrument& instrument, SourceIndex source, size_t logs) {
  const SourceSpec& spec = instrument.sources[source];
  const size_t among = std::max(detector_shares(instrument), spec.shares);
  const size_t fair = (spec.shares * std::min(logs, kStripesPerInstrument) + among - 1) / among;
  const size_t count = std::min<size_t>(fair, spec.shares);

  std::vector<Share> units;
  for (Share share; share.value < spec.shares; ++share) {
    if (share.value == 0 ||
        home_node(instrument, source, share) != home_node(instrument, source, share - 1)) {
      units.push_back(share);
    }
  }
  // With more stripes than nodes, the widest are halved. So none lies across two nodes.
  while (units.size() < count) {
    const auto width = [&](size_t unit) {
      return (unit + 1 < units.size() ? units[unit + 1].value : spec.shares) - units[unit].value;
    };
    const size_t widest = std::ranges::max(std::views::iota(size_t{0}, units.size()), {}, width);
    units.insert(units.begin() + static_cast<ptrdiff_t>(widest + 1),
                 units[widest] + width(widest) / 2);
  }
  std::vector<Share> starts(count);
  for (size_t stripe = 0; stripe < count; ++stripe)
    starts[stripe] = units[stripe * units.size() / count];
  return starts;
}

size_t stripe_count(const Instrument& instrument, SourceIndex source, size_t logs) {
  // Each of three log nodes gets every piece anyway.
  const bool has_spares =
      instrument.sources[source].kind == SourceKind::kDetector && logs > kCopies;
  return has_spares ? std::min(logs, kStripesPerInstrument)
                    : stripe_starts(instrument, source, logs).size();
}

bool has_same_stripes(const Instrument& one, const Instrument& other) {
  for (SourceIndex source = 0; source < one.sources.size(); ++source) {
    const std::optional<SourceIndex> same = other.find_source(one.sources[source].name);
    if (!same || !one.sources[source].has_events()) continue;
    for (size_t logs = kCopies; logs <= kStripesPerInstrument; ++logs) {
      if (stripe_count(one, source, logs) != stripe_count(other, *same, logs)) return false;
    }
  }
  return true;
}

std::vector<std::vector<uint32_t>> stripe_nodes(const Instrument& instrument, SourceIndex source,
                                                size_t logs) {
  const std::vector<Share> starts = stripe_starts(instrument, source, logs);
  std::vector<std::vector<uint32_t>> nodes;
  for (Share share; share.value < instrument.sources[source].shares; ++share) {
    if (std::ranges::binary_search(starts, share)) nodes.emplace_back();
    add_once(nodes.back(), home_node(instrument, source, share));
  }
  return nodes;
}

void plan_stripes(log::Roster& roster, const Instrument& instrument,
                  std::span<const std::optional<size_t>> beside, size_t turn) {
  const std::vector<Address>& logs = roster.logs;
  if (logs.size() < kCopies || roster.archivers.empty()) return;
  const std::vector<size_t> ring = log::ring_of(roster);
  size_t dealt = turn;
  for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
    if (!instrument.sources[source].has_events()) continue;
    const std::string stream = instrument.stream_of(source);
    Layout& layout = roster.layouts[stream] = {instrument.sources[source].shares};
    size_t home = 0;
    for (const Share share : stripe_starts(instrument, source, logs.size())) {
      const uint32_t node = home_node(instrument, source, share);
      home = (node < beside.size() ? beside[node] : std::nullopt)
                 .value_or(ring[dealt++ % ring.size()]);
      add_stripe(layout, roster, share, home, turn);
    }
    layout.least_piece_bytes = std::max(
        layout.least_piece_bytes, kInlineBytesPerShare * layout.shares / layout.stripes.size());
    const auto seat = static_cast<size_t>(std::ranges::find(ring, home) - ring.begin());
    const auto stripes = static_cast<double>(std::min(logs.size(), kStripesPerInstrument));
    layout.most_piece_bytes =
        static_cast<uint64_t>(kSpreadBytesPerSecond / instrument.pulse_hz / stripes);
    add_spare_stripes(layout, roster, seat, stripe_count(instrument, source, logs.size()), turn);
    add_folding_hosts(layout, roster, instrument, source, beside);
    for (size_t step = 0; step < ring.size() && layout.hosts.size() < kLeastHosts; ++step) {
      add_host(layout, roster, logs[ring[(seat + step) % ring.size()]]);
    }
  }
}

bool takes_pieces(const log::Roster& roster, std::string_view stream) {
  const auto layout = roster.layouts.find(stream);
  return layout != roster.layouts.end() && !layout->second.hosts.empty();
}

const std::vector<Address>& archivers_of(const log::Roster& roster, const std::string& stripe) {
  static const std::vector<Address> none;
  const auto found = roster.keepers.find(stripe);
  return found == roster.keepers.end() ? none : found->second;
}

}  // namespace halvard::pieces
