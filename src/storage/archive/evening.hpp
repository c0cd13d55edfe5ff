#pragma once

// Which closed entries an archiver hands on, and to whom. Nothing here does I/O. It decides only
// where further copies are made, so a wrong choice loses nothing.

#include <optional>
#include <span>

#include "storage/archive/messages.hpp"

namespace halvard::archive {

/// An archiver that could be given some entries.
struct Heir {
  Address address;
  Fill fill;
  /// What it has in common already with the archiver that would hold the other copy, about.
  uint64_t shared_bytes = 0;
  /// It is copying other entries just now.
  bool busy = false;
};

/// Entries of one closed term, which this archiver and one other hold.
struct Parcel {
  std::string stream;
  log::Ranges entries;
  uint64_t bytes = 0;
  Address partner;
  /// Whether a third copy relieves this archiver. If not, it relieves the partner, and only a
  /// fourth relieves this one.
  bool relieves = false;
  std::vector<Heir> heirs;
};

struct HandOver {
  std::string stream;
  log::Ranges entries;
  Address heir;
};

/// With so many archivers, no two should have more than this part of either's bytes in common. A
/// lost disk is then copied from that many times as many others at once.
double most_shared_part(size_t archivers);

/// The best for another copy of so many bytes. There is at least one.
const Heir& best_heir(std::span<const Heir> heirs, uint64_t bytes);

/// Nothing unless `own` is clearly fuller than the `others` that it hears from, or has too much in
/// common with one of them.
std::optional<HandOver> choose_hand_over(Fill own, Fill others, double most_shared,
                                         std::span<const Parcel> parcels);

}  // namespace halvard::archive
