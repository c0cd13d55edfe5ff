#pragma once

#include <map>
#include <set>

#include "log/client.hpp"
#include "pieces/journal.hpp"
#include "pieces/links.hpp"
#include "runtime/role.hpp"

namespace halvard::pieces {

/// Asks the archivers which pieces a log node may drop, and drops them. A stripe's own keepers
/// remember the answer, for an archiver that starts afresh.
///
/// It also says when a log node that has restarted is repaired. Its disk may have lost pieces for
/// which it gave receipts, and a source may still get those listed. Archiving makes up for them:
/// it is repaired once every batch that its sources had sent before they found it again is
/// released.
class Trimmer {
 public:
  /// The references outlive it.
  Trimmer(Env& env, const log::Roster& roster, store::Store& store, Journal& journal);

  /// A source has no receipt from an earlier process of this log node for any batch after `last`.
  void expect(const std::string& stream, Mark last);
  /// For those of the stripes that are its own.
  Releases known(const Releases& asked) const;
  /// For when the roster has changed.
  void note_own_stripes();
  void add_to(Report& report) const;

 private:
  /// A stream whose pieces an earlier process may have signed for.
  struct Doubt {
    std::optional<Mark> last;
    /// Those that are not released so far yet.
    std::set<std::string> stripes;
  };

  void ask();
  void take(const std::string& stripe, const Release& release);

  Env& env_;
  const log::Roster& roster_;
  store::Store& store_;
  Journal& journal_;
  /// Of its own stripes.
  std::map<std::string, Release> known_;
  bool unsaved_ = false;
  std::map<std::string, Doubt, std::less<>> doubts_;
  Links archivers_;
  Pending asking_;
};

}  // namespace halvard::pieces
