#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "storage/log/testimony.hpp"

namespace halvard::log {

/// Gives etcd the chains that it lacks, once every log node has said what its disk holds. So the
/// order in which they start decides nothing.
/// So that a first start is not every node asking every other, only the first few nodes ask, and
/// those whose disks have a history. The others wait for a chain, or for word in etcd that there
/// is none.
class Refounding {
 public:
  Refounding(Env& env, std::vector<Address> nodes, Testimony own);

  /// Asks again, and writes again. Call it now and then, until etcd has what is wanted.
  void advance();
  /// Between two such calls. Among more nodes it is longer, so that etcd's load stays the same.
  Duration pause() const;
  /// Whether the disks that agree know nothing of the stream.
  bool disowns(const std::string& stream) const;
  /// Whether these chains of etcd's leave nothing to wait for.
  bool is_over(const std::vector<MetaValue>& chains) const;
  /// What it waits for, as a sentence. Empty if that is only etcd.
  std::string trouble() const;

 private:
  void ask(const Address& node);
  void restore_if_agreed();
  void declare_new();
  bool found_no_chains() const;
  bool heard_all() const { return testimonies_.size() == nodes_.size(); }

  Env& env_;
  std::vector<Address> nodes_;
  std::map<Address, Testimony> testimonies_;
  /// By node, and by the round of renewal in which they were made.
  std::map<std::pair<Address, uint64_t>, std::unique_ptr<Link>> links_;
  uint64_t round_ = 0;
  std::optional<Verdict> verdict_;
  std::map<std::string, Pending> swaps_;
  std::set<std::string> restored_;
  bool asks_;
  /// Whether etcd says that no disk had a chain, or no node waits for that.
  bool declared_new_;
  Pending declaration_;
  Instant links_renewed_;
};

}  // namespace halvard::log
