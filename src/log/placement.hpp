#pragma once

#include <string_view>
#include <vector>

#include "log/client.hpp"

namespace halvard::log {

struct BusyStream {
  std::string name;
  /// In proportion to its expected bytes.
  uint32_t weight = 1;
};

/// Sets `roster.seats`, so that each log node carries about the same weight.
void deal_seats(Roster& roster, std::vector<BusyStream> streams);

/// All log nodes, in the order in which `stream` would like to use them.
std::vector<Address> preferred_nodes(const Roster& roster, std::string_view stream);

/// Which of its stream's first three nodes a reader in the process `reader` likes best. An
/// archiver likes the one beside it.
size_t home_seat(const Roster& roster, const ReadOptions& options, bool archiver,
                 const Address& reader);

/// A number that is the same in every process and build, for spreading load by name.
uint64_t spread(std::string_view name, uint64_t seed = 0);

}  // namespace halvard::log
