#pragma once

#include <map>

#include "storage/log/client.hpp"
#include "storage/pieces/messages.hpp"
#include "storage/store/store.hpp"

namespace halvard::pieces {

/// What a log node remembers of its own stripes, for an archiver that starts afresh.
///
/// Its disk may come from a later backup than the source's stream. That stream would then list
/// other pieces under numbers that the disk takes for archived. So what is found on the disk counts
/// only once the log has shown the record that it follows from.
class RememberedReleases {
 public:
  /// The references outlive it.
  RememberedReleases(Env& env, const log::Roster& roster, store::Store& store);

  const std::map<std::string, Release>& all() const { return known_; }
  /// For when the roster has changed.
  void note_own_stripes();
  /// Takes an archiver's word, if the stripe is one of its own.
  void raise(const std::string& stripe, const Release& release);
  /// Call it now and then.
  void save();

 private:
  void verify(const std::string& stripe, const Release& found);

  Env& env_;
  const log::Roster& roster_;
  store::Store& store_;
  std::map<std::string, Release> known_;
  bool unsaved_ = false;
  std::unique_ptr<log::Client> log_;
  /// By stripe.
  std::map<std::string, std::unique_ptr<log::Reader>> verifying_;
};

}  // namespace halvard::pieces
