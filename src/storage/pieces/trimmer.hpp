#pragma once

#include "storage/log/client.hpp"
#include "storage/pieces/archiver_search.hpp"
#include "storage/pieces/journal.hpp"
#include "storage/pieces/links.hpp"
#include "storage/pieces/remembered_releases.hpp"
#include "storage/pieces/restart_check.hpp"
#include "storage/pieces/unbegun_lives.hpp"

namespace halvard::pieces {

/// Asks the archivers which pieces a log node may drop, and drops them.
class Trimmer {
 public:
  /// The references outlive it.
  Trimmer(Env& env, const log::Roster& roster, store::Store& store, Journal& journal,
          RestartCheck& restart);

  /// For when the roster has changed.
  void note_own_stripes() { remembered_.note_own_stripes(); }
  /// Each of the stripe's pieces up to this batch has been in two archives, or is not listed.
  Mark secured(const std::string& stripe) const;
  void add_to(Report& report) const;

 private:
  /// Of a stripe whose instrument has left the facility file.
  struct Leftovers {
    std::shared_ptr<void> survey;
    /// Is past every record of its source.
    Offset records = Offset::max();
    /// Whether an archiver has read those, and what such archivers have said.
    bool known = false;
    Release release;
  };

  void ask();
  void take(const Address& archiver, const Releases& answer);
  void weigh_leftovers(const std::string& stripe, const Release& release, Offset records);
  /// Whether its pieces may be saved events that two archives lack.
  bool needs_to_hold(const std::string& stripe) const;

  Env& env_;
  const log::Roster& roster_;
  store::Store& store_;
  Journal& journal_;
  RestartCheck& restart_;
  RememberedReleases remembered_;
  UnbegunLives unbegun_;
  std::unique_ptr<log::Client> log_;
  /// By stripe.
  std::map<std::string, Leftovers> leftovers_;
  std::map<std::string, ArchiverSearch> searches_;
  std::map<std::string, Mark> secured_;
  Links archivers_;
  Pending asking_;
};

}  // namespace halvard::pieces
