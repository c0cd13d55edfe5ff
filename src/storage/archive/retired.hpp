#pragma once

#include <set>

#include "storage/archive/archiver.hpp"
#include "storage/archive/retired_census.hpp"
#include "storage/archive/stream.hpp"
#include "storage/log/roster_watch.hpp"

namespace halvard::archive {

/// The streams in the archive's directory that are of instruments which `options` lacks. Blocks.
std::set<std::string> find_retired_streams(const Options& options);

/// Keeps two copies of the archives of instruments that have left the facility file. No log can say
/// which history those are of, so it copies entries as they are, and gives nothing up.
class Retired {
 public:
  /// The references outlive it.
  Retired(Context& context, const Options& options);

  /// Call it once a second.
  void tick();
  bool handle(const Message& message);
  bool has(const std::string& stream) const;
  /// Those that it is to copy, and that the directory has not been opened with.
  const std::set<std::string>& unopened() const { return unopened_; }
  void add_to(Report& report) const;

 private:
  /// What is known of one instrument.
  struct Known {
    /// With its own, and when each was heard.
    std::map<Address, std::pair<RetiredHolding, Instant>> holdings;
    /// When each archiver was last heard, or when this one learnt of the instrument.
    std::map<Address, Instant> heard_at;
    uint64_t deletions = 0;
    bool has_papers = false;

    std::set<std::string> streams() const;
    RetiredCensus census(const std::string& stream) const;
  };

  Known& known(const std::string& instrument);
  bool is_filed(const std::string& instrument) const;
  RetiredHolding own_holding(const std::string& instrument, const Known& known) const;
  bool may_copy(const Known& known) const;
  void copy_next();
  bool copy_from(const std::string& instrument, const Known& known);
  void copy(const std::string& stream, OffsetRange range, const Address& holder);
  void send_papers(const RetiredPapersRequest& request);
  void take_papers(RetiredPapers papers);

  Context& context_;
  const Options& options_;
  log::Roster roster_ = options_.roster;
  log::RosterWatch roster_watch_{context_.env, roster_};
  /// By instrument.
  std::map<std::string, Known> known_;
  std::set<std::string> unopened_;
  std::string fault_;
  Instant failed_at_;
  Pending copying_;
  Pending sending_;
};

}  // namespace halvard::archive
