#pragma once

#include "storage/archive/messages.hpp"
#include "storage/archive/terms.hpp"
#include "storage/log/client.hpp"

namespace halvard::archive {

/// One stream's order of archivers, and the rule for which of them take its entries. An archiver is
/// named by its rank, which is its place in that order.
class Succession {
 public:
  /// Those that work, each with the room that it has.
  using Able = std::map<size_t, Room>;

  Succession(const log::Roster& roster, const std::string& stream, Terms terms = Terms());

  size_t size() const { return members_.size(); }
  /// So many come first by the facility's plan.
  size_t planned() const { return planned_; }
  const Address& address(size_t rank) const { return members_[rank].address; }
  racks::Site site(size_t rank) const { return members_[rank].site; }
  bool is_retired(size_t rank) const { return members_[rank].retired; }
  bool is_resting(size_t rank) const { return members_[rank].resting; }
  std::optional<size_t> rank_of(const Address& archiver) const;
  const racks::Rule& rule() const { return rule_; }
  /// Whether two copies with these are as safe as two can be in this cluster.
  bool are_safest(size_t one, size_t other) const;

  const Terms& terms() const { return terms_; }
  /// Whether closed terms may be handed to it.
  bool is_heir(size_t rank) const;
  Precedence precedence(size_t rank, uint64_t term) const {
    return archive::precedence(address(rank), rank, is_heir(rank), seed_, term);
  }
  /// The same by an archiver's own word, which has a rank.
  Precedence precedence(const Holding& word, uint64_t term) const {
    return archive::precedence(word.from, word.rank.value_or(size()), word.heir, seed_, term);
  }

  /// The two that take new entries, and then one that stands by, as far as there are so many. No
  /// two share a host.
  std::vector<size_t> choose(const Able& able) const;

 private:
  struct Member {
    Address address;
    racks::Site site;
    bool retired = false;
    bool resting = false;
  };

  std::vector<Member> members_;
  size_t planned_;
  racks::Rule rule_;
  Terms terms_;
  uint64_t seed_;
};

}  // namespace halvard::archive
