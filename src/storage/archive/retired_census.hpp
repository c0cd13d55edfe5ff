#pragma once

#include "storage/archive/messages.hpp"

namespace halvard::archive {

/// Who has what of an instrument that has left the facility file, and who is to copy what. Such
/// streams have no keepers: a copy stays where it is, and one is added where there are under two.
/// It does no I/O.
class RetiredCensus {
 public:
  /// `holdings` has one for each archiver that answers, in the order of their addresses.
  RetiredCensus(std::vector<const RetiredHolding*> holdings, const std::string& stream);

  /// What some archiver has, and fewer than two machines have on disks that count.
  const log::Ranges& scarce() const { return scarce_; }
  /// The part of that which is for this archiver to copy.
  log::Ranges due_from(const Address& archiver) const;
  /// Those that have the entry.
  std::vector<Address> holders_of(Offset offset) const;

 private:
  log::Ranges held_by(const RetiredHolding& holding) const;

  std::string stream_;
  /// In the order in which they take copies.
  std::vector<const RetiredHolding*> holdings_;
  std::map<std::string, log::Ranges> by_machine_;
  log::Ranges scarce_;
};

}  // namespace halvard::archive
