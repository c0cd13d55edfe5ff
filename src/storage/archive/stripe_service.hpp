#pragma once

#include "storage/archive/stripe_feed.hpp"
#include "storage/pieces/callers.hpp"

namespace halvard::archive {

/// An archiver's side of the protocol of pieces. It makes the stripes' feeds, tells log nodes what
/// they may drop, and serves archived pieces to readers.
class StripeService {
 public:
  /// `archive` has the `log::archive_segment`s. The references outlive it, and it outlives its
  /// feeds.
  StripeService(Env& env, const log::Roster& roster, log::ArchivePort& port, log::Client& log,
                store::Store& archive, Neighbour& neighbour);

  /// Null if the stream is not a stripe.
  std::unique_ptr<Feed> make_feed(const std::string& stream);
  /// Call it before the stream's feed goes.
  void forget(const std::string& stream) { feeds_.erase(stream); }
  /// The stripes that have pieces by their sources' records, and that the roster lacks.
  std::set<std::string> unplanned() const;
  size_t known_logs() const { return fetcher_.roster().logs.size(); }
  /// Null unless it is a planned stripe that is open.
  StripeFeed* feed_of(const std::string& stream) const;
  /// Takes a link whose first message `is_piece_message`.
  void adopt(std::unique_ptr<Link> link, const Message& first) {
    callers_.adopt(std::move(link), first);
  }

  /// A log node finds no two archivers for this stripe, and calls on this one.
  std::function<void(const std::string& stripe)> on_call;
  std::function<bool(const std::string& stripe, Offset number)> is_written_off;

 private:
  bool handle(pieces::Callers::Id id, Link& link, const Message& message);
  pieces::Releases exchange(const pieces::Releases& known);
  Pending fetch(Link& link, pieces::Fetch request);

  Env& env_;
  const log::Roster& roster_;
  log::ArchivePort& port_;
  store::Store& archive_;
  log::Client& log_;
  Neighbour& neighbour_;
  SharedRecords records_{log_};
  pieces::Fetcher fetcher_;
  pieces::Callers callers_;
  std::map<std::string, StripeFeed*> feeds_;
};

}  // namespace halvard::archive
