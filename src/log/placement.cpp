#include "log/placement.hpp"

#include <algorithm>

#include "log/chain.hpp"

namespace halvard::log {

void deal_seats(Roster& roster, std::vector<BusyStream> streams) {
  std::vector<uint64_t> loads(roster.logs.size());
  std::vector<uint64_t> archiving_loads(loads.size());
  const auto load_from = [&](size_t seat) {
    uint64_t sum = 0;
    for (size_t copy = 0; copy < kCopies; ++copy) sum += loads[(seat + copy) % loads.size()];
    return sum;
  };
  std::ranges::stable_sort(streams, std::greater(), &BusyStream::weight);
  size_t next = 0;
  for (const BusyStream& stream : streams) {
    size_t best = next;
    for (size_t seat = next + 1; seat < next + loads.size(); ++seat) {
      if (load_from(seat) < load_from(best)) best = seat;
    }
    for (size_t copy = 0; copy < kCopies; ++copy) {
      loads[(best + copy) % loads.size()] += stream.weight;
    }
    // The first of the three also serves the archiver. Whole laps of the seat say which that is.
    const auto archiving = [&](size_t copy) -> uint64_t& {
      return archiving_loads[(best + copy) % loads.size()];
    };
    const size_t first = std::ranges::min({size_t{0}, size_t{1}, size_t{2}}, {}, archiving);
    archiving(first) += stream.weight;
    roster.seats[stream.name] = best % loads.size() + first * loads.size();
    next = best + kCopies;
  }
}

std::vector<Address> preferred_nodes(const Roster& roster, std::string_view stream) {
  std::vector<Address> nodes = roster.logs;
  if (nodes.size() < kCopies) return nodes;
  const auto dealt = roster.seats.find(stream);
  const uint64_t seat = dealt == roster.seats.end() ? spread(stream) : dealt->second;
  std::ranges::rotate(nodes, nodes.begin() + static_cast<ptrdiff_t>(seat % nodes.size()));
  const auto first = static_cast<ptrdiff_t>(seat / nodes.size() % kCopies);
  std::rotate(nodes.begin(), nodes.begin() + first, nodes.begin() + kCopies);
  // The spares come in an order of the stream's own, so a lost node's load falls on all others.
  std::ranges::sort(nodes.begin() + kCopies, nodes.end(), {},
                    [&](const Address& node) { return spread(node, spread(stream)); });
  return nodes;
}

size_t home_seat(const Roster& roster, const ReadOptions& options, bool archiver,
                 const Address& reader) {
  const std::vector<Share>& shares = options.slice.shares;
  if (archiver) {
    const auto beside = roster.beside.find(reader);
    if (beside == roster.beside.end()) return 0;
    const std::vector<Address> nodes = preferred_nodes(roster, options.stream);
    const auto seat = static_cast<size_t>(std::ranges::find(nodes, beside->second) - nodes.begin());
    return seat < kCopies ? seat : 0;
  }
  if (shares.empty()) return spread(options.stream, spread(reader)) % kCopies;
  return 1 + shares.front().value / shares.size() % (kCopies - 1);
}

uint64_t spread(std::string_view name, uint64_t seed) {
  return checksum({reinterpret_cast<const uint8_t*>(name.data()), name.size()}, seed);
}

}  // namespace halvard::log
