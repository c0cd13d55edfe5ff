#include "storage/pieces/plan.hpp"

#include <algorithm>
#include <map>
#include <ranges>
#include <tuple>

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

/// A bank may get most of the events, and both keepers of a stripe take in all of its part. With
/// more hosts, a third stripe would move archives that an upgrade otherwise leaves alone.
size_t least_stripes(size_t nodes, size_t logs) {
  if (nodes > 2 * kQuorum && logs >= 3 * kQuorum && logs < kStripesPerInstrument) return 3;
  return nodes >= 2 * kQuorum && logs >= 2 * kQuorum ? 2 : 1;
}

/// In another rack if any is: `wanted`, or the next after `home` in a ring of this instrument's
/// own. So each instrument pairs a host with another, and a host that joins parts one pair of each.
size_t second_keeper(size_t home, const log::Roster& roster, size_t turn,
                     std::optional<size_t> wanted) {
  const auto site = [&](size_t log) { return log::site_of(roster, roster.logs[log]); };
  const std::array taken{site(home)};
  const uint64_t place = log::spread(roster.logs[home], turn);
  return std::ranges::min(log::ring_of(roster), {}, [&](size_t log) {
    return std::tuple(log == home, racks::crowding(site(log), taken), log != wanted,
                      log::spread(roster.logs[log], turn) - place);
  });
}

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

void add_stripe(Layout& layout, const log::Roster& roster, Share first, size_t home, size_t turn,
                std::optional<size_t> second = {}) {
  Stripe stripe{first};
  for (const size_t log : keepers_from(home, roster, turn, second)) {
    add_once(stripe.keepers, add_host(layout, roster, roster.logs[log]));
  }
  layout.stripes.push_back(std::move(stripe));
}

/// A source has spare stripes for when its instrument's other sources are quiet, so it takes their
/// keepers. Those are spread evenly, and mostly stay when hosts come and go.
void borrow_stripes(Layout& layout, const log::Roster& roster, std::span<const Stripe> others,
                    size_t count) {
  for (const Stripe& other : others) {
    if (layout.stripes.size() >= count) return;
    Stripe& spare = layout.stripes.emplace_back(Stripe{Share{layout.shares}});
    for (const Address& keeper : other.keepers)
      spare.keepers.push_back(add_host(layout, roster, keeper));
  }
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

bool is_wide(const log::Roster& roster) {
  return (roster.ring.empty() ? roster.logs.size() : roster.ring.size()) > kStripesPerInstrument;
}

// The first two keep the archive's copies, so a lost host's are copied again from as many others as
// it is paired with. The third keeps few pieces, and those for seconds.
std::array<size_t, kCopies> keepers_from(size_t home, const log::Roster& roster, size_t turn,
                                         std::optional<size_t> second) {
  const size_t choices = std::min(kThirdKeepers, log::ring_of(roster).size() - 2);
  return log::copies_from(
      roster, home, turn % 2 == 0, 2 + turn / 2 % choices,
      is_wide(roster) ? std::optional(second_keeper(home, roster, turn, second)) : std::nullopt);
}

uint32_t detector_shares(const Instrument& instrument) {
  uint32_t shares = 0;
  for (const SourceSpec& source : instrument.sources) {
    if (source.kind == SourceKind::kDetector && !source.absent) shares += source.shares;
  }
  return shares;
}

uint32_t home_node(const Instrument& instrument, SourceIndex source, Share share) {
  const uint32_t worker =
      tree::home_worker(instrument, source, instrument.sources[source].shares, share);
  return node_of_worker(worker, instrument.processes.workers, instrument.processes.nodes);
}

std::vector<Share> stripe_starts(const Instrument& instrument, SourceIndex source, size_t logs,
                                 uint32_t copies) {
  const SourceSpec& spec = instrument.sources[source];
  const size_t among = std::max(detector_shares(instrument.under(0)), spec.shares);
  const size_t fair = (spec.shares * std::min(logs, kStripesPerInstrument) + among - 1) / among;
  size_t count = std::min<size_t>(fair, spec.shares);

  std::vector<Share> units;
  for (Share share; share.value < spec.shares; ++share) {
    if (share.value == 0 ||
        home_node(instrument, source, share) != home_node(instrument, source, share - 1)) {
      units.push_back(share);
    }
  }
  if (copies == kQuorum && spec.kind == SourceKind::kDetector)
    count = std::max(count, least_stripes(units.size(), logs));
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
  const Instrument& first = instrument.under(0);
  const SourceSpec& spec = first.sources[source];
  // Each of three log nodes gets every piece anyway. But an added source's shares are not checked.
  const bool has_spares = (spec.kind == SourceKind::kDetector && logs > kCopies) || spec.absent;
  return has_spares ? std::min(logs, kStripesPerInstrument)
                    : stripe_starts(first, source, logs, kCopies).size();
}

std::vector<size_t> stripe_counts(const Instrument& instrument, SourceIndex source) {
  std::vector<size_t> counts;
  for (size_t logs = kCopies; logs <= kStripesPerInstrument; ++logs)
    counts.push_back(stripe_count(instrument, source, logs));
  return counts;
}

bool has_same_stripes(const Instrument& one, const Instrument& other) {
  for (SourceIndex source = 0; source < one.sources.size(); ++source) {
    const std::optional<SourceIndex> same = other.find_source(one.sources[source].name);
    if (!same || !one.sources[source].has_events()) continue;
    if (stripe_counts(one, source) != stripe_counts(other, *same)) return false;
  }
  return true;
}

std::vector<std::vector<uint32_t>> stripe_nodes(const Instrument& instrument, SourceIndex source,
                                                size_t logs, uint32_t copies) {
  const std::vector<Share> starts = stripe_starts(instrument, source, logs, copies);
  std::vector<std::vector<uint32_t>> nodes;
  for (Share share; share.value < instrument.sources[source].shares; ++share) {
    if (std::ranges::binary_search(starts, share)) nodes.emplace_back();
    add_once(nodes.back(), home_node(instrument, source, share));
  }
  return nodes;
}

void plan_stripes(log::Roster& roster, const Instrument& instrument,
                  std::span<const std::optional<size_t>> beside, size_t turn,
                  std::span<const std::optional<size_t>> seconds, uint32_t copies) {
  const std::vector<Address>& logs = roster.logs;
  if (logs.size() < kCopies || roster.archivers.empty()) return;
  const std::vector<size_t> ring = log::ring_of(roster);
  // The further stripes that come with two copies spare a hot bank's ports. On one machine they
  // would only add messages and syncs. See journal/twelve-at-the-full-rate.md.
  const bool is_one_machine = !beside.empty() && roster.machines.empty();
  const uint32_t cut_for = is_one_machine ? kCopies : copies;
  size_t dealt = turn;
  // By source, the first keeper of its last stripe.
  std::map<SourceIndex, size_t> homes;
  std::map<SourceIndex, std::vector<Stripe>> to_lend;
  for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
    if (!instrument.sources[source].has_events()) continue;
    Layout& layout =
        roster.layouts[instrument.stream_of(source)] = {instrument.sources[source].shares};
    layout.copies = copies;
    size_t& home = homes[source];
    for (const Share share : stripe_starts(instrument, source, logs.size(), cut_for)) {
      const uint32_t node = home_node(instrument, source, share);
      home = (node < beside.size() ? beside[node] : std::nullopt)
                 .value_or(ring[dealt++ % ring.size()]);
      add_stripe(layout, roster, share, home, turn,
                 node < seconds.size() ? seconds[node] : std::nullopt);
    }
    if (instrument.sources[source].kind == SourceKind::kDetector && is_wide(roster))
      to_lend[source] = layout.stripes;
  }
  for (const auto& [source, home] : homes) {
    Layout& layout = roster.layouts.at(instrument.stream_of(source));
    layout.least_piece_bytes = std::max(
        layout.least_piece_bytes, kInlineBytesPerShare * layout.shares / layout.stripes.size());
    const auto seat = static_cast<size_t>(std::ranges::find(ring, home) - ring.begin());
    const auto stripes = static_cast<double>(std::min(logs.size(), kStripesPerInstrument));
    // A spare stripe's keepers do not fold it, so to use one takes a third copy.
    if (copies == kCopies)
      layout.most_piece_bytes =
          static_cast<uint64_t>(kSpreadBytesPerSecond / instrument.pulse_hz / stripes);
    const size_t count = stripe_count(instrument, source, logs.size());
    for (const auto& [lender, lent] : to_lend) {
      if (lender != source) borrow_stripes(layout, roster, lent, count);
    }
    add_spare_stripes(layout, roster, seat, count, turn);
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
