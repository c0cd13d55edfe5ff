#pragma once

#include <map>
#include <set>

#include "storage/log/client.hpp"
#include "storage/pieces/messages.hpp"
#include "storage/store/store.hpp"

namespace halvard::pieces {

/// What a log node remembers of the stripes that it asks about, for an archiver that starts afresh.
/// Those include others than its own, whose log nodes may all be lost.
///
/// Its disk may come from a later backup than the source's stream. That stream would then list
/// other pieces under numbers that the disk takes for archived. So what is found on the disk counts
/// only once the log has shown the record that it follows from.
class RememberedReleases {
 public:
  /// The references outlive it.
  RememberedReleases(Env& env, const log::Roster& roster, store::Store& store);

  const std::map<std::string, Release>& all() const { return known_; }
  /// Those whose pieces are meant to come here.
  const std::set<std::string>& own() const { return own_; }
  /// For when the roster has changed.
  void note_own_stripes();
  /// Takes an archiver's word.
  void raise(const std::string& stripe, const Release& release);
  /// Call it now and then.
  void save();

 private:
  void verify(const std::string& stripe, const Release& found);

  Env& env_;
  const log::Roster& roster_;
  store::Store& store_;
  std::map<std::string, Release> known_;
  std::set<std::string> own_;
  bool unsaved_ = false;
  std::unique_ptr<log::Client> log_;
  /// By stripe.
  std::map<std::string, std::unique_ptr<log::Reader>> verifying_;
};

}  // namespace halvard::pieces
