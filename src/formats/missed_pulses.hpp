#pragma once

// A readout that misses a good pulse keeps its last stamp. Timing shows nothing of that, and a span
// that begins with such a pulse has none of the events that do. So each source is followed from one
// window to the next, by when its events arrived.

#include <cstdint>
#include <optional>

#include "compute/fold/counts.hpp"
#include "formats/source_record.hpp"

namespace halvard {

/// The good pulses through which one source kept an earlier stamp.
struct Misses {
  uint64_t pulses = 0;
  /// The most strides that one such hold lasted.
  uint64_t longest = 0;
  /// The first ID of the first such hold.
  std::optional<Pulse> from;
  /// The beam whose neutrons may have been stamped before their own pulse, and so are in no bin of
  /// the band. It is in a `Flight`'s units.
  double misplaced = 0;
  /// The most events that overran into any one good pulse, but were too few to tell a miss by. A
  /// miss may have moved so many across each end of a sum.
  uint64_t unjudged = 0;
  /// All such events, from the pulses whose own neutrons they may have been.
  uint64_t unjudged_misplaced = 0;

  Misses& operator+=(const Misses& more);
  bool operator==(const Misses&) const = default;

  static auto fields(auto& it, auto&... more) {
    return msgpack::type::make_define_array(it.pulses, it.longest, it.from, it.misplaced, more...);
  }
  /// Every frame has misses, so they carry the rare parts only if they have any.
  void msgpack_pack(auto& packer) const {
    unjudged == 0 && unjudged_misplaced == 0
        ? fields(*this).msgpack_pack(packer)
        : fields(*this, unjudged, unjudged_misplaced).msgpack_pack(packer);
  }
  void msgpack_unpack(const msgpack::object& packed) {
    fields(*this, unjudged, unjudged_misplaced).msgpack_unpack(packed);
  }
};

/// Finds the misses of one source.
class MissFinder {
 public:
  /// Takes each window in turn, with the tallies of all its events.
  Misses take(const Window& window, const Tallies& tallies);
  MSGPACK_DEFINE(ahead_, habit_, by_arrival_, slow_, unused_, held_from_, last_reached_)

 private:
  /// What each ID with events both of its own and of an earlier stamp adds to `habit_`. Eight
  /// strides without such an ID take that off again.
  static constexpr uint32_t kOverlap = 8 * Band::kMaxStride;
  static constexpr uint32_t kHabitual = 2 * kOverlap + 1;

  bool is_held(uint64_t stamped, uint64_t reached) const;
  void learn(bool overlaps, uint32_t stride);

  /// What has `reached` the IDs after the last window.
  Trail ahead_;
  /// From `kHabitual` on, its times outlast their stamps' periods though it misses nothing.
  uint32_t habit_ = kHabitual;
  /// For how many more stamps it is known to stamp by arrival and not by the pulse of origin, to
  /// have events that are too slow for the band, and to stamp with pulses that are not in use.
  uint32_t by_arrival_ = 0;
  uint32_t slow_ = 0;
  uint32_t unused_ = 0;
  std::optional<Pulse> held_from_;
  /// What had `reached` the ID before.
  uint64_t last_reached_ = 0;
};

/// The most that a sum from `begin` on can have, if no `MissFinder` followed its windows.
Misses possible_misses(const Tallies& tallies, Pulse begin, uint32_t stride);

}  // namespace halvard
