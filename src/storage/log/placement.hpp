#pragma once

#include <array>
#include <span>
#include <string_view>
#include <vector>

#include "model/racks/rack_rule.hpp"
#include "storage/log/chain.hpp"
#include "storage/log/client.hpp"

namespace halvard::log {

struct BusyStream {
  std::string name;
  /// In proportion to its expected bytes.
  uint32_t weight = 1;
};

/// Sets `roster.seats`, so that each log node carries about the same weight.
void deal_seats(Roster& roster, std::vector<BusyStream> streams);

/// A log node's place in `Roster::logs`, by its name. Nothing if that is no log node's name.
std::optional<uint16_t> number_of(std::string_view node);

/// `Roster::ring`, filled in if it is empty.
std::vector<size_t> ring_of(const Roster& roster);

/// Whether it is a log node outside the ring.
bool is_retired(const Roster& roster, const Address& node);

/// A log node that the roster does not place is alone on its host and in its rack.
racks::Site site_of(const Roster& roster, const Address& node);
std::vector<racks::Site> sites_of(const Roster& roster, std::span<const Address> nodes);

/// What the log nodes of the ring allow.
racks::Rule rack_rule(const Roster& roster);

/// How many copies of the same data the machines have room for, up to `kCopies`.
size_t copies_wanted(const Roster& roster);

/// Three log nodes of the ring, by their places in `logs`: `first`, its next neighbour, and the one
/// `third_step` along. Each of those gives way to the nearest after it that is less crowded.
/// If `second` is given, that stands for the neighbour.
std::array<size_t, kCopies> copies_from(const Roster& roster, size_t first, bool forward = true,
                                        size_t third_step = 2, std::optional<size_t> second = {});

/// The first three of `preferred_nodes`, by their places in `logs`.
std::array<size_t, kCopies> first_nodes(const Roster& roster, std::string_view stream);

/// All log nodes, in the order in which `stream` would like to use them.
std::vector<Address> preferred_nodes(const Roster& roster, std::string_view stream);

/// Which of its stream's first three nodes a reader in the process `reader` likes best. It
/// likes the one on its own machine, if there is just one.
size_t home_seat(const Roster& roster, const ReadOptions& options, bool archiver,
                 const Address& reader);

/// A number that is the same in every process and build, for spreading load by name.
uint64_t spread(std::string_view name, uint64_t seed = 0);

}  // namespace halvard::log
