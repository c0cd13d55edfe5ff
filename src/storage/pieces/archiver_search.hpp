#pragma once

#include <map>

#include "storage/log/client.hpp"

namespace halvard::pieces {

/// Which archivers a log node asks about one stripe: the planned ones, and those that they name as
/// taking it. While none names two, it also calls on the others in turn. So pieces are archived
/// even if every archiver that had a part in the stripe is lost at once.
class ArchiverSearch {
 public:
  /// Call it every `kReviewInterval`. Returns each to ask, with whether it is called on.
  std::map<Address, bool> next_round(const log::Roster& roster, const std::string& stripe);
  /// As in `Progress`.
  void hear(const std::vector<Address>& takers);

 private:
  /// Time is counted in rounds, so that a pause of this process starts no search.
  uint64_t round_ = 0;
  /// When each was last named, and when two were.
  std::map<Address, uint64_t> named_;
  uint64_t paired_ = 0;
};

}  // namespace halvard::pieces
