#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "storage/log/testimony.hpp"

namespace halvard::log {

/// Gives etcd the chains that it lacks, once every log node has said what its disk holds. So the
/// order in which they start decides nothing.
class Refounding {
 public:
  Refounding(Env& env, std::vector<Address> nodes, Testimony own);

  /// Asks again, and writes again. Call it now and then, until etcd has what is wanted.
  void advance();
  /// Whether the disks that agree know nothing of the stream.
  bool disowns(const std::string& stream) const;
  /// Whether these chains of etcd's leave nothing to wait for.
  bool is_over(const std::vector<MetaValue>& chains) const;
  /// What it waits for, as a sentence. Empty if that is only etcd.
  std::string trouble() const;

 private:
  void ask(const Address& node);
  void restore_if_agreed();
  bool heard_all() const { return testimonies_.size() == nodes_.size(); }

  Env& env_;
  std::vector<Address> nodes_;
  std::map<Address, Testimony> testimonies_;
  std::map<Address, std::unique_ptr<Link>> links_;
  std::optional<Verdict> verdict_;
  std::map<std::string, Pending> swaps_;
  std::set<std::string> restored_;
  uint64_t rounds_ = 0;
};

}  // namespace halvard::log
