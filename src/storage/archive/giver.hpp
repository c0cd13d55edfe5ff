#pragma once

#include <map>

#include "storage/archive/evening.hpp"
#include "storage/archive/stream.hpp"

namespace halvard::archive {

/// Has heirs copy one stream's closed entries from this archive, about a term at a time. By itself
/// it hands on those that have too few copies. So when a disk is lost, all that shared anything
/// with it repair at once, each to heirs of its own.
class Giver {
 public:
  explicit Giver(Stream& stream) : stream_(stream) {}

  /// Call it several times a second. Nothing is handed on while this archive's copies are not
  /// `trusted`.
  void advance(bool trusted);
  void give(HandOver order);

  const std::optional<HandOver>& under_way() const { return under_way_; }
  /// As in `Holding`.
  bool mends() const { return mends_; }
  /// What could be handed on of these entries of one closed term, which take so many bytes.
  void add_parcels(const log::Ranges& entries, uint64_t bytes, std::vector<Parcel>& parcels) const;

 private:
  /// Those that would hold the entries as safely as can be, together with `partner`.
  std::vector<Heir> heirs_for(const log::Ranges& entries, uint64_t bytes, size_t partner) const;
  void follow_hand_over();

  Stream& stream_;
  std::optional<HandOver> under_way_;
  /// How many of its entries the heir lacks, and since when.
  uint64_t left_ = 0;
  Instant moved_at_;
  /// The heirs that did not get on, and until when they are passed over.
  std::map<Address, Instant> shunned_;
  bool mends_ = false;
};

}  // namespace halvard::archive
