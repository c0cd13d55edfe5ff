#include "storage/log/placement.hpp"

#include <algorithm>
#include <numeric>
#include <set>
#include <span>
#include <tuple>

#include "base/parse_number.hpp"
#include "model/instrument/names.hpp"
#include "storage/log/chain.hpp"

namespace halvard::log {
namespace {

racks::Site site_at(const Roster& roster, uint64_t log) {
  const uint64_t host = log < roster.machines.size() ? roster.machines[log] : ~log;
  return {log < roster.racks.size() ? roster.racks[log] : host, host};
}

}  // namespace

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

std::optional<uint16_t> number_of(std::string_view node) {
  const auto number = parse_number<uint16_t>(node.substr(node.find('-') + 1));
  return number && node == process_name("log", *number) ? number : std::nullopt;
}

std::vector<size_t> ring_of(const Roster& roster) {
  if (!roster.ring.empty()) return roster.ring;
  std::vector<size_t> ring(roster.logs.size());
  std::iota(ring.begin(), ring.end(), 0);
  return ring;
}

bool is_retired(const Roster& roster, const Address& node) {
  if (roster.ring.empty() || roster.ring.size() == roster.logs.size()) return false;
  return std::ranges::none_of(roster.ring, [&](size_t log) { return roster.logs[log] == node; });
}

racks::Site site_of(const Roster& roster, const Address& node) {
  const std::optional<uint16_t> number = number_of(node);
  return site_at(roster, number ? *number : spread(node));
}

std::vector<racks::Site> sites_of(const Roster& roster, std::span<const Address> nodes) {
  std::vector<racks::Site> sites;
  sites.reserve(nodes.size());
  for (const Address& node : nodes) sites.push_back(site_of(roster, node));
  return sites;
}

racks::Rule rack_rule(const Roster& roster) {
  std::vector<racks::Site> sites;
  for (const size_t log : ring_of(roster)) sites.push_back(site_at(roster, log));
  return racks::Rule(sites);
}

size_t copies_wanted(const Roster& roster) {
  if (roster.machines.empty()) return kCopies;
  return std::min(kCopies, std::set(roster.machines.begin(), roster.machines.end()).size());
}

std::array<size_t, kCopies> copies_from(const Roster& roster, size_t first, bool forward,
                                        size_t third_step, std::optional<size_t> second) {
  std::vector<size_t> ring = ring_of(roster);
  if (!forward) std::ranges::reverse(ring);
  std::ranges::rotate(ring, std::ranges::find(ring, first));
  std::array<size_t, kCopies> copies{first};
  std::vector<racks::Site> taken;
  for (size_t copy = 1; copy < kCopies; ++copy) {
    taken.push_back(site_at(roster, copies[copy - 1]));
    const auto cost = [&](size_t log) {
      return std::pair(std::ranges::count(std::span(copies).first(copy), log),
                       racks::crowding(site_at(roster, log), taken));
    };
    std::ranges::rotate(ring,
                        ring.begin() + static_cast<ptrdiff_t>(copy == 1 ? 1 : third_step - 1));
    copies[copy] = copy == 1 && second ? *second : std::ranges::min(ring, {}, cost);
  }
  return copies;
}

std::array<size_t, kCopies> first_nodes(const Roster& roster, std::string_view stream) {
  const std::vector<size_t> ring = ring_of(roster);
  const auto dealt = roster.seats.find(stream);
  const uint64_t seat = dealt == roster.seats.end() ? spread(stream) : dealt->second;
  std::array<size_t, kCopies> first = copies_from(roster, ring[seat % ring.size()]);
  std::ranges::rotate(first, first.begin() + static_cast<ptrdiff_t>(seat / ring.size() % kCopies));
  return first;
}

std::vector<Address> preferred_nodes(const Roster& roster, std::string_view stream) {
  if (roster.logs.size() < kCopies) return roster.logs;
  // The spares come in an order of the stream's own, so a lost node's load falls on all others.
  enum Rank : uint8_t { kFirst, kSpare, kOutsideRing };
  std::vector<std::tuple<Rank, uint64_t, size_t>> order;
  for (const Address& node : roster.logs) {
    order.emplace_back(kOutsideRing, spread(node, spread(stream)), order.size());
  }
  for (const size_t log : ring_of(roster)) std::get<Rank>(order[log]) = kSpare;
  for (uint64_t copy = 0; const size_t log : first_nodes(roster, stream)) {
    order[log] = {kFirst, copy++, log};
  }
  std::ranges::sort(order);
  std::array<std::vector<Address>, kOutsideRing + 1> ranked;
  for (const auto& [rank, key, log] : order) ranked[rank].push_back(roster.logs[log]);
  std::vector<Address> nodes = std::move(ranked[kFirst]);
  // The racks take turns, so that the first few spares have one for the place of any node.
  for (const size_t spare : racks::in_turns(sites_of(roster, ranked[kSpare]))) {
    nodes.push_back(ranked[kSpare][spare]);
  }
  std::ranges::copy(ranked[kOutsideRing], std::back_inserter(nodes));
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
  const std::vector<Address> nodes = preferred_nodes(roster, options.stream);
  const auto first = std::span(nodes).first(std::min(nodes.size(), kCopies));
  const auto is_near = [&](const Address& node) { return std::ranges::count(roster.near, node); };
  if (std::ranges::count_if(first, is_near) == 1) {
    return static_cast<size_t>(std::ranges::find_if(first, is_near) - first.begin());
  }
  if (shares.empty()) return spread(options.stream, spread(reader)) % kCopies;
  return 1 + shares.front().value / shares.size() % (kCopies - 1);
}

uint64_t spread(std::string_view name, uint64_t seed) {
  return checksum({reinterpret_cast<const uint8_t*>(name.data()), name.size()}, seed);
}

}  // namespace halvard::log
