#include "pieces/plan.hpp"

#include <algorithm>

#include "instrument/names.hpp"
#include "tree/plan.hpp"

namespace halvard::pieces {
namespace {

/// With so many to choose from, a source finds three quick hosts though several are slow.
constexpr size_t kLeastHosts = 8;

// The first two keep the archive's copies. They are neighbours in the list, so that of all pairs of
// machines only a few share anything for good. The third keeps a piece for seconds, and may be any.
std::vector<Address> keepers_from(size_t home, std::span<const Address> logs, size_t turn,
                                  size_t node) {
  const size_t count = logs.size();
  const auto at = [&](size_t step) {
    return logs[(home + (turn % 2 == 0 ? step : count - step)) % count];
  };
  return {at(0), at(1), at(2 + (5 * turn + node) % (count - 2))};
}

template <class T>
void add_once(std::vector<T>& list, const T& item) {
  if (std::ranges::count(list, item) == 0) list.push_back(item);
}

}  // namespace

uint32_t home_node(const Instrument& instrument, SourceIndex source, Share share) {
  const uint32_t worker =
      tree::home_worker(instrument, source, instrument.sources[source].shares, share);
  return node_of_worker(worker, instrument.processes.workers, instrument.processes.nodes);
}

std::vector<Share> stripe_starts(const Instrument& instrument, SourceIndex source, size_t logs) {
  const SourceSpec& spec = instrument.sources[source];
  size_t detector_shares = 0;
  for (const SourceSpec& other : instrument.sources) {
    if (other.kind == SourceKind::kDetector) detector_shares += other.shares;
  }
  const size_t among = std::max<size_t>(detector_shares, spec.shares);
  const size_t fair = (spec.shares * std::min(logs, kStripesPerInstrument) + among - 1) / among;
  const size_t count = std::min<size_t>(fair, spec.shares);

  std::vector<Share> units;
  for (Share share; share.value < spec.shares; ++share) {
    if (share.value == 0 ||
        home_node(instrument, source, share) != home_node(instrument, source, share - 1)) {
      units.push_back(share);
    }
  }
  std::vector<Share> starts;
  for (size_t stripe = 0; stripe < count; ++stripe) {
    starts.push_back(units.size() >= count
                         ? units[stripe * units.size() / count]
                         : Share{static_cast<uint32_t>(stripe * spec.shares / count)});
  }
  return starts;
}

void plan_stripes(log::Roster& roster, const Instrument& instrument,
                  std::span<const std::optional<size_t>> beside, size_t turn) {
  const std::vector<Address>& logs = roster.logs;
  if (logs.size() < kCopies || roster.archivers.empty()) return;
  size_t dealt = turn;
  for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
    if (!instrument.sources[source].has_events()) continue;
    const std::string stream = instrument.stream_of(source);
    Layout& layout = roster.layouts[stream] = {instrument.sources[source].shares};
    size_t home = 0;
    for (const Share share : stripe_starts(instrument, source, logs.size())) {
      const uint32_t node = home_node(instrument, source, share);
      home = (node < beside.size() ? beside[node] : std::nullopt).value_or(dealt++ % logs.size());
      const Stripe stripe{share, keepers_from(home, logs, turn, node)};
      for (const Address& keeper : stripe.keepers) add_once(layout.hosts, keeper);
      layout.stripes.push_back(stripe);
    }
    for (size_t step = 0; step < logs.size() && layout.hosts.size() < kLeastHosts; ++step) {
      add_once(layout.hosts, logs[(home + step) % logs.size()]);
    }
  }
}

const std::vector<Address>& archivers_of(const log::Roster& roster, const std::string& stripe) {
  static const std::vector<Address> none;
  const auto found = roster.keepers.find(stripe);
  return found == roster.keepers.end() ? none : found->second;
}

}  // namespace halvard::pieces
